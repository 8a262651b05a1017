package io.stagger.worker.exact.map;

import io.stagger.worker.exact.member.StageServices;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;

/** Estimates this member's speed in the current round from the durations of its tasks. */
public final class RoundProgress {
  /** Long enough to average over the period of a CPU quota. */
  private static final long MIN_WINDOW_NANOS = Duration.ofMillis(25).toNanos();

  private static final int WINDOWS_PER_ROUND = 8;
  private static final long MIN_LOOKAHEAD_NANOS = Duration.ofMillis(3).toNanos();
  private static final int LOOKAHEADS_PER_ROUND = 32;
  private static final int MARGIN_SLICE_COUNT = 2;

  /** A longer task counts as this multiple of the estimate, since a pause does not repeat. */
  private static final int MAX_SAMPLE_RATIO = 2;

  /** A CPU quota repeats pauses of up to this duration, so they count in full. */
  private static final long MAX_QUOTA_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private final StageServices services;
  private long roundStartNanos;
  private boolean isAbsoluteRound;

  /** The durations and the count of this round's tasks, with exponentially decaying weights. */
  private double windowNanos;

  private double windowTaskCount;
  private long sliceNanos;
  private long rebuildNanos;
  private long modelUpdateNanos;
  private long peerSliceNanos;

  /** The cache age of each task of this round that is submitted and has not ended. */
  private final IntList submittedCacheAges = new IntArrayList();

  /** When a task last ended, or was submitted while there was no other. */
  private long lastTaskEventNanos;

  RoundProgress(StageServices services) {
    this.services = services;
  }

  /**
   * Returns the time for a slice whose cache has missed {@code cacheAge} rounds. Each is assumed to
   * add half a map, up to the cost of having no cache.
   */
  public static long estimateSliceNanos(long sliceNanos, long rebuildNanos, int cacheAge) {
    long staleNanos = (long) ((1 + cacheAge / 2.0) * (double) Math.max(1, sliceNanos));
    return Math.max(sliceNanos, Math.min(rebuildNanos, staleNanos));
  }

  /** Starts a round. In one of absolute sums, no slice has the cache of an earlier iteration. */
  void startRound(boolean isAbsoluteRound) {
    this.isAbsoluteRound = isAbsoluteRound;
    windowNanos = 0;
    windowTaskCount = 0;
    roundStartNanos = services.getNanoTime();
    submittedCacheAges.clear();
    peerSliceNanos = Long.MAX_VALUE;
  }

  void recordTaskSubmission(int cacheAge) {
    if (submittedCacheAges.isEmpty()) {
      lastTaskEventNanos = services.getNanoTime();
    }
    submittedCacheAges.add(cacheAge);
  }

  void recordTaskEnd(int cacheAge, long durationNanos) {
    submittedCacheAges.rem(cacheAge);
    lastTaskEventNanos = services.getNanoTime();
    if (cacheAge == SliceMapper.NO_CACHE_AGE) {
      rebuildNanos = (rebuildNanos + durationNanos) / 2;
    } else if (cacheAge == 0) {
      boolean wasMeasured = isMeasured();
      long lengthNanos = Math.max(MIN_WINDOW_NANOS, getElapsedNanos() / WINDOWS_PER_ROUND);
      long sampleNanos =
          wasMeasured
              ? Math.min(durationNanos, MAX_SAMPLE_RATIO * sliceNanos + MAX_QUOTA_PAUSE_NANOS)
              : durationNanos;
      double decay =
          Math.exp(
              (double) -sampleNanos / (double) lengthNanos / services.context().getThreadCount());
      windowNanos = decay * windowNanos + (double) sampleNanos;
      windowTaskCount = decay * windowTaskCount + 1;
      sliceNanos = (long) (windowNanos / windowTaskCount);
      if (isAbsoluteRound) {
        // The minimum excludes JIT compilation and slow periods, which would prevent all rebuilds.
        rebuildNanos = wasMeasured ? Math.min(rebuildNanos, sliceNanos) : sliceNanos;
      }
    }
  }

  public boolean isAbsoluteRound() {
    return isAbsoluteRound;
  }

  /** Records the mean duration of a slice among the members that share slices with this one. */
  public void recordPeerSliceNanos(long durationNanos) {
    peerSliceNanos = durationNanos;
  }

  public void recordModelUpdate(long durationNanos) {
    modelUpdateNanos = durationNanos;
  }

  /**
   * Returns how much sooner than the others this member should end its slices. A slow member is
   * also slow to encode and send its sums, which costs about as much as a model update. Its last
   * slices are long and cannot be granted once started, so their excess counts too.
   */
  long getMarginNanos() {
    boolean isHealthy = services.router().isHealthy(services.context().getMemberIndex());
    long excessNanos = sliceNanos > peerSliceNanos ? sliceNanos - peerSliceNanos : 0;
    return Math.max(isHealthy ? 0 : modelUpdateNanos, MARGIN_SLICE_COUNT * excessNanos);
  }

  /** Returns whether {@link #getSliceNanos} comes from this round. */
  public boolean isMeasured() {
    return windowTaskCount > 0;
  }

  /** Returns the recent duration of one slice with a current cache, on one thread. */
  public long getSliceNanos() {
    return sliceNanos;
  }

  /** Returns the recent duration of one slice without a cache, on one thread. */
  public long getRebuildNanos() {
    return rebuildNanos;
  }

  public long estimateSliceNanos(int cacheAge) {
    return estimateSliceNanos(sliceNanos, rebuildNanos, cacheAge);
  }

  public long getElapsedNanos() {
    return services.getNanoTime() - roundStartNanos;
  }

  /** Returns how long before it runs out of work a member counts as idle, to hide a round trip. */
  public long getLookaheadNanos() {
    return MIN_LOOKAHEAD_NANOS + getElapsedNanos() / LOOKAHEADS_PER_ROUND;
  }

  /** Returns the time for the running tasks and for {@code workNanos} of one thread. */
  long estimateRemainingNanos(long workNanos) {
    long submittedNanos = 0;
    for (int index = 0; index < submittedCacheAges.size(); index++) {
      submittedNanos += estimateSliceNanos(submittedCacheAges.getInt(index));
    }
    int threadCount = services.context().getThreadCount();
    long passedNanos = services.getNanoTime() - lastTaskEventNanos;
    return Math.max(0, submittedNanos / threadCount - passedNanos) + workNanos / threadCount;
  }
}
