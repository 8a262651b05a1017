package io.stagger.worker.fixedpoint;

import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;

/**
 * Decides when the next checkpoint is due. Each new attempt halves the delay of its first
 * checkpoint, and later delays equal its age, up to the interval. So however short the attempts
 * are, a stage soon commits at least half of their work. A takeover starts from backups, and needs
 * no earlier checkpoint.
 */
final class CheckpointTimer {
  private final EventLoop loop;
  private final long intervalNanos;
  private final long minDelayNanos;
  private final long startNanos;
  private long dueNanos;

  CheckpointTimer(EventLoop loop, Duration interval, int earlierAttemptCount) {
    this.loop = loop;
    intervalNanos = interval.toNanos();
    minDelayNanos = intervalNanos >> Math.min(earlierAttemptCount, Long.SIZE - 1);
    startNanos = loop.nanoTime();
    dueNanos = startNanos + minDelayNanos;
  }

  boolean isDue() {
    return loop.nanoTime() - dueNanos >= 0;
  }

  void onSnapshotStarted() {
    long nowNanos = loop.nanoTime();
    dueNanos = nowNanos + Math.clamp(nowNanos - startNanos, minDelayNanos, intervalNanos);
  }

  /** A snapshot that cannot commit must not postpone the next one. */
  void onSnapshotAbandoned() {
    dueNanos = loop.nanoTime();
  }
}
