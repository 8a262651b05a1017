package io.stagger.worker.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import java.time.Duration;

/**
 * Estimates how long a message of a healthy worker can wait behind the bulk data of a reduce. A
 * shorter timeout would suspect busy workers, and their backups would load the links further.
 */
final class QueueDelayEstimate {
  /** A slow worker takes longer for the same transfer. */
  private static final int SLOWDOWN_ALLOWANCE = 3;

  /** The sums of a first iteration are taken to need at most this share of the time of its maps. */
  private static final double FIRST_ITERATION_SHARE = 0.25;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final boolean hasLargeSums;
  private long firstUpdateNanos;
  private long lastUpdateNanos;
  private boolean hasUpdate;

  /** The time from the first to the last update, in the two latest iterations. */
  private long latestSpanNanos = UNKNOWN;

  private long earlierSpanNanos = UNKNOWN;
  private long mapNanos;

  QueueDelayEstimate(boolean hasLargeSums) {
    this.hasLargeSums = hasLargeSums;
  }

  /** This worker has been mapping for {@code elapsedNanos} in its round. */
  void recordMapTime(long elapsedNanos) {
    mapNanos = elapsedNanos;
  }

  void recordUpdate(long nowNanos) {
    if (!hasUpdate) {
      firstUpdateNanos = nowNanos;
    }
    hasUpdate = true;
    lastUpdateNanos = nowNanos;
  }

  /** The updates of an initialization say nothing about those of the iterations. */
  void endRound(Phase phase) {
    if (hasUpdate && phase != Phase.INITIALIZATION) {
      earlierSpanNanos = latestSpanNanos;
      latestSpanNanos = lastUpdateNanos - firstUpdateNanos;
    }
    hasUpdate = false;
  }

  Duration estimateDelay() {
    if (!hasLargeSums) {
      return Duration.ZERO;
    }
    // A failover lengthens one span, but rarely two.
    long spanNanos = Math.min(latestSpanNanos, earlierSpanNanos);
    return Duration.ofNanos(
        spanNanos == UNKNOWN
            ? (long) (FIRST_ITERATION_SHARE * (double) mapNanos)
            : SLOWDOWN_ALLOWANCE * spanNanos);
  }
}
