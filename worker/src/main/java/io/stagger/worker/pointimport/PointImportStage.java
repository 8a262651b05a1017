package io.stagger.worker.pointimport;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.InputStage;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.pointimport.proto.PartitionReport;
import io.stagger.worker.pointimport.proto.PointImportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.SpanningTree;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TreeReduction;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Imports points as partitions of consecutive rows.
 *
 * <p>Each worker reads its share of the input and gives each partition to its owner, which is
 * usually itself. Reports go up a tree twice: when the partitions are cached, for the layout
 * commit, and when they are durable, for the final commit. The root numbers the rows, so no format
 * needs a pass that counts them. After the layout commit the stage outlives lost workers, and the
 * second report is repeated for each placement.
 */
public final class PointImportStage extends InputStage {
  private static final long LAYOUT_SEQUENCE = 1;
  private static final long FINAL_SEQUENCE = 2;

  /** A rejection normally comes with a placement change, after which the commit is repeated. */
  private static final Duration PLACEMENT_CHANGE_TIMEOUT = Duration.ofSeconds(2);

  private final InputSpec spec;

  private final int localWorker;
  private final SpanningTree tree;
  private final Channel<PointImportMessage> channel;
  private final int[] partitionCountsByOwner;
  private final ReplicationQueue replication;
  private final PartitionRecovery recovery;
  private final TreeReduction<PartitionReport> cachedReports;
  private TreeReduction<PartitionReport> durableReports;
  private final List<ImportedPartition> readPartitions = new ArrayList<>();
  private final Map<BlockId, Runnable> pausedReadsByBlock = new HashMap<>();
  private final Queue<Runnable> deferredSends = new ArrayDeque<>();
  private @Nullable PartitionProducer producer;
  private @Nullable PartitionRereader rereader;
  private @Nullable LayoutAssembler assembler;
  private int undeliveredDescriptionCount;
  private boolean isInputExhausted;
  private boolean isLayoutCommitted;
  private boolean hasReportedDurability;

  public PointImportStage(StageContext context) {
    super(context, List.of(context.getAssignment().getSpec().getInput()));
    spec = context.getAssignment().getSpec().getInput();
    localWorker = topology.getLocalWorker();
    tree = new LiveWorkerTree(topology);
    channel = messenger.getChannel(Envelope.Channel.CONTROL);
    partitionCountsByOwner = new int[topology.getWorkerCount()];
    replication =
        new ReplicationQueue(
            topology,
            context.getBlocks(),
            context.getJobCache(),
            context::releaseNativeMemory,
            this::onDurable);
    recovery = new PartitionRecovery(topology, context.getBlocks(), replication);
    cachedReports = createReduction(PointImportMessage.Builder::setCached, this::commitLayout);
    durableReports = createReduction(PointImportMessage.Builder::setDurable, this::commitDataset);
  }

  private TreeReduction<PartitionReport> createReduction(
      BiFunction<PointImportMessage.Builder, PartitionReport, PointImportMessage.Builder> setter,
      Consumer<PartitionReport> onResult) {
    return new TreeReduction<>(
        tree,
        localWorker,
        (first, second) -> first.toBuilder().mergeFrom(second).build(),
        (report, parent) ->
            channel.send(parent, setter.apply(PointImportMessage.newBuilder(), report).build()),
        onResult);
  }

  @Override
  public void start() {
    listInputs(
        listing -> PointLayout.estimateResources(listing.estimatePointBytes(), 0),
        this::startReading);
  }

  private void startReading(InputListing listing) {
    assembler = new LayoutAssembler(spec.getLocation(), listing);
    replication.expectBytes(
        listing.estimatePointBytes() / topology.countThreads() * executor.getThreadCount());
    if (context.getAssignment().getSpec().getAlgorithm().isEmpty()) {
      replication.startStreaming();
    }
    producer =
        new PartitionProducer(
            context.getAssignment(),
            localWorker,
            executor,
            context,
            context::closeAfterAttempt,
            channel,
            input,
            listing,
            new ProducerListener());
    rereader = new PartitionRereader(topology, channel, context, producer);
    producer.startRuns();
    messenger.setReceiver(
        Envelope.Channel.CONTROL, PointImportMessage.parser(), this::handleMessage);
  }

