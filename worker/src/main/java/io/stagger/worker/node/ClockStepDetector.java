package io.stagger.worker.node;

import java.util.concurrent.TimeUnit;

/** Detects backward steps of the wall clock. See journal/backward-clock-step-hid-lost-shard.md. */
final class ClockStepDetector {
  /**
   * Covers a wrong time zone. After a disk loss, new shards are refused until the clock has made up
   * for the step, which takes too long after the correction of a wrong date.
   */
  private static final long MAX_STEP_MILLIS = TimeUnit.DAYS.toMillis(1);

  private long previousMillis;
  private long previousNanos;
  private long preStepMillis;

  void addSample(long wallMillis, long monotonicNanos) {
    if (wallMillis < previousMillis && previousMillis - wallMillis <= MAX_STEP_MILLIS) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(monotonicNanos - previousNanos);
      preStepMillis = Math.max(preStepMillis, previousMillis + elapsedMillis);
    }
    previousMillis = wallMillis;
    previousNanos = monotonicNanos;
  }

  /** Returns the highest wall time that the clock may have reached before a step, or 0. */
  long getPreStepMillis() {
    return preStepMillis;
  }
}
