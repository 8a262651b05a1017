package io.stagger.worker.exact;

/** Estimates this member's speed in the current round from the durations of its tasks. */
final class RoundProgress {
  /** Long enough to average over a CPU quota's period, and short enough to see a slowdown. */
  private static final int WINDOW_TASK_COUNT = 8;

  private final StageServices services;
  private long roundStartNanos;
  private int taskCount;
  private long sliceNanos;
  private long peakSliceNanos;
  private long rebuildNanos;

  RoundProgress(StageServices services) {
    this.services = services;
  }

  void startRound() {
    peakSliceNanos = Math.max(peakSliceNanos, sliceNanos);
    if (taskCount == 0) {
      // A member without slices must not be judged by an old measurement forever.
      sliceNanos /= 2;
    }
    taskCount = 0;
    roundStartNanos = services.getNanoTime();
  }

  void recordTask(long durationNanos) {
    taskCount++;
    int windowSize = Math.min(taskCount, WINDOW_TASK_COUNT * services.context().getThreadCount());
    sliceNanos += (durationNanos - sliceNanos) / windowSize;
  }

  /** Returns the recent duration of one slice on one thread. */
  long getSliceNanos() {
    return sliceNanos;
  }

  void recordRebuild(long durationNanos) {
    rebuildNanos = durationNanos;
  }

  /** Returns the duration of the last rebuild, or else of a slice in the most expensive round. */
  long estimateRebuildNanos() {
    return rebuildNanos > 0 ? rebuildNanos : peakSliceNanos;
  }

  long getElapsedNanos() {
    return services.getNanoTime() - roundStartNanos;
  }

  /**
   * Returns the time for {@code sliceCount} more slices, or 0 until the round has a measurement.
   */
  long estimateNanos(int sliceCount) {
    return taskCount == 0 ? 0 : sliceCount * sliceNanos / services.context().getThreadCount();
  }
}
