package io.stagger.worker.exact.map;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The map tasks of the current round that are running, and when the round's last one will end. */
final class RunningMaps {
  /** A task that is overdue is expected to take this share of its usual time yet. */
  private static final double MIN_REMAINING_SHARE = 0.5;

  private record Task(MapKind kind, long startNanos) {}

  private final LongSupplier clock;
  private final SliceTimes times;
  private final int threadCount;
  private final Map<Integer, Task> tasksBySlice = new HashMap<>();

  RunningMaps(LongSupplier clock, SliceTimes times, int threadCount) {
    this.clock = clock;
    this.times = times;
    this.threadCount = threadCount;
  }

  /** Returns the remaining time of a task that has run for {@code elapsedNanos}. */
  static double estimateTaskRemainder(double usualNanos, double elapsedNanos) {
    return Math.max(usualNanos - elapsedNanos, MIN_REMAINING_SHARE * usualNanos);
  }

  void addTask(int slice, MapKind kind) {
    tasksBySlice.put(slice, new Task(kind, clock.getAsLong()));
  }

  void removeTask(int slice) {
    tasksBySlice.remove(slice);
  }

  void clear() {
    tasksBySlice.clear();
  }

  IntStream streamSlices() {
    return tasksBySlice.keySet().stream().mapToInt(Integer::intValue);
  }

  boolean isEmpty() {
    return tasksBySlice.isEmpty();
  }

  /**
   * Returns the time until these tasks and {@code pendingCount} more, of {@code pendingNanos} in
   * all, have ended. The last task takes its whole time, however many threads are idle by then.
   */
  long estimateRemainingNanos(int pendingCount, double pendingNanos) {
    double[] freeNanos = new double[threadCount];
    int thread = 0;
    for (Task task : tasksBySlice.values()) {
      double usualNanos = times.estimateNanos(task.kind());
      double elapsedNanos = (double) (clock.getAsLong() - task.startNanos());
      freeNanos[thread++] = estimateTaskRemainder(usualNanos, elapsedNanos);
    }
    Arrays.sort(freeNanos);
    double endNanos = freeNanos[threadCount - 1];
    if (pendingCount > 0) {
      int taskCount = Math.ceilDiv(pendingCount, threadCount);
      endNanos =
          Math.max(
              endNanos,
              freeNanos[(pendingCount - 1) % threadCount]
                  + taskCount * pendingNanos / pendingCount);
    }
    return (long) endNanos;
  }
}
