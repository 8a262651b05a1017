package io.stagger.worker.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.map.SliceBatch;
import io.stagger.worker.exact.proto.Annotations;
import io.stagger.worker.exact.proto.RoleHints;
import io.stagger.worker.exact.reduce.AllReduce;
import io.stagger.worker.exact.reduce.Fanout;
import io.stagger.worker.exact.reduce.PartialSums;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.RowPool;
import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.RetainedPart;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;

/**
 * Contributes this worker's batches to the current round's reduce, and retains their encodings for
 * the loss of a worker. Results become durable first, so a complete last round has all its results.
 */
final class BatchPublisher {
  /** The rest of the stage. */
  interface Listener {
    /** Returns what this worker knows about the fitness of workers for the next round's roles. */
    RoleHints createRoleHints();

    /** Encoding and sending the first batch after an iteration's maps took {@code nanos}. */
    void onFirstBatchSent(long nanos);
  }

  private record EncodedBatch(
      BitSet slices,
      boolean isBackup,
      boolean isStreamed,
      boolean hasCache,
      List<ByteBuffer> shards,
      List<RetainedPart> resultParts) {}

  private final EventLoop loop;
  private final TaskExecutor executor;
  private final Checkpointer checkpointer;
  private final AllReduce<?> allReduce;
  private final Fanout fanout;
  private final ParallelLoop parallelLoop;
  private final RowPool rowPool;
  private final Listener listener;
  private List<EncodedBatch> batches = new ArrayList<>();

  /** The owned batches are encoded in order, because a reducer takes the last one as the end. */
  private Queue<SliceBatch> unencodedBatches = new ArrayDeque<>();

  private int round;
  private boolean hasSingleShard;
  private Phase phase = Phase.INITIALIZATION;

  /** Changes whenever the batches that are being encoded become obsolete. */
  private int batchGeneration;

  /** Changes whenever the result blocks that are being written become obsolete. */
  private int blockGeneration;

  BatchPublisher(
      EventLoop loop,
      TaskExecutor executor,
      Checkpointer checkpointer,
      AllReduce<?> allReduce,
      Fanout fanout,
      ParallelLoop parallelLoop,
      RowPool rowPool,
      Listener listener) {
    this.loop = loop;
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
    batchGeneration++;
    blockGeneration++;
    batches = new ArrayList<>();
    unencodedBatches = new ArrayDeque<>();
  }

  void publishBatch(SliceBatch batch) {
    if (!batch.isBackup()) {
      unencodedBatches.add(batch);
    }
    if (batch.isBackup() || unencodedBatches.size() == 1) {
      encodeBatch(batch);
    }
  }

  private void encodeBatch(SliceBatch batch) {
    int generation = batchGeneration;
    boolean isFirstAfterMaps =
        phase == Phase.ITERATION
            && !batch.isBackup()
            && !batch.isStreamed()
            && batches.stream().allMatch(EncodedBatch::isStreamed);
    long startNanos = loop.nanoTime();
    boolean isSingleShard = hasSingleShard;
    executor.submitTask(
        Priority.URGENT,
        "encode sums",
        () -> fanout.drainShards(batch.getSums(), isSingleShard, parallelLoop, rowPool::releaseRow),
        shards -> {
          if (generation == batchGeneration) {
            onEncoded(batch, shards);
          }
          if (isFirstAfterMaps) {
            // This runs after the transport has written the shards.
            loop.execute(() -> listener.onFirstBatchSent(loop.nanoTime() - startNanos));
          }
        });
  }

  private void onEncoded(SliceBatch batch, List<ByteBuffer> shards) {
    batches.add(
        new EncodedBatch(
            batch.getSlices(),
            batch.isBackup(),
            batch.isStreamed(),
            batch.hasCache(),
            shards,
            batch.listResultParts()));
    contributeBatch(batches.getLast());
    if (!batch.isBackup()) {
      unencodedBatches.remove();
      if (!unencodedBatches.isEmpty()) {
        encodeBatch(unencodedBatches.element());
      }
    }
  }

  /** Publishes all batches again, with new result blocks, since a lost worker may have held one. */
  void republishBatches() {
    blockGeneration++;
    batches.forEach(this::contributeBatch);
  }

  private void contributeBatch(EncodedBatch batch) {
    int generation = blockGeneration;
    checkpointer.writeResultBlocks(
        round + 1L,
        batch.resultParts(),
        blocks -> {
          if (generation == blockGeneration) {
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
                    batch.slices(),
                    batch.isBackup(),
                    batch.isStreamed(),
                    annotations,
                    batch.shards()));
          }
        });
  }
}
