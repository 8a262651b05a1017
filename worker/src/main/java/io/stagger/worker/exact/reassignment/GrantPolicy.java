package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.Forecast;
import io.stagger.worker.exact.map.RoundProgress;
import io.stagger.worker.exact.map.Slice;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.member.StageServices;
import java.util.List;

/**
 * Decides which slices another member should get from this one, from measured durations alone.
 * Grants are small and late, so that each corrects the errors of the estimates before it. See
 * journal/exact-round-balancing.md for the timing and size of grants, and
 * journal/exact-round-reassignment.md for the transfer of caches.
 */
public final class GrantPolicy<M> {
  /**
   * The slices to grant, which may be none.
   *
   * @param movesCaches whether their whole caches go with them, rather than the minimal ones
   * @param addedNanos the time that they add to the thief's round
   * @param savedNanos the time that they remove from this member's round
   * @param maxBusyNanos the thief's remaining time up to which the first slice should still move
   */
  record Plan<M>(
      List<Slice<M>> slices,
      boolean movesCaches,
      long addedNanos,
      long savedNanos,
      long maxBusyNanos) {
    static <M> Plan<M> createEmpty() {
      return new Plan<>(List.of(), false, 0, 0, 0);
    }
  }

  /** Handovers start early by this fraction of the thief's idle time, to overlap its own work. */
  private static final int HEAD_START_DIVISOR = 3;

  /**
   * A lag may vanish before the thief is idle, and the overhead of the move is then lost. So it
   * must exceed the thief's remaining time times the overhead's share of the stolen slice, times
   * this.
   */
  private static final double LAG_PER_OVERHEAD = 2;

  /** One grant to each thief adds up to this fraction of a round. */
  private static final int GRANT_DIVISOR = 5;

  /** Both members hold a grant's caches twice on the heap, and a payload must stay under 2 GiB. */
  private static final int MAX_GRANT_BYTES = 64 << 20;

  /** The cost of sending or receiving a whole cache, as a fraction of the cost of its map. */
  private static final int MOVE_COST_DIVISOR = 6;

  /**
   * A whole cache crosses the network only if each of its bytes saves this much. That is four times
   * the delay on a 34 MB/s link, because transfers also delay the reduce and use CPU time.
   */
  private static final int MIN_SAVED_NANOS_PER_BYTE = 120;

  private static final int UNKNOWN_BYTES = Integer.MAX_VALUE;

  private final StageServices services;
  private final SliceScheduler<M> scheduler;

  /** The size of one whole encoded cache. */
  private int cacheBytes = UNKNOWN_BYTES;

  /** The smoothed time from an offer until its grant is ready to send. */
  private long handoverNanos;

  GrantPolicy(StageServices services, SliceScheduler<M> scheduler) {
    this.services = services;
    this.scheduler = scheduler;
  }

  /** Returns whether the member of {@code forecast} needs more work soon enough for an offer. */
  boolean isOfferDue(RoundProjection projection, Forecast forecast, long offeredNanos) {
    long busyNanos = forecast.getBusyNanos(projection.nowNanos());
    long leadNanos = projection.remainingNanos() - offeredNanos - busyNanos;
    long lookaheadNanos = scheduler.getProgress().getLookaheadNanos() + handoverNanos;
    return offeredNanos < projection.getLagNanos()
        && leadNanos > 0
        && busyNanos <= lookaheadNanos + leadNanos / HEAD_START_DIVISOR;
  }