  private void handleMessage(int sender, PointImportMessage message, ByteBuffer payload) {
    switch (message.getKindCase()) {
      case STORE_PARTITION -> {
        BlockId id = message.getStorePartition().getBlock().getId();
        replication.addPartition(
            message.getStorePartition(),
            MemorySegment.ofBuffer(payload),
            () ->
                channel.send(
                    sender, PointImportMessage.newBuilder().setPartitionAccepted(id).build()));
      }
      case PARTITION_ACCEPTED -> {
        Objects.requireNonNull(pausedReadsByBlock.remove(message.getPartitionAccepted())).run();
        if (!deferredSends.isEmpty()) {
          deferredSends.remove().run();
        }
      }
      case EXPECT_REPLICA -> {
        int owner = context.getBlocks().listHolderWorkers(message.getExpectReplica().getBlock())[0];
        recovery.addPartition(owner, message.getExpectReplica());
      }
      case REDIRECTED_REPLICA -> recovery.addRedirectedBlock(message.getRedirectedReplica());
      case CACHED -> cachedReports.addValue(LAYOUT_SEQUENCE, message.getCached());
      case DURABLE -> {
        if (message.getDurable().getEpoch() == getEpoch()) {
          durableReports.addValue(FINAL_SEQUENCE, message.getDurable());
        }
      }
      case LAYOUT_COMMITTED -> broadcastLayoutCommit();
      case DRAINED, UNREAD_RUN ->
          Objects.requireNonNull(producer).onNeighborMessage(sender, message);
      case REREAD_REQUEST, REREAD_REPLY ->
          Objects.requireNonNull(rereader).handleMessage(sender, message, payload);
      case KIND_NOT_SET -> throw new IllegalStateException("the message has no kind");
    }
  }

  /** The leader changes the placement only after the layout commit, whose broadcast may be lost. */
  @Override
  protected void onWorkersLost(Placement previous, Placement current) {
    durableReports = createReduction(PointImportMessage.Builder::setDurable, this::commitDataset);
    hasReportedDurability = false;
    replication.replaceLostCopies();
    recovery.recoverPartitionsOfLostOwners(Objects.requireNonNull(rereader));
    onLayoutCommitted();
  }

  private final class ProducerListener implements PartitionProducer.Listener {
    @Override
    public void onPartition(RunReader.Partition read, int owner, Runnable onAccepted) {
      // Readers that serve one owner start at different ordinals, which scatters its replicas.
      int ordinal =
          Math.floorMod(localWorker - owner, partitionCountsByOwner.length)
              + partitionCountsByOwner[owner]++;
      int holder = context.getBlocks().chooseReplicaWorker(owner, ordinal);
      ImportedPartition.Builder builder = read.description().toBuilder();
      builder
          .getBlockBuilder()
          .setId(context.getBlocks().createBlockId(LAYOUT_SEQUENCE))
          .addHolders(topology.getWorker(owner).getIncarnation())
          .addHolders(topology.getWorker(holder).getIncarnation());
      ImportedPartition partition = builder.build();
      readPartitions.add(partition);
      undeliveredDescriptionCount++;
      channel.send(
          holder,
          PointImportMessage.newBuilder().setExpectReplica(partition).build(),
          ByteBuffer.allocate(0),
          () -> {
            undeliveredDescriptionCount--;
            reportIfCached();
          });
      if (owner == localWorker) {
        replication.addPartition(partition, read.block(), onAccepted);
      } else {
        pausedReadsByBlock.put(partition.getBlock().getId(), onAccepted);
        sendPartition(() ->
            channel.send(
                owner,
                PointImportMessage.newBuilder().setStorePartition(partition).build(),
                read.block().asByteBuffer()));
      }
    }

