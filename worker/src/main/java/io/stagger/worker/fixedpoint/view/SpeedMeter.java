package io.stagger.worker.fixedpoint.view;

import java.util.Arrays;

/**
 * Measures the work that a member does per nanosecond in one kind of task. It reports the median of
 * the last few samples, so one stall, such as a garbage collection, does not lower the speed.
 */
public final class SpeedMeter {
  private static final int SAMPLE_COUNT = 5;

  /** Covers a period of a CPU quota, within which a slow member may run at full speed. */
  private static final long MIN_SAMPLE_NANOS = 10_000_000;

  private final float[] samples = new float[SAMPLE_COUNT];
  private long sampleCount;
  private long sampleWork;
  private long sampleNanos;

  public void recordWork(long work, long nanos) {
    sampleWork += work;
    sampleNanos += nanos;
    if (sampleNanos >= MIN_SAMPLE_NANOS) {
      samples[(int) (sampleCount++ % SAMPLE_COUNT)] = (float) sampleWork / (float) sampleNanos;
      sampleWork = 0;
      sampleNanos = 0;
    }
  }

  /** Returns the work per nanosecond, or 0 if it is unknown. */
  public float getSpeed() {
    float[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, SAMPLE_COUNT));
    Arrays.sort(sorted);
    return sorted.length < 2 ? 0 : sorted[sorted.length / 2];
  }

  /** Returns the work that a task should do before it is recorded. */
  public long getTaskWork() {
    return (long) (getSpeed() * (float) MIN_SAMPLE_NANOS / 2);
  }
}
