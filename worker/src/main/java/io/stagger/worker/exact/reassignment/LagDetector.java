package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.Forecast;
import java.time.Duration;

/**
 * Decides whether members differ enough in speed for slices to move. A member that exceeds the lag
 * threshold says so in its forecasts for a few rounds. During those, it and their receivers balance
 * down to single slices. See journal/exact-round-balancing.md.
 */
final class LagDetector {
  private static final long MIN_THRESHOLD_NANOS = Duration.ofMillis(20).toNanos();

  /** An estimate of the remaining time may be wrong by this fraction. */
  private static final int ERROR_DIVISOR = 8;

  /** A repeated lag indicates slower hardware or costlier rows, and has a lower threshold. */
  private static final int REPEATED_LAG_DIVISOR = 3;

  /** Includes the round of the detection. */
  private static final int BALANCED_ROUND_COUNT = 4;

  private final int lagPercent;
  private int remainingRoundCount;
  private boolean endsRoundLate;
  private boolean endedPreviousRoundLate;

  LagDetector(int lagPercent) {
    this.lagPercent = lagPercent;
  }

  void startRound() {
    remainingRoundCount = Math.max(0, remainingRoundCount - 1);
    endedPreviousRoundLate = endsRoundLate;
    endsRoundLate = false;
  }

  /** Returns whether this member exceeded the threshold in this round or a recent one. */
  boolean hasDetectedLag() {
    return remainingRoundCount > 0;
  }

  /** Records {@code projection}, and returns whether this member may grant slices. */
  boolean allowsGrants(RoundProjection projection) {
    long lagNanos = projection.getLagNanos();
    boolean hasLaggingPeer = false;
    for (Forecast forecast : projection.forecasts()) {
      // One early member, such as a recovered straggler, hardly changes the balanced time.
      long leadNanos = projection.remainingNanos() - forecast.getBusyNanos(projection.nowNanos());
      lagNanos = Math.max(lagNanos, leadNanos / 2);
      hasLaggingPeer |= forecast.thief().getDetectedLag();
    }
    lagNanos -= projection.remainingNanos() / ERROR_DIVISOR;
    long thresholdNanos = projection.roundNanos() * lagPercent / 100;
    boolean isLate =
        lagNanos > Math.max(MIN_THRESHOLD_NANOS, thresholdNanos / REPEATED_LAG_DIVISOR);
    endsRoundLate |= isLate;
    if (isLate && (endedPreviousRoundLate || lagNanos > thresholdNanos)) {
      remainingRoundCount = BALANCED_ROUND_COUNT;
    }
    return hasDetectedLag() || hasLaggingPeer;
  }
}
