package io.stagger.worker.fixedpoint;

import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;

/**
 * Decides when the next checkpoint is due. Each fault that discards values halves the delay of the
 * first checkpoint after it, and later delays equal the time since that fault, up to the interval.
 * So at any rate of faults, a stage soon commits at least half of its work between two of them.
 */
final class CheckpointTimer {
  private final EventLoop loop;
  private final long intervalNanos;
  private long minDelayNanos;
  private long faultNanos;
  private long dueNanos;

  CheckpointTimer(EventLoop loop, Duration interval, int earlierAttemptCount) {
    this.loop = loop;
    intervalNanos = interval.toNanos();
    minDelayNanos = intervalNanos >> Math.min(earlierAttemptCount, Long.SIZE - 1);
    faultNanos = loop.nanoTime();
    dueNanos = faultNanos + minDelayNanos;
  }

  boolean isDue() {
    return loop.nanoTime() - dueNanos >= 0;
  }

  void onSnapshotStarted() {
    long nowNanos = loop.nanoTime();
    dueNanos = nowNanos + Math.clamp(nowNanos - faultNanos, minDelayNanos, intervalNanos);
  }

  /** A snapshot that cannot commit must not postpone the next one. */
  void onSnapshotAbandoned() {
    dueNanos = loop.nanoTime();
  }

  void onWorkersLost() {
    minDelayNanos /= 2;
    faultNanos = loop.nanoTime();
    dueNanos = faultNanos + Math.min(dueNanos - faultNanos, minDelayNanos);
  }
}
