package io.stagger.transport.netty;

/**
 * Measures how late an event loop's timers fire. On a machine with many more runnable processes
 * than cores, that is the time for which the loop waits for a core.
 */
final class OverloadMeter {
  /** A few time slices. A loop that shares its core with its own compute threads stays below it. */
  private static final double NORMAL_DELAY_NANOS = 5e6;

  private static final int MAX_FACTOR = 10;
  private static final double SAMPLE_WEIGHT = 1.0 / 8;

  /** Limits the effect of a single pause. */
  private static final double MAX_SAMPLE_RATIO = 3;

  private double meanDelayNanos;
  private long sampleNanos;

  OverloadMeter(long nowNanos) {
    sampleNanos = nowNanos;
  }

  /** Timers that were already due at the last sample have had the same delay, and do not count. */
  void recordTimer(long dueNanos, long nowNanos) {
    if (dueNanos - sampleNanos >= 0) {
      sampleNanos = nowNanos;
      double maxNanos = MAX_SAMPLE_RATIO * Math.max(meanDelayNanos, NORMAL_DELAY_NANOS);
      meanDelayNanos +=
          SAMPLE_WEIGHT * (Math.min((double) (nowNanos - dueNanos), maxNanos) - meanDelayNanos);
    }
  }

  int getFactor() {
    return Math.clamp((long) (meanDelayNanos / NORMAL_DELAY_NANOS), 1, MAX_FACTOR);
  }
}
