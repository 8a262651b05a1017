package io.stagger.worker.pointimport;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.StaggerException;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.formats.IdSigns;
import io.stagger.formats.point.PointSchema;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.MemberTree;
import io.stagger.worker.input.StageInput;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.pointimport.proto.PartitionReport;
import io.stagger.worker.pointimport.proto.PointImportMessage;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TreeReduction;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Imports points as partitions of consecutive rows.
 *
 * <p>Each member reads its share of the input and gives each partition to its owner, which is
 * usually itself. Reports go up the {@link MemberTree} twice: when the partitions are cached, for
 * the layout commit, and when they are durable, for the final commit. The root numbers the rows, so
 * no format needs a pass that counts them.
 */
public final class PointImportStage implements Stage {
  private static final long LAYOUT_SEQUENCE = 1;
  private static final long FINAL_SEQUENCE = 2;

  /**
   * Reading or initialization that takes longer, as reading text does, overlaps with replication.
   */
  private static final Duration MAX_REPLICATION_DELAY = Duration.ofSeconds(5);

  private final StageContext context;
  private final InputSpec spec;
  private final StageInput input;
  private final int member;
  private final MemberTree tree;
  private final int[] partitionCountsByOwner;

  /** The partitions that this member has read. A durable one has its final block reference. */
  private final Map<BlockId, ImportedPartition> partitions = new LinkedHashMap<>();

  private final ReplicationQueue replication;
  private final TreeReduction<PartitionReport> cachedReports;
  private final TreeReduction<PartitionReport> durableReports;

  /** A neighbor sends one message before this member has the listing, at most. */
  private final Map<Integer, PointImportMessage> earlyNeighborMessages = new LinkedHashMap<>();

  private @Nullable PartitionProducer producer;
  private List<String> fileNames = List.of();

  private int durableCount;
  private boolean isInputExhausted;

  public PointImportStage(StageContext context) {
    this.context = context;
    spec = context.getAssignment().getSpec().getInput();
    input =
        new StageInput(
            context,
            List.of(spec),
            message -> PointImportMessage.newBuilder().setInput(message).build());
    member = context.getMemberIndex();
    tree = new MemberTree(context.getGroups());
    partitionCountsByOwner = new int[context.getAssignment().getMembersCount()];
    replication = new ReplicationQueue(context);
    cachedReports =
        createReduction(CommitKind.COMMIT_KIND_LAYOUT, PointImportMessage.Builder::setCached);
    durableReports =
        createReduction(CommitKind.COMMIT_KIND_FINAL, PointImportMessage.Builder::setDurable);
  }

  private TreeReduction<PartitionReport> createReduction(
      CommitKind kind,
      BiFunction<PointImportMessage.Builder, PartitionReport, PointImportMessage.Builder> setter) {
    return new TreeReduction<>(
        tree,
        member,
        (first, second) -> first.toBuilder().mergeFrom(second).build(),
        (report, parent) ->
            context.send(parent, setter.apply(PointImportMessage.newBuilder(), report).build()),
        report -> commitReport(kind, report));
  }

  @Override
  public void start() {
    input.start(
        listing -> PointLayout.estimateResources(listing.estimatePointBytes(), 0),
        listing -> {
          fileNames = listing.listFileNames();
          boolean iterates = !context.getAssignment().getSpec().getAlgorithm().isEmpty();
          replication.scheduleStart(iterates ? MAX_REPLICATION_DELAY : Duration.ZERO);
          var created = new PartitionProducer(context, input, listing, new ProducerListener());
          producer = created;
          created.startRuns();
          earlyNeighborMessages.forEach(created::onNeighborMessage);
        });
  }

  @Override
  public void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException {
    PointImportMessage message = PointImportMessage.parseFrom(header);
    switch (message.getKindCase()) {
      case INPUT -> input.onMessage(sender, message.getInput(), payload);
      case STORE_PARTITION ->
          storePartition(sender, message.getStorePartition(), MemorySegment.ofBuffer(payload));
      case PARTITION_STORED -> onPartitionStored(message.getPartitionStored());
      case CACHED -> cachedReports.addValue(LAYOUT_SEQUENCE, message.getCached());
      case DURABLE -> durableReports.addValue(FINAL_SEQUENCE, message.getDurable());
      case LAYOUT_COMMITTED -> onLayoutCommitted();
      case DRAINED, UNREAD_RUN -> {
        if (producer == null) {
          earlyNeighborMessages.put(sender, message);
        } else {
          producer.onNeighborMessage(sender, message);
        }
      }
      case KIND_NOT_SET -> throw new InvalidProtocolBufferException("the message has no kind");
    }
  }