  /**
   * Plans a grant to the member of {@code forecast}. It ends before this member would, and leaves
   * this member busy until the balanced time.
   *
   * @param offeredNanos the part of this member's remaining time that other thieves may take
   */
  Plan<M> planGrant(RoundProjection projection, Forecast forecast, long offeredNanos) {
    RoundProgress progress = scheduler.getProgress();
    int threadCount = services.context().getThreadCount();
    long remainingNanos = projection.remainingNanos() - offeredNanos;
    long excessNanos = remainingNanos - projection.balancedNanos();
    List<Slice<M>> slices = scheduler.getQueue().listGrantableSlices(forecast);
    slices.removeIf(scheduler::isBusy);
    boolean movesCaches = !slices.isEmpty() && prefersMove(projection, forecast, slices.getFirst());
    long startNanos = Math.max(forecast.getBusyNanos(projection.nowNanos()), handoverNanos / 2);
    long limitNanos = projection.roundNanos() / GRANT_DIVISOR / scheduler.getQueue().getPeerCount();
    long addedNanos = 0;
    long savedNanos = 0;
    long maxBusyNanos = 0;
    int maxCount = Math.min(slices.size(), computeMaxSliceCount());
    int count = 0;
    for (; count < maxCount && addedNanos <= limitNanos; count++) {
      Slice<M> slice = slices.get(count);
      long ownNanos = progress.estimateSliceNanos(scheduler.getCacheAge(slice));
      long stolenNanos = estimateStolenNanos(forecast, slice, movesCaches);
      long mapNanos = forecast.estimateSliceNanos(0, progress.getSliceNanos());
      double overheadShare = (double) Math.max(1, stolenNanos - mapNanos) / (double) stolenNanos;
      double lagNanos = (double) (excessNanos - savedNanos - mapNanos / threadCount);
      long maxStartNanos =
          Math.min(
              remainingNanos - savedNanos - stolenNanos,
              (long) (lagNanos / (LAG_PER_OVERHEAD * overheadShare)));
      if (startNanos + addedNanos > maxStartNanos) {
        break;
      }
      maxBusyNanos = Math.max(maxBusyNanos, maxStartNanos);
      addedNanos += stolenNanos / forecast.thief().getThreadCount();
      savedNanos += ownNanos / threadCount;
    }
    return new Plan<>(slices.subList(0, count), movesCaches, addedNanos, savedNanos, maxBusyNanos);
  }

  /** Limits {@code nanos}, since one pause would otherwise prevent the offers that correct it. */
  void recordHandover(long nanos) {
    long maxNanos = handoverNanos + scheduler.getProgress().getLookaheadNanos();
    handoverNanos = (3 * handoverNanos + Math.min(nanos, maxNanos)) / 4;
  }

  void setCacheBytes(int cacheBytes) {
    this.cacheBytes = cacheBytes;
  }

  /** Assumes whole caches, because an algorithm's minimal cache need not be smaller. */
  private int computeMaxSliceCount() {
    return cacheBytes == UNKNOWN_BYTES
        ? Integer.MAX_VALUE
        : Math.max(1, MAX_GRANT_BYTES / Math.max(1, cacheBytes));
  }

  private long estimateStolenNanos(Forecast forecast, Slice<M> slice, boolean movesCache) {
    RoundProgress progress = scheduler.getProgress();
    if (progress.isAbsoluteRound() || (movesCache && scheduler.canEncodeCache(slice))) {
      long mapNanos = forecast.estimateSliceNanos(0, progress.getSliceNanos());
      return mapNanos + mapNanos / MOVE_COST_DIVISOR;
    }
    return forecast.estimateSliceNanos(forecast.getCacheAge(slice), progress.getSliceNanos());
  }

  private boolean prefersMove(RoundProjection projection, Forecast forecast, Slice<M> slice) {
    long rebuildNanos = estimateStolenNanos(forecast, slice, false);
    boolean isMoveCheaper =
        services.isOnThisHost(forecast.member())
            || cacheBytes < rebuildNanos / MIN_SAVED_NANOS_PER_BYTE;
    // A very slow member would still be sending caches when its thieves could have rebuilt them.
    boolean canSendInTime =
        projection.getLagNanos() / MOVE_COST_DIVISOR < projection.balancedNanos() + rebuildNanos;
    return scheduler.canEncodeCache(slice)
        && switch (services.options().cacheTransfer()) {
          case AUTO -> isMoveCheaper && canSendInTime;
          case MOVE -> true;
          case REBUILD -> false;
        };
  }
}
