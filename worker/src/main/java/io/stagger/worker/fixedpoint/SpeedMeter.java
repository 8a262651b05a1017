package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.WorkerStatus;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Measures this worker's slowdown: the time of its recent tasks over the time that the median other
 * worker of its group takes for the same work. Only tasks of one class are compared.
 */
final class SpeedMeter {
  static final int OPEN_CLASS = 0;
  static final int PUBLISH_CLASS = 1;
  static final int RESIDUAL_CLASS = 2;
  static final int DENSE_CLASS = 3;
  private static final int CLASS_COUNT = 4;

  /** A worker becomes slow above the first slowdown, and stays so down to the second. */
  private static final double SLOW_THRESHOLD = 1.8;

  private static final double RECOVERY_THRESHOLD = 1.3;

  /** A smaller slowdown is noise. */
  private static final double MIN_SIGNIFICANT_SLOWDOWN = 1.15;

  /** A lasting slowdown counts from here, once dense tasks have lost a step and this long. */
  private static final double LASTING_THRESHOLD = 1.35;

  private static final double MIN_LASTING_LOST_NANOS = 0.5e9;

  /** Moving units away and back costs about this much, so a shorter slowdown is awaited. */
  private static final double MIN_LOST_STEPS = 0.5;

  /** A unit on its standby has its own section for every unit, so many units make a move dearer. */
  private static final double UNITS_PER_LOST_STEP = 1024;

  private static final double MAX_FIRST_LOST_STEPS = 2;

  /** After a shorter slowdown, the next one must lose twice as much time. */
  private static final double MIN_SLOW_STEPS = 4;

  /**
   * A move takes several messages, so a step of short tasks counts as this many of the peers' hops.
   */
  private static final double MIN_HOPS_PER_STEP = 12;

  private static final double WINDOW_STEPS = 0.75;

  /** Shorter measurements show the operating system's time slices, and not a worker's speed. */
  private static final double MIN_WINDOW_NANOS = 50e6;

  private static final double MIN_DECAY_PER_TASK = 0.8;

  /**
   * One task counts with at most this delay, or else with the slowdown so far plus this growth. So
   * a single pause does not make a worker slow.
   */
  private static final double MAX_DELAY_NANOS = MIN_WINDOW_NANOS / 2.5;

  private static final double MAX_RATIO_GROWTH = 2.5;

  private final Grid grid;
  private final StatusBoard board;
  private final int threadCount;
  private final long homeUnitCount;
  private final double firstLostSteps;
  private final double[] classNanos = new double[CLASS_COUNT];
  private final double[] classWork = new double[CLASS_COUNT];
  private double actualNanos;
  private double expectedNanos;
  private double measuredNanos;

  /** The thread time that this worker has lost since it last had the normal speed. */
  private double lostNanos;

  /** As {@link #lostNanos}, for every significant slowdown of dense tasks. */
  private double lastingLostNanos;

  private double minLostSteps;
  private double slowNanos;
  private int sampleCount;
  private double taskNanos;
  private double slowdown = 1;
  private boolean isSlow;

  SpeedMeter(Grid grid, StatusBoard board, int threadCount) {
    this.grid = grid;
    this.board = board;
    this.threadCount = threadCount;
    homeUnitCount =
        IntStream.of(grid.listUnits(grid.getLocalGroup()))
            .filter(unit -> grid.getHome(unit) == grid.getLocalSlot())
            .count();
    firstLostSteps =
        Math.clamp(grid.getUnitCount() / UNITS_PER_LOST_STEP, MIN_LOST_STEPS, MAX_FIRST_LOST_STEPS);
    minLostSteps = firstLostSteps;
  }

