package io.stagger.worker.runtime;

import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.stage.StageBlocks;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes the blocks of a global round durable, beside the tasks. */
public final class Checkpointer {
  /** With at most this many writes at a time, a slow replica delays only one of them. */
  public static final int REPLICA_CANDIDATE_COUNT = 8;

  /** A worker's results can exceed the limit of one block, and each is encoded on the heap. */
  private static final long TARGET_RESULT_BLOCK_BYTES = 16 << 20;

  /** Encoding takes up to four times a block's size, which admission does not count. */
  private static final int MEMORY_BYTES_PER_BLOCK_BYTE = 64;

  private final Topology topology;
  private final FailureDetector detector;
  private final TaskExecutor executor;
  private final StageBlocks blocks;

  /** For each worker, the number of blocks that it has yet to store as this worker's replica. */
  private final int[] pendingWriteCounts;

  Checkpointer(
      Topology topology, FailureDetector detector, TaskExecutor executor, StageBlocks blocks) {
    this.topology = topology;
    this.detector = detector;
    this.executor = executor;
    this.blocks = blocks;
    pendingWriteCounts = new int[topology.getWorkerCount()];
  }

  /** Encodes a block for the commit {@code sequence}, and stores it here and on a replica. */
  public void writeBlock(
      long sequence, Callable<MemorySegment> encoder, Consumer<BlockRef> onDurable) {
    executor.submitTask(
        TaskExecutor.Priority.URGENT,
        "encode block",
        encoder,
        content -> {
          int replica = chooseReplica();
          pendingWriteCounts[replica]++;
          blocks.write(
              blocks.createBlockId(sequence),
              content,
              IntStream.of(topology.getLocalWorker(), replica).distinct().toArray(),
              block -> {
                pendingWriteCounts[replica]--;
                onDurable.accept(block);
              });
        });
  }

  /** Writes {@code parts} as result blocks, one at a time. Without parts, calls back at once. */
  public void writeResultBlocks(
      long sequence, List<RetainedPart> parts, Consumer<List<BlockRef>> onDurable) {
    if (parts.isEmpty()) {
      onDurable.accept(List.of());
      return;
    }
    int partCount = countPartsOfFirstBlock(parts);
    writeBlock(
        sequence,
        () ->
            ResultCodec.encode(
                parts.stream().limit(partCount).map(part -> part.supplier().get()).toList()),
        first ->
            writeResultBlocks(
                sequence,
                parts.subList(partCount, parts.size()),
                rest -> onDurable.accept(Stream.concat(Stream.of(first), rest.stream()).toList())));
  }

  /** Returns the total size of the blocks that this worker may write at once, at least 1. */
  public long computeMaxPendingBytes() {
    long memoryBytes = topology.getWorker(topology.getLocalWorker()).getMemoryBytes();
    return Math.max(1, memoryBytes / MEMORY_BYTES_PER_BLOCK_BYTE);
  }

  private int countPartsOfFirstBlock(List<RetainedPart> parts) {
    long targetBytes = Math.min(computeMaxPendingBytes(), TARGET_RESULT_BLOCK_BYTES);
    long byteCount = 0;
    int partCount = 0;
    while (partCount < parts.size() && byteCount < targetBytes) {
      byteCount += parts.get(partCount++).byteCount();
    }
    return partCount;
  }

  /**
   * Returns the first candidate with the fewest pending writes. The store hedges a write only if
   * faster ones have overtaken it, so it cannot bypass a slow replica that gets all blocks.
   */
  private int chooseReplica() {
    int localWorker = topology.getLocalWorker();
    return IntStream.range(0, REPLICA_CANDIDATE_COUNT)
        .map(ordinal -> blocks.chooseReplicaWorker(localWorker, ordinal))
        .filter(detector::isResponsive)
        .reduce((best, next) -> pendingWriteCounts[next] < pendingWriteCounts[best] ? next : best)
        .orElseGet(() -> blocks.chooseReplicaWorker(localWorker, 0));
  }
}
