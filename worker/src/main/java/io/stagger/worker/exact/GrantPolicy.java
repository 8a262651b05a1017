package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.Thief;
import java.time.Duration;
import java.util.List;

/**
 * Decides which slices an idle member should get from this one, from measured task durations alone.
 * See journal/exact-round-reassignment.md for the measurements behind the constants.
 */
final class GrantPolicy<M> {
  /** The least remaining time that justifies a grant: absolute, and as a share of the round. */
  private record LagThreshold(Duration minDuration, double minRoundShare) {}

  /** Exceeds the imbalance of a healthy cluster. The gap to the low one prevents oscillation. */
  private static final LagThreshold HIGH_THRESHOLD = new LagThreshold(Duration.ofMillis(15), 0.2);

  /** Applies once this member is known to be slow, and to slices that return to a healthy home. */
  private static final LagThreshold LOW_THRESHOLD = new LagThreshold(Duration.ofMillis(3), 0.01);

  private static final double SHEDDING_OWNED_SHARE = 0.9;
  private static final double SLOW_THIEF_FACTOR = 1.5;

  /** A slow member is expected to stay slow, so its handover pays off over this many rounds. */
  private static final int SHEDDING_PAYBACK_ROUND_COUNT = 4;

  private final StageServices services;
  private final SliceTable<M> table;
  private final PartitionLoader loader;
  private final SliceScheduler<M> scheduler;
  private final RoundProgress progress;
  private int activeTransferCount;
  private int lastRoundWithRebuild = -1;

  GrantPolicy(
      StageServices services,
      SliceTable<M> table,
      PartitionLoader loader,
      SliceScheduler<M> scheduler) {
    this.services = services;
    this.table = table;
    this.loader = loader;
    this.scheduler = scheduler;
    progress = scheduler.getProgress();
  }

  long estimateRemainingNanos() {
    return progress.estimateNanos(scheduler.getPendingSlices().size());
  }

  /** Returns the slices to grant now. One that arrived in this round runs before it moves again. */
  List<Slice<M>> selectSlices(Thief thief) {
    if (estimateRemainingNanos() < LOW_THRESHOLD.minDuration().toNanos()) {
      return List.of();
    }
    boolean isShedding = table.getOwnedShare() < SHEDDING_OWNED_SHARE;
    boolean hasCaches = hasCurrentCache(scheduler.getPendingSlices().getLast());
    long handoverNanos =
        hasCaches ? thief.getHandoverNanos() / (isShedding ? SHEDDING_PAYBACK_ROUND_COUNT : 1) : 0;
    long firstSliceNanos = handoverNanos + thief.getSliceNanos();
    if (!exceedsThreshold(LOW_THRESHOLD, firstSliceNanos)
        || (hasCaches && !shouldMoveCaches() && !isRebuildJustified(thief))) {
      return List.of();
    }
    boolean isFarBehind = exceedsThreshold(HIGH_THRESHOLD, firstSliceNanos);
    boolean isThiefSlow = thief.getSliceNanos() > SLOW_THIEF_FACTOR * progress.getSliceNanos();
    List<Slice<M>> candidates =
        scheduler.getPendingSlices().reversed().stream()
            .filter(slice -> isFarBehind || (!isThiefSlow && (isShedding || !table.isHome(slice))))
            .filter(slice -> slice.isOwnedIn(scheduler.getRound() - 1) && !scheduler.isBusy(slice))
            .filter(slice -> thief.getPartitionsList().contains(table.getPartition(slice)))
            .toList();
    return candidates.isEmpty()
        ? candidates
        : candidates.stream()
            .limit(computeFairSliceCount(thief, hasCaches && !shouldMoveCaches(), handoverNanos))
            .toList();
  }

  boolean hasCurrentCache(Slice<M> slice) {
    return slice.getMapper().hasCacheOfRound(scheduler.getRound() - 1);
  }

  /** Transfers share this member's core and link, whereas all thieves rebuild in parallel. */
  boolean shouldMoveCaches() {
    return switch (services.options().cacheTransfer()) {
      case AUTO -> activeTransferCount == 0;
      case MOVE -> true;
      case REBUILD -> false;
    };
  }

  void recordTransferStart() {
    activeTransferCount++;
  }

  void recordTransferEnd() {
    activeTransferCount--;
  }

  void recordRebuild() {
    lastRoundWithRebuild = scheduler.getRound();
  }

  /** Once the round waits for one thief's rebuild, those of other thieves add no time. */
  private boolean isRebuildJustified(Thief thief) {
    return lastRoundWithRebuild == scheduler.getRound()
        || estimateRemainingNanos() > thief.getRebuildNanos();
  }

  private boolean exceedsThreshold(LagThreshold threshold, long firstSliceNanos) {
    long remainingNanos = estimateRemainingNanos();
    long roundNanos = progress.getElapsedNanos() + remainingNanos;
    return remainingNanos > threshold.minDuration().toNanos() + firstSliceNanos
        && remainingNanos > (long) (threshold.minRoundShare() * (double) roundNanos);
  }

  /**
   * Returns the count at which both finish together if every possible thief takes as many, but no
   * more than the thief can receive and compute before this member would finish.
   */
  private long computeFairSliceCount(Thief thief, boolean rebuilds, long handoverNanos) {
    long thiefCount =
        scheduler.getPendingSlices().stream()
            .mapToInt(table::getPartition)
            .distinct()
            .flatMap(loader::streamOtherHolders)
            .distinct()
            .count();
    long sliceNanos = Math.max(thief.getSliceNanos(), rebuilds ? thief.getRebuildNanos() : 0);
    long thiefNanos = Math.max(1, sliceNanos / thief.getThreadCount());
    long donorNanos = progress.estimateNanos((int) Math.max(1, thiefCount));
    return Math.min(
        Math.ceilDiv(estimateRemainingNanos(), thiefNanos + donorNanos),
        Math.max(1, estimateRemainingNanos() / (thiefNanos + handoverNanos)));
  }
}
