package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.exchange.Phase;
import io.stagger.worker.fixedpoint.view.SpeedMeter;
import io.stagger.worker.stage.StageContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs batches of phases on the compute threads, one batch at a time and in submission order. A
 * batch therefore has exclusive access to the member's partitions and streams.
 */
final class BatchRunner {
  /** Fixed costs dominate an item that is this many times smaller than the largest. */
  private static final int MIN_MEASURED_WORK_RATIO = 3;

  private final StageContext context;
  private final SpeedMeter meter = new SpeedMeter();
  private final Queue<Batch> queuedBatches = new ArrayDeque<>();
  private @Nullable Batch runningBatch;
  private long completedNanos;
  private long maxItemWork;

  BatchRunner(StageContext context) {
    this.context = context;
  }

  void submit(String name, List<Phase> phases, Runnable onComplete) {
    submitCounted(name, phases, _ -> onComplete.run());
  }

  /** {@code onComplete} gets the work of the batch. */
  void submitCounted(String name, List<Phase> phases, LongConsumer onComplete) {
    queuedBatches.add(new Batch(name, phases, /* cancellable= */ true, onComplete));
    startNextBatch();
  }

  /** Submits a batch that {@link #cancelAll} does not affect. */
  void submitUncancellable(String name, List<Phase> phases, Runnable onComplete) {
    queuedBatches.add(new Batch(name, phases, /* cancellable= */ false, _ -> onComplete.run()));
    startNextBatch();
  }

  /** Drops the batches and their callbacks. A running batch stops after its current items. */
  void cancelAll() {
    queuedBatches.removeIf(batch -> batch.cancellable);
    if (runningBatch != null) {
      runningBatch.cancelled = runningBatch.cancellable;
    }
  }

  /** Returns the work per nanosecond in recent measured phases, or 0 if it is unknown. */
  float getSpeed() {
    return meter.getSpeed();
  }

  /** Returns the total time for which a batch has been running. */
  long getBusyNanos() {
    return completedNanos
        + (runningBatch == null ? 0 : context.getEventLoop().nanoTime() - runningBatch.startNanos);
  }

  private void startNextBatch() {
    if (runningBatch == null && !queuedBatches.isEmpty()) {
      runningBatch = queuedBatches.remove();
      runningBatch.startNanos = context.getEventLoop().nanoTime();
      runningBatch.startPhase();
    }
  }

  private final class Batch {
    private final String name;
    private final boolean cancellable;
    private final LongConsumer onComplete;
    private List<Phase> remainingPhases;
    private volatile boolean cancelled;
    private long startNanos;
    private long meteredNanos;
    private long work;
    private int runningTaskCount;

    Batch(String name, List<Phase> phases, boolean cancellable, LongConsumer onComplete) {
      this.name = name;
      this.remainingPhases = phases;
      this.cancellable = cancellable;
      this.onComplete = onComplete;
    }

    void startPhase() {
      Phase phase = remainingPhases.getFirst();
      remainingPhases = remainingPhases.subList(1, remainingPhases.size());
      AtomicInteger nextItem = new AtomicInteger();
      meteredNanos = context.getEventLoop().nanoTime();
      runningTaskCount = Math.clamp(phase.itemCount(), 1, context.getThreadCount());
      for (int task = 0; task < runningTaskCount; task++) {
        startTask(phase, nextItem);
      }
    }

    /** A measured phase runs as short tasks, so that a slowdown shows before the round ends. */
    private void startTask(Phase phase, AtomicInteger nextItem) {
      long maxWork = phase.measured() ? meter.getTaskWork() : Long.MAX_VALUE;
      context.compute(
          name,
          () -> processItems(phase, nextItem, maxWork),
          taskWork -> onTaskComplete(phase, nextItem, taskWork));
    }

    private long processItems(Phase phase, AtomicInteger nextItem, long maxWork) {
      long taskWork = 0;
      for (int item;
          !cancelled
              && taskWork <= maxWork
              && (item = nextItem.getAndIncrement()) < phase.itemCount(); ) {
        taskWork += phase.action().applyAsLong(item);
      }
      return taskWork;
    }

    private void recordSpeed(long taskWork, int itemCount, long nowNanos) {
      long itemWork = work / Math.max(1, itemCount);
      maxItemWork = Math.max(maxItemWork, itemWork);
      if (itemWork >= maxItemWork / MIN_MEASURED_WORK_RATIO) {
        meter.recordWork(taskWork, nowNanos - meteredNanos);
      }
      meteredNanos = nowNanos;
    }

    private void onTaskComplete(Phase phase, AtomicInteger nextItem, long taskWork) {
      long nowNanos = context.getEventLoop().nanoTime();
      work += taskWork;
      if (phase.measured()) {
        recordSpeed(taskWork, Math.min(nextItem.get(), phase.itemCount()), nowNanos);
      }
      if (!cancelled && nextItem.get() < phase.itemCount()) {
        startTask(phase, nextItem);
        return;
      }
      if (--runningTaskCount > 0) {
        return;
      }
      if (!cancelled && !remainingPhases.isEmpty()) {
        startPhase();
        return;
      }
      completedNanos += nowNanos - startNanos;
      runningBatch = null;
      if (!cancelled) {
        onComplete.accept(work);
      }
      startNextBatch();
    }
  }
}
