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
  private long lastTaskEndNanos;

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
    lastTaskEndNanos = roundStartNanos;
  }

  void recordTaskStart(boolean isRebuild) {
    lastTaskEndNanos = services.getNanoTime() + (isRebuild ? estimateRebuildNanos() : sliceNanos);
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
    rebuildNanos = (estimateRebuildNanos() + durationNanos) / 2;
  }

  /** Until it is measured, a rebuild counts as a slice of the most expensive round. */
  long estimateRebuildNanos() {
    return rebuildNanos > 0 ? rebuildNanos : peakSliceNanos;
  }

  long getElapsedNanos() {
    return services.getNanoTime() - roundStartNanos;
  }

  /** Returns the time for the running tasks and {@code sliceCount} more, or 0 if unmeasured. */
  long estimateNanos(int sliceCount) {
    long runningNanos = Math.max(0, lastTaskEndNanos - services.getNanoTime());
    return taskCount == 0 && sliceCount > 0
        ? 0
        : (runningNanos + sliceCount * sliceNanos) / services.context().getThreadCount();
  }
}
