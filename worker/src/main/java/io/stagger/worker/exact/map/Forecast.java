package io.stagger.worker.exact.map;

import io.stagger.worker.exact.proto.Thief;

/**
 * When a member that could compute some of this member's slices runs out of work in a round.
 *
 * @param idleNanos that time, on this member's clock
 */
public record Forecast(int member, int round, long idleNanos, Thief thief) {
  public static Forecast fromMessage(int member, int round, Thief thief, long nowNanos) {
    return new Forecast(member, round, nowNanos + thief.getRemainingNanos(), thief);
  }

  /** Returns the time from {@code nowNanos} until the member is idle. */
  public long getBusyNanos(long nowNanos) {
    return Math.max(0, idleNanos - nowNanos);
  }

  public int getCacheAge(Slice<?> slice) {
    return thief.getCacheAgesOrDefault(slice.getId(), SliceMapper.NO_CACHE_AGE);
  }

  /** Returns the member's time for a slice. Its speed is {@code defaultNanos} until measured. */
  public long estimateSliceNanos(int cacheAge, long defaultNanos) {
    long cachedNanos = thief.getSliceNanos() > 0 ? thief.getSliceNanos() : defaultNanos;
    return Math.max(
        1, RoundProgress.estimateSliceNanos(cachedNanos, thief.getRebuildNanos(), cacheAge));
  }

  public Forecast addWork(long nowNanos, long workNanos) {
    return new Forecast(member, round, Math.max(nowNanos, idleNanos) + workNanos, thief);
  }
}
