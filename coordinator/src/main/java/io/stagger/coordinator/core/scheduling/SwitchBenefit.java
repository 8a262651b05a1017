package io.stagger.coordinator.core.scheduling;

import io.stagger.transport.proto.StageProgress;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Decides whether a new grid is worth its cost to one attempt. A vacancy may end and more workers
 * may follow, so it waits until the present grid has lost as much time as a switch takes. See
 * journal/slot-replacement.md.
 */
final class SwitchBenefit {
  /** The cost of a switch, besides the time to rebuild the stage's caches. */
  private static final long HANDOVER_NANOS = Duration.ofMillis(500).toNanos();

  /** The units of a vacant slot have no standby, which ends a grid if no replacement arrives. */
  private static final long MAX_VACANCY_NANOS = Duration.ofSeconds(90).toNanos();

  /** Such a vacancy also lasts this many times as long as a rebuild of the caches. */
  private static final int VACANCY_TO_REBUILD_RATIO = 20;

  /** Added workers do not wait if they would save this many times the cost. */
  private static final int IMMEDIATE_GAIN_RATIO = 4;

  /**
   * A cluster cannot grow by this fraction of its size often, so such growth needs half of that.
   */
  private static final double MIN_LARGE_FRACTION = 0.25;

  /** Less progress than this predicts no remaining time. */
  private static final double MIN_MEASURED_FRACTION = 0.05;

  private final long[] vacantNanosBySlot;
  private long updateNanos;
  private double lostFraction;
  private double lostNanos;
  private long cacheRebuildNanos;
  private double firstFraction;
  private long firstFractionNanos;
  private double fraction;

  SwitchBenefit(int slotCount, long nowNanos) {
    vacantNanosBySlot = new long[slotCount];
    updateNanos = nowNanos;
  }

  /** Records a member's {@code progress} after the attempt's first round. */
  void recordProgress(StageProgress progress, long nowNanos) {
    // A worker that has joined, or is leaving, may have no caches.
    if (progress.getCacheRebuildNanos() > 0) {
      cacheRebuildNanos = progress.getCacheRebuildNanos();
    }
    if (firstFraction == 0) {
      firstFraction = progress.getFraction();
      firstFractionNanos = nowNanos;
    }
    fraction = Math.max(fraction, progress.getFraction());
  }

  /** {@code lostFraction} is the part of its time that a new grid would save at present. */
  void updateLoss(double lostFraction, IntPredicate isLive, long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    updateNanos = nowNanos;
    this.lostFraction = lostFraction;
    lostNanos = lostFraction > 0 ? lostNanos + lostFraction * (double) elapsedNanos : 0;
    Arrays.setAll(
        vacantNanosBySlot, slot -> isLive.test(slot) ? 0 : vacantNanosBySlot[slot] + elapsedNanos);
  }

  boolean isWorthwhile() {
    long vacantNanos = Arrays.stream(vacantNanosBySlot).max().orElse(0);
    if (vacantNanos >= MAX_VACANCY_NANOS + VACANCY_TO_REBUILD_RATIO * cacheRebuildNanos) {
      return true;
    }
    double costNanos = (double) (HANDOVER_NANOS + cacheRebuildNanos);
    // The progress of an estimate can reach 1 long before the job ends.
    if (fraction - firstFraction < MIN_MEASURED_FRACTION || fraction >= 1) {
      return lostNanos >= costNanos;
    }
    double remainingNanos =
        (double) (updateNanos - firstFractionNanos) * (1 - fraction) / (fraction - firstFraction);
    double gainNanos = lostFraction * remainingNanos;
    int immediateRatio = IMMEDIATE_GAIN_RATIO / (lostFraction >= MIN_LARGE_FRACTION ? 2 : 1);
    return lostNanos >= costNanos
        ? gainNanos >= costNanos
        : vacantNanos == 0 && gainNanos >= immediateRatio * costNanos;
  }
}
