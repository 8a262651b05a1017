package io.stagger.worker.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.map.SliceBatch;
import io.stagger.worker.exact.proto.Annotations;
import io.stagger.worker.exact.proto.RoleHints;
import io.stagger.worker.exact.reduce.AllReduce;
import io.stagger.worker.exact.reduce.Fanout;
import io.stagger.worker.exact.reduce.PartialSums;
import io.stagger.worker.exact.state.ResultBlocks;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.RowPool;
import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.runtime.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Contributes this worker's batches to the current round's reduce. Results become durable first, so
 * a complete last round has all its results.
 */
final class BatchPublisher {
  /** The rest of the stage. */
  interface Listener {
    /** Returns what this worker knows about the fitness of workers for the next round's roles. */
    RoleHints createRoleHints();

    /** Encoding and sending the first batch after an iteration's maps took {@code nanos}. */
    void onFirstBatchSent(long nanos);
  }

  private record StoredBatch(SliceBatch batch, List<ByteBuffer> shards, List<BlockRef> blocks) {}

  private final EventLoop loop;
  private final Topology topology;
  private final TaskExecutor executor;
  private final Checkpointer checkpointer;
  private final AllReduce<?> allReduce;
  private final Fanout fanout;
  private final ParallelLoop parallelLoop;
  private final RowPool rowPool;
  private final Listener listener;
  private final List<StoredBatch> sentBatches = new ArrayList<>();

  /** The owned batches are encoded in order, because a reducer takes the last one as the end. */
  private final Queue<SliceBatch> unencodedBatches = new ArrayDeque<>();

  private int round;
  private boolean hasSingleShard;
  private Phase phase = Phase.INITIALIZATION;

  private boolean hasFinishedMaps;

  /** Changes whenever the batches that are being encoded or stored become obsolete. */
  private int generation;

  BatchPublisher(
      EventLoop loop,
      Topology topology,
      TaskExecutor executor,
      Checkpointer checkpointer,
      AllReduce<?> allReduce,
      Fanout fanout,
      ParallelLoop parallelLoop,
      RowPool rowPool,
      Listener listener) {
    this.loop = loop;
    this.topology = topology;
    this.executor = executor;
    this.checkpointer = checkpointer;
    this.allReduce = allReduce;
    this.fanout = fanout;
    this.parallelLoop = parallelLoop;
    this.rowPool = rowPool;
    this.listener = listener;
  }

  void startRound(RoundState<?> state) {
    round = state.round();
    phase = state.getPhase();
    hasSingleShard = state.hasSingleShard();
    generation++;
    hasFinishedMaps = false;
    sentBatches.clear();
    unencodedBatches.clear();
  }

  void publishBatch(SliceBatch batch) {
    if (!batch.isBackup()) {
      unencodedBatches.add(batch);
    }
    if (batch.isBackup() || unencodedBatches.size() == 1) {
      encodeBatch(batch);
    }
  }

  /**
   * Writes the result blocks of a batch again if one has no holder left. The leader repairs those
   * with a single holder.
   */
  void onWorkersLost() {
    if (sentBatches.stream().allMatch(sent -> ResultBlocks.areAvailable(topology, sent.blocks()))) {
      return;
    }
    allReduce.retractSums();
    List<StoredBatch> retracted = List.copyOf(sentBatches);
    sentBatches.clear();
    retracted.forEach(sent -> contributeBatch(sent.batch(), sent.shards(), sent.blocks()));
  }

  private void encodeBatch(SliceBatch batch) {
    int taskGeneration = generation;
    boolean isQueued = !batch.isBackup();
    boolean isFirstAfterMaps = isQueued && !batch.isStreamed() && !hasFinishedMaps;
    boolean isTimed = isFirstAfterMaps && phase == Phase.ITERATION;
    hasFinishedMaps |= isFirstAfterMaps;
    long startNanos = loop.nanoTime();
    boolean isSingleShard = hasSingleShard;
    executor.submitTask(
        Priority.URGENT,
        "encode sums",
        () -> fanout.drainShards(batch.getSums(), isSingleShard, parallelLoop, rowPool::releaseRow),
        shards -> {
          if (taskGeneration == generation) {
            storeResults(batch, shards);
            if (isQueued) {
              encodeNextBatch();
            }
          }
          if (isTimed) {
            // This runs after the transport has written the shards.
            loop.execute(() -> listener.onFirstBatchSent(loop.nanoTime() - startNanos));
          }
        });
  }

  private void encodeNextBatch() {
    unencodedBatches.remove();
    if (!unencodedBatches.isEmpty()) {
      encodeBatch(unencodedBatches.element());
    }
  }

  private void storeResults(SliceBatch batch, List<ByteBuffer> shards) {
    int writeGeneration = generation;
    checkpointer.writeResultBlocks(
        round + 1L,
        batch.listResultParts(),
        blocks -> {
          if (writeGeneration == generation) {
            contributeBatch(batch, shards, blocks);
          }
        });
  }

  private void contributeBatch(SliceBatch batch, List<ByteBuffer> shards, List<BlockRef> blocks) {
    if (!ResultBlocks.areAvailable(topology, blocks)) {
      storeResults(batch, shards);
      return;
    }
    sentBatches.add(new StoredBatch(batch, shards, blocks));
    Annotations annotations =
        Annotations.newBuilder()
            .setRoleHints(listener.createRoleHints())
            .setLastRound(phase == Phase.LAST_ROUND)
            .setHasCache(batch.hasCache())
            .setHasSingleShard(hasSingleShard)
            .addAllResultBlocks(blocks)
            .build();
    allReduce.contributeSums(
        new PartialSums(
            batch.getSlices(), batch.isBackup(), batch.isStreamed(), annotations, shards));
  }
}