  private final class ProducerListener implements PartitionProducer.Listener {
    @Override
    public void onPartition(RunReader.Partition partition, int owner, Runnable onCached) {
      // Readers that serve one owner start at different ordinals, which scatters its replicas.
      int ordinal =
          Math.floorMod(member - owner, partitionCountsByOwner.length)
              + partitionCountsByOwner[owner]++;
      int replica = context.getBlocks().chooseReplicaMember(owner, ordinal);
      BlockRef intended =
          BlockRef.newBuilder()
              .setId(context.getBlocks().createBlockId(LAYOUT_SEQUENCE))
              .setLength(partition.block().byteSize())
              .addHolders(context.getAssignment().getMembers(owner).getIncarnation())
              .addHolders(context.getAssignment().getMembers(replica).getIncarnation())
              .build();
      partitions.put(
          intended.getId(), partition.description().toBuilder().setBlock(intended).build());
      if (owner == member) {
        storePartition(member, intended, partition.block());
        onCached.run();
      } else {
        PointImportMessage message =
            PointImportMessage.newBuilder().setStorePartition(intended).build();
        context.send(owner, message, partition.block().asByteBuffer(), onCached);
      }
    }

    @Override
    public void onInputExhausted() {
      isInputExhausted = true;
      cachedReports.addValue(LAYOUT_SEQUENCE, createOwnReport());
      reportIfDurable();
    }
  }

  private void storePartition(int reader, BlockRef intended, MemorySegment block) {
    context.getJobCache().put(intended.getId(), block);
    replication.addBlock(
        intended,
        block,
        durable ->
            context.send(
                reader, PointImportMessage.newBuilder().setPartitionStored(durable).build()));
  }

  private void onLayoutCommitted() {
    for (int child : tree.listChildren(member)) {
      context.send(child, PointImportMessage.newBuilder().setLayoutCommitted(true).build());
    }
    replication.scheduleStart(MAX_REPLICATION_DELAY);
  }

  private void onPartitionStored(BlockRef durable) {
    partitions.computeIfPresent(
        durable.getId(), (_, partition) -> partition.toBuilder().setBlock(durable).build());
    durableCount++;
    reportIfDurable();
  }

  private void reportIfDurable() {
    if (isInputExhausted && durableCount == partitions.size()) {
      durableReports.addValue(FINAL_SEQUENCE, createOwnReport());
    }
  }

  private PartitionReport createOwnReport() {
    return PartitionReport.newBuilder().addAllPartitions(partitions.values()).build();
  }

  private void commitReport(CommitKind kind, PartitionReport report) {
    boolean isFinal = kind == CommitKind.COMMIT_KIND_FINAL;
    // Iteration occupies the compute threads by the time of the final commit.
    context.runBlocking(
        () -> createManifest(report, isFinal ? FINAL_SEQUENCE : LAYOUT_SEQUENCE),
        manifest ->
            context.commit(
                kind,
                manifest,
                isCommitted -> {
                  if (!isFinal) {
                    onLayoutCommitted();
                  } else if (!isCommitted) {
                    context.restartStage("a block of the point dataset has lost a holder");
                  }
                }));
  }

  private static PointSchema getSchema(ImportedPartition partition) {
    return new PointSchema(
        partition.getDimensionCount(), partition.getNameSetHash(), partition.getNameOrderHash());
  }

  private Manifest createManifest(PartitionReport report, long sequence) {
    List<ImportedPartition> ordered = new ArrayList<>(report.getPartitionsList());
    if (ordered.isEmpty()) {
      throw StaggerException.invalidInput(
          "the input %s is empty: it has no points".formatted(spec.getLocation()));
    }
    ordered.sort(
        Comparator.comparing(ImportedPartition::getRunStart, InputListing.RANGE_ORDER)
            .thenComparingInt(ImportedPartition::getOrdinal));
    ImportedPartition first = ordered.getFirst();
    ExponentRange range = ExponentRange.EMPTY;
    long pointCount = 0;
    IdSigns idSigns = IdSigns.NONE;
    for (ImportedPartition partition : ordered) {
      getSchema(partition)
          .checkCompatible(
              fileNames.get(partition.getFileIndex()),
              getSchema(first),
              fileNames.get(first.getFileIndex()));
      range =
          range.union(new ExponentRange(partition.getMinExponent(), partition.getMaxExponent()));
      pointCount += partition.getRowCount();
      idSigns = idSigns.merge(IdSigns.valueOf(partition.getIdSigns()));
    }
    return PointLayout.createManifest(
            new PointDataset(pointCount, first.getDimensionCount(), range),
            idSigns,
            ordered.stream().map(ImportedPartition::getRowCount).toList(),
            ordered.stream().map(ImportedPartition::getBlock).toList())
        .toBuilder()
        .setSequence(sequence)
        .build();
  }
}
