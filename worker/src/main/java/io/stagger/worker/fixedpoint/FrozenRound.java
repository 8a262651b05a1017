package io.stagger.worker.fixedpoint;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.FrozenInputs;
import io.stagger.worker.fixedpoint.exchange.Phase;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.exchange.Totals;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.Snapshot;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.view.View;
import io.stagger.worker.stage.StageBlocks;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One member's part of a global round: it freezes its partitions between two rounds, publishes
 * their exact contributions, stores them as result blocks and computes their exact residual.
 */
final class FrozenRound {
  private static final int MAX_BLOCK_VERTICES = 2 << 20;

  /** Long string ids would otherwise make a block exceed the size that storage accepts. */
  private static final long MAX_BLOCK_ID_BYTES = 256 << 20;

  private static final int MAX_RELAY_SENDERS = 32;

  /** The partitions from index {@code from} inclusive to {@code to} exclusive, as one block. */
  private static final class Block {
    final int from;
    int to;
    MemorySegment content = MemorySegment.NULL;

    Block(int from) {
      this.from = from;
    }
  }

  private final JobRuntime runtime;
  private final View view;
  private final List<ActivePartition> partitions;
  private final long sequence;
  private final Consumer<Report> reporter;
  private final Snapshot[] snapshots;

  FrozenRound(
      JobRuntime runtime,
      View view,
      List<ActivePartition> partitions,
      long sequence,
      Consumer<Report> reporter) {
    this.runtime = runtime;
    this.view = view;
    this.partitions = partitions;
    this.sequence = sequence;
    this.reporter = reporter;
    snapshots = new Snapshot[partitions.size()];
  }

  void freezePartitions(Publisher publisher) {
    List<Contributions> outputs = partitions.stream().map(ActivePartition::getOutputs).toList();

    BatchRunner batches = runtime.batches();
    // The batches are consecutive, so no sweep separates the blocks, the outputs and the snapshots.
    // The blocks come first, so that their replication overlaps the rest.
    List<Block> blocks = planBlocks();
    batches.submit(
        "freeze",
        List.of(Phase.ofWithoutWork(blocks, this::encodeBlock)),
        () -> writeBlocks(blocks));
    batches.submit(
        "freeze",
        List.of(
            Phase.of(partitions, ActivePartition::refreshOutputs),
            publisher.prepareFrozen(() -> SourceGroups.groupOutputs(view, partitions))),
        () -> publisher.sendMessages(Totals.ofPartitions(runtime.getJob(), partitions)));
    Phase copying =
        new Phase(
            snapshots.length,
            index -> {
              snapshots[index] = partitions.get(index).takeSnapshot(outputs);
              return 0;
            });
    batches.submit("freeze", List.of(copying), () -> {});
  }

  private List<Block> planBlocks() {
    long vertexCount = partitions.stream().mapToLong(p -> p.getValues().length).sum();
    long blockLimit =
        Math.min(MAX_BLOCK_VERTICES, vertexCount / runtime.context().getThreadCount());
    List<Block> blocks = new ArrayList<>();
    long blockVertices = 0;
    long blockIdBytes = 0;
    for (int index = 0; index < partitions.size(); index++) {
      ActivePartition partition = partitions.get(index);
      long idBytes = partition.getIds() instanceof VertexIds.Text text ? text.utf8().length : 0;
      if (blocks.isEmpty()
          || blockVertices > Math.max(blockLimit, MAX_BLOCK_VERTICES / 16)
          || blockIdBytes + idBytes > MAX_BLOCK_ID_BYTES) {
        blocks.add(new Block(index));
        blockVertices = 0;
        blockIdBytes = 0;
      }
      blocks.getLast().to = index + 1;
      blockVertices += partition.getValues().length;
      blockIdBytes += idBytes;
    }
    return blocks;
  }

  private void encodeBlock(Block block) {
    block.content =
        ResultCodec.encode(
            partitions.subList(block.from, block.to).stream()
                .map(ActivePartition::toResultPart)
                .toList());
  }

  private void writeBlocks(List<Block> blocks) {
    StageBlocks store = runtime.context().getBlocks();
    Report.Builder report = createReport();
    int blockCount = blocks.size();
    for (Block block : blocks) {
      ManifestEntry.Builder entry = ManifestEntry.newBuilder().setRole(ResultCodec.ROLE);
      partitions.subList(block.from, block.to).forEach(p -> entry.addPartitions(p.getIndex()));
      store.write(
          store.createBlockId(sequence),
          block.content,
          new int[] {runtime.getMember(), chooseReplicaMember(block.from)},
          reference -> {
            if (report.addEntries(entry.setBlock(reference)).getEntriesCount() == blockCount) {
              reporter.accept(report.build());
            }
          });
    }
  }

  /** Skips slow and suspended members if there are others. */
  private int chooseReplicaMember(int ordinal) {
    StageBlocks store = runtime.context().getBlocks();
    for (int offset = 0; offset <= view.getPolicy().getCapacitiesCount(); offset++) {
      int member = store.chooseReplicaMember(runtime.getMember(), ordinal + offset);
      if (!view.getPolicy().containsCapacities(member)) {
        return member;
      }
    }
    return store.chooseReplicaMember(runtime.getMember(), ordinal);
  }

  /** Reports the exact residual, given the frozen contributions of all members. */
  void computeResidual(FrozenInputs inputs) {
    double[] residuals = new double[snapshots.length];
    double[] aggregates = inputs.totals().aggregates();
    Phase evaluation =
        new Phase(
            snapshots.length,
            index -> {
              residuals[index] = snapshots[index].computeResidual(inputs.listVectors(), aggregates);
              return 0;
            });
    int reductionDepth = computeReductionDepth(inputs.vectors().size());
    runtime
        .batches()
        .submit(
            "certify",
            List.of(inputs.decoding(), evaluation),
            () ->
                reporter.accept(
                    runtime
                        .messenger()
                        .addTraffic(createReport())
                        .setResidual(Arrays.stream(residuals).sum())
                        .setReductionDepth(reductionDepth)
                        .build()));
  }

  /** A term is combined in its partition, on its member, in a relay and on the receiver. */
  private int computeReductionDepth(int streamCount) {
    // The first receiver of a member's stream combines its source groups.
    int exchangeDepth =
        runtime.tuning().grid()
            ? SourceGroups.GROUP_COUNT * MAX_RELAY_SENDERS + streamCount
            : SourceGroups.GROUP_COUNT * streamCount;
    return partitions.stream().mapToInt(ActivePartition::getReductionDepth).max().orElseThrow()
        + partitions.size()
        + exchangeDepth;
  }

  private Report.Builder createReport() {
    return Report.newBuilder().setSequence(sequence).setPartitionCount(partitions.size());
  }
}