    @Override
    public void onIdle(boolean isExhausted) {
      replication.onInputRead();
      isInputExhausted = isExhausted;
      reportIfCached();
    }
  }

  /** A restricted worker sends one partition at a time, since its heartbeats queue behind them. */
  private void sendPartition(Runnable send) {
    if (pausedReadsByBlock.size() > 1 && topology.getPlacement().isRestricted(localWorker)) {
      deferredSends.add(send);
    } else {
      send.run();
    }
  }

  private void onDurable(ImportedPartition partition, BlockRef written) {
    int intendedHolder = context.getBlocks().listHolderWorkers(partition.getBlock())[1];
    if (!written.getHoldersList().equals(partition.getBlock().getHoldersList())) {
      channel.send(
          intendedHolder, PointImportMessage.newBuilder().setRedirectedReplica(written).build());
    }
    reportIfDurable();
  }

  private void broadcastLayoutCommit() {
    for (int child : tree.listChildren(localWorker)) {
      channel.send(child, PointImportMessage.newBuilder().setLayoutCommitted(true).build());
    }
    onLayoutCommitted();
  }

  /** No further partition can arrive, other than by recovery. */
  private void onLayoutCommitted() {
    isLayoutCommitted = true;
    reportIfDurable();
  }

  private void reportIfCached() {
    if (isInputExhausted && undeliveredDescriptionCount == 0) {
      cachedReports.addValue(LAYOUT_SEQUENCE, createReport(readPartitions));
    }
  }

  private void reportIfDurable() {
    if (isLayoutCommitted
        && !hasReportedDurability
        && recovery.isComplete()
        && replication.isDurable()) {
      hasReportedDurability = true;
      durableReports.addValue(FINAL_SEQUENCE, createReport(replication.listDurablePartitions()));
    }
  }

  private PartitionReport createReport(Collection<ImportedPartition> partitions) {
    return PartitionReport.newBuilder()
        .addAllPartitions(partitions)
        .setEpoch(getEpoch())
        .addBadRowCounts(Objects.requireNonNull(producer).getBadRowCount())
        // A later report lacks the counts of lost workers.
        .addAllFileRowCounts(isLayoutCommitted ? List.of() : producer.listFileRowCounts())
        .addAllSplitQuotes(isLayoutCommitted ? List.of() : producer.encodeSplitQuotes())
        .addAllEmptyRows(producer.encodeEmptyRows())
        .build();
  }

  private int getEpoch() {
    return topology.getPlacement().getEpoch();
  }

  private void commitLayout(PartitionReport report) {
    // Only a restart could count a lost worker's skipped rows again.
    boolean toleratesLoss = report.getBadRowCountsList().stream().allMatch(count -> count == 0);
    createManifest(
        report,
        LAYOUT_SEQUENCE,
        manifest ->
            context.commit(
                CommitKind.COMMIT_KIND_LAYOUT,
                manifest.toBuilder().setToleratesLostWorkers(toleratesLoss).build(),
                _ -> broadcastLayoutCommit()));
  }

  private void commitDataset(PartitionReport report) {
    Runnable restartIfStillAtEpoch =
        () -> {
          if (report.getEpoch() == getEpoch()) {
            context.restartStage("a block of the point dataset has lost its holders");
          }
        };
    createManifest(
        report,
        FINAL_SEQUENCE,
        manifest ->
            context.commit(
                CommitKind.COMMIT_KIND_FINAL,
                manifest,
                isCommitted -> {
                  if (!isCommitted) {
                    context
                        .getEventLoop()
                        .schedule(PLACEMENT_CHANGE_TIMEOUT, restartIfStillAtEpoch);
                  }
                }));
  }

  private void createManifest(PartitionReport report, long sequence, Consumer<Manifest> onCreated) {
    if (isLayoutCommitted && report.getPartitionsCount() == 0) {
      context.restartStage("every partition has lost its holders");
      return;
    }

    // Iteration occupies the compute threads by the time of the final commit.
    executor.runBlocking(
        () -> Objects.requireNonNull(assembler).createManifest(report, sequence), onCreated);
  }
}
