package io.stagger.worker.pipeline.runtime;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * The recent rate at which one worker completes tasks, whether its threads or its link limit it.
 */
final class CompletionRate {
  private static final int WINDOW_SIZE = 16;

  /** Tasks end in bursts, so this many count as complete although they are only in progress. */
  private static final int IN_PROGRESS_COUNT = 4;

  /** The start of the window, followed by the completions in it. */
  private final LongArrayFIFOQueue timesNanos = new LongArrayFIFOQueue();

  CompletionRate(long startNanos) {
    timesNanos.enqueue(startNanos);
  }

  void recordCompletion(long nowNanos) {
    timesNanos.enqueue(nowNanos);
    if (timesNanos.size() > WINDOW_SIZE + 1) {
      timesNanos.dequeueLong();
    }
  }

  /** Returns the mean time between the completions so far, or 0 without any. */
  double computeIntervalNanos() {
    return (double) (timesNanos.lastLong() - timesNanos.firstLong())
        / Math.max(1, timesNanos.size() - 1);
  }

  /** Returns the time for {@code taskCount} more. A stall is expected to take as long again. */
  double estimateNanos(int taskCount, long nowNanos) {
    double intervalNanos =
        (double) (nowNanos - timesNanos.firstLong()) / (timesNanos.size() - 1 + IN_PROGRESS_COUNT);
    return taskCount == 0
        ? 0
        : Math.max(taskCount * intervalNanos, (double) (nowNanos - timesNanos.lastLong()));
  }
}
