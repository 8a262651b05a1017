package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.Thief;
import java.time.Duration;
import java.util.List;

/**
 * Decides which slices an idle member should get from this one, from measured durations alone. See
 * journal/exact-round-reassignment.md for the measurements behind the rules.
 */
final class GrantPolicy<M> {
  /** The slices to grant, which may be none, and whether their caches go with them. */
  record Plan<M>(List<Slice<M>> slices, boolean movesCaches) {}

  /** The least saving that justifies a grant, and the least remaining share of the round. */
  private record LagThreshold(Duration minSaving, double minRoundShare) {}

  /** Exceeds the imbalance of a healthy cluster. The gap to the low one prevents oscillation. */
  private static final LagThreshold HIGH_THRESHOLD = new LagThreshold(Duration.ofMillis(15), 0.2);

  /** Applies once this member is known to lag, and to slices that return to a healthy home. */
  private static final LagThreshold LOW_THRESHOLD = new LagThreshold(Duration.ofMillis(3), 0.01);

  private static final double SHEDDING_OWNED_SHARE = 0.9;
  private static final double SLOW_FACTOR = 1.5;

  /** A slow member is expected to stay slow, so its handover pays off over this many rounds. */
  private static final int PAYBACK_ROUND_COUNT = 4;

  /** Hides a request's round trip. A larger grant multiplies the error of the estimates. */
  private static final long TARGET_GRANT_NANOS = Duration.ofMillis(20).toNanos();

  private static final long MEASUREMENT_LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  private final StageServices services;
  private final SliceTable<M> table;
  private final SliceScheduler<M> scheduler;
  private final RoundProgress progress;

  /** The last measured time to encode and deliver one cache, or 0. */
  private long transferNanos;

  private long transferStartNanos;
  private boolean isTransferring;
  private int lastLendingRound = -1;

  GrantPolicy(StageServices services, SliceTable<M> table, SliceScheduler<M> scheduler) {
    this.services = services;
    this.table = table;
    this.scheduler = scheduler;
    progress = scheduler.getProgress();
  }

  /**
   * Plans a grant. Transfers share this member's core and link, whereas thieves rebuild in
   * parallel, so the choice between them depends on the queue.
   *
   * @param thiefBusyNanos the time until {@code thief} could start a slice
   * @param queuedTransferCount the queued transfers that would precede one to {@code thief}
   */
  Plan<M> planGrant(Thief thief, long thiefBusyNanos, int queuedTransferCount) {
    List<Slice<M>> candidates =
        exceedsThreshold(LOW_THRESHOLD, thiefBusyNanos + thief.getSliceNanos())
            ? listCandidates(thief)
            : List.of();
    if (candidates.isEmpty()) {
      return new Plan<>(candidates, false);
    }
    boolean hasCache = hasCurrentCache(candidates.getFirst());
    long rebuildDelay = hasCache ? Math.max(0, thief.getRebuildNanos() - thief.getSliceNanos()) : 0;
    long nanosPerTransfer = estimateTransferNanos(rebuildDelay / 4);
    // The estimate grows with a stalled transfer, so a paused thief cannot block the others.
    long activeNanos =
        isTransferring
            ? Math.max(nanosPerTransfer, services.getNanoTime() - transferStartNanos)
            : 0;
    long moveDelay =
        Math.max(0, activeNanos + (queuedTransferCount + 1) * nanosPerTransfer - thiefBusyNanos);
    boolean movesCaches =
        switch (services.options().cacheTransfer()) {
          case AUTO -> moveDelay < rebuildDelay;
          case MOVE -> hasCache;
          case REBUILD -> false;
        };
    boolean isSlow = progress.getSliceNanos() > 2 * thief.getSliceNanos();
    long firstResultNanos =
        thiefBusyNanos
            + (movesCaches ? moveDelay : rebuildDelay) / (isSlow ? PAYBACK_ROUND_COUNT : 1)
            + thief.getSliceNanos();
    if (!exceedsThreshold(LOW_THRESHOLD, firstResultNanos)) {
      return new Plan<>(List.of(), false);
    }
    long sliceNanos = thief.getSliceNanos() + (movesCaches ? nanosPerTransfer : rebuildDelay);
    int count = Math.min(candidates.size(), computeSliceCount(thief, sliceNanos));
    return new Plan<>(candidates.subList(0, count), movesCaches);
  }

  boolean hasCurrentCache(Slice<M> slice) {
    return slice.getMapper().hasCacheOfRound(scheduler.getRound() - 1);
  }

  void recordGrant(List<Slice<M>> slices) {
    if (slices.stream().anyMatch(table::isHome)) {
      lastLendingRound = scheduler.getRound();
    }
  }

  boolean isTransferring() {
    return isTransferring;
  }

  void recordTransferStart() {
    isTransferring = true;
    transferStartNanos = services.getNanoTime();
  }

  void recordTransferEnd(int cacheCount) {
    isTransferring = false;
    transferNanos = (services.getNanoTime() - transferStartNanos) / cacheCount;
  }

  /** An old measurement expires, or one slow transfer would prevent all later ones. */
  private long estimateTransferNanos(long defaultNanos) {
    boolean isRecent = services.getNanoTime() - transferStartNanos < MEASUREMENT_LIFETIME_NANOS;
    return isRecent && transferNanos > 0 ? transferNanos : defaultNanos;
  }

  /** A slice that arrived in this round runs before it moves again. */
  private List<Slice<M>> listCandidates(Thief thief) {
    boolean isFarBehind = exceedsThreshold(HIGH_THRESHOLD, thief.getSliceNanos());
    if (!isFarBehind && thief.getSliceNanos() > SLOW_FACTOR * progress.getSliceNanos()) {
      return List.of();
    }
    boolean mayLend =
        isFarBehind
            || lastLendingRound == scheduler.getRound()
            || table.getOwnedShare() < SHEDDING_OWNED_SHARE;
    return scheduler.getPendingSlices().reversed().stream()
        .filter(slice -> mayLend || !table.isHome(slice))
        .filter(slice -> slice.isOwnedIn(scheduler.getRound() - 1) && !scheduler.isBusy(slice))
        .filter(slice -> thief.getPartitionsList().contains(table.getPartition(slice)))
        .toList();
  }

  private boolean exceedsThreshold(LagThreshold threshold, long firstResultNanos) {
    long remainingNanos = scheduler.estimateRemainingNanos();
    long roundNanos = progress.getElapsedNanos() + remainingNanos;
    return remainingNanos > threshold.minSaving().toNanos() + firstResultNanos
        && remainingNanos > (long) (threshold.minRoundShare() * (double) roundNanos);
  }

  /** A grant takes a small share of the remaining time, because other thieves shorten it too. */
  private int computeSliceCount(Thief thief, long sliceNanos) {
    long grantNanos = Math.min(TARGET_GRANT_NANOS, scheduler.estimateRemainingNanos() / 8);
    long count = thief.getThreadCount() * Math.max(1, grantNanos / Math.max(1, sliceNanos));
    return (int) Math.min(count, Math.ceilDiv(scheduler.getPendingSlices().size(), 2));
  }
}