  void recordTask(int taskClass, long work, long taskDurationNanos) {
    double expected = computeMedianRate(taskClass) * (double) work;
    double nanos = (double) taskDurationNanos;
    if (expected > 0) {
      nanos =
          Math.min(
              nanos,
              Math.max(expected + MAX_DELAY_NANOS, expected * (MAX_RATIO_GROWTH + slowdown)));
    }
    // Other tasks stand for a dense one only until one has run.
    if (taskClass == DENSE_CLASS || classWork[DENSE_CLASS] == 0) {
      taskNanos += (taskNanos == 0 ? 1 : 1 - MIN_DECAY_PER_TASK) * (nanos - taskNanos);
    }
    classNanos[taskClass] = MIN_DECAY_PER_TASK * classNanos[taskClass] + nanos;
    classWork[taskClass] = MIN_DECAY_PER_TASK * classWork[taskClass] + (double) work;
    if (expected == 0) {
      return;
    }
    double stepNanos =
        Math.max(
            expected * (double) homeUnitCount,
            MIN_HOPS_PER_STEP * threadCount * computeMedian(WorkerStatus::getHopNanos));
    double windowNanos = Math.max(MIN_WINDOW_NANOS * threadCount, WINDOW_STEPS * stepNanos);
    double decay = Math.max(MIN_DECAY_PER_TASK, Math.exp(-nanos / windowNanos));
    actualNanos = decay * actualNanos + nanos;
    expectedNanos = decay * expectedNanos + expected;
    measuredNanos += nanos / threadCount;
    lostNanos = isSlow ? 0 : Math.max(0, lostNanos + nanos - RECOVERY_THRESHOLD * expected);
    if (taskClass == DENSE_CLASS) {
      lastingLostNanos =
          isSlow ? 0 : Math.max(0, lastingLostNanos + nanos - MIN_SIGNIFICANT_SLOWDOWN * expected);
    }
    if (++sampleCount == 1 || measuredNanos < MIN_WINDOW_NANOS) {
      return;
    }
    slowdown = actualNanos / expectedNanos;
    if (!isSlow) {
      boolean isLasting =
          slowdown > LASTING_THRESHOLD
              && lastingLostNanos > Math.max(stepNanos, MIN_LASTING_LOST_NANOS * threadCount);
      isSlow = isLasting || (slowdown > SLOW_THRESHOLD && lostNanos > minLostSteps * stepNanos);
      slowNanos = 0;
      return;
    }
    slowNanos += nanos;
    if (slowdown < RECOVERY_THRESHOLD) {
      isSlow = false;
      boolean wasBrief = slowNanos < MIN_SLOW_STEPS * stepNanos;
      minLostSteps = wasBrief ? Math.min(MIN_SLOW_STEPS, 2 * minLostSteps) : firstLostSteps;
    }
  }

  /** Assumes the normal speed. A worker without units has no task that could correct a slowdown. */
  void resetSlowdown() {
    actualNanos = expectedNanos;
    slowdown = 1;
    isSlow = false;
  }

  private double computeMedianRate(int taskClass) {
    return computeMedian(
        status -> taskClass < status.getRatesCount() ? status.getRates(taskClass) : 0);
  }

  /** Returns 0 unless {@code field} is positive for half of the present peers of this group. */
  private double computeMedian(ToDoubleFunction<WorkerStatus> field) {
    int[] slots = grid.listSlots(grid.getLocalGroup());
    double[] values = new double[slots.length];
    int peerCount = 0;
    int valueCount = 0;
    for (int slot : slots) {
      if (slot != grid.getLocalSlot() && !board.isAbsent(slot)) {
        peerCount++;
        values[valueCount] = field.applyAsDouble(board.getWorkerStatus(slot));
        valueCount += values[valueCount] > 0 ? 1 : 0;
      }
    }
    Arrays.sort(values, 0, valueCount);
    return 2 * valueCount < peerCount ? 0 : values[(valueCount - 1) / 2];
  }

  double getSlowdown() {
    return slowdown;
  }

  /** Returns the slowdown, or 1 if it is within the noise. */
  double getSignificantSlowdown() {
    return slowdown > MIN_SIGNIFICANT_SLOWDOWN ? slowdown : 1;
  }

  boolean isSlow() {
    return isSlow;
  }

  /**
   * Returns how many tasks make a step of this worker, which has {@code unitCount} units. Giving
   * units away does not make its steps shorter than those of its peers.
   */
  double countStepTasks(int unitCount) {
    return Math.max(Math.max(1, unitCount), (double) homeUnitCount / Math.max(1, slowdown));
  }

  long estimateStepNanos(int unitCount) {
    return (long) (taskNanos * Math.max(1, countStepTasks(unitCount) / threadCount));
  }

  void addRates(WorkerStatus.Builder status) {
    for (int taskClass = 0; taskClass < CLASS_COUNT; taskClass++) {
      status.addRates(
          classWork[taskClass] == 0 ? 0 : (float) (classNanos[taskClass] / classWork[taskClass]));
    }
  }
}
