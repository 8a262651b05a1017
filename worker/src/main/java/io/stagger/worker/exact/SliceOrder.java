package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.Thief;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Orders this member's slices so that those which a faster member could steal run last. */
final class SliceOrder {
  /** Few ranks, so that similar thieves tie and each of them finds slices left. */
  private static final int RANK_COUNT = 4;

  private record Forecast(int round, long finishNanos, long sliceNanos) {}

  private final StageServices services;
  private final RoundProgress progress;
  private final Map<Integer, Forecast> forecastsByPartition = new HashMap<>();

  SliceOrder(StageServices services, RoundProgress progress) {
    this.services = services;
    this.progress = progress;
  }

  void recordForecast(int round, Thief thief) {
    long finishNanos = services.getNanoTime() + thief.getRemainingNanos();
    Forecast forecast = new Forecast(round, finishNanos, thief.getSliceNanos());
    thief.getPartitionsList().forEach(partition -> forecastsByPartition.put(partition, forecast));
  }

  /** Within a rank, borrowed slices run last and partitions are interleaved. */
  <M> Comparator<Slice<M>> createComparator(SliceTable<M> table, int round, int pendingCount) {
    long nowNanos = services.getNanoTime();
    long remainingNanos = Math.max(1, progress.estimateNanos(pendingCount));
    long sliceNanos = Math.max(1, progress.getSliceNanos());
    Map<Integer, Integer> ranks = new HashMap<>();
    forecastsByPartition.values().removeIf(forecast -> forecast.round() < round);
    forecastsByPartition.forEach((partition, forecast) -> {
      long relativeTime =
          Math.min(
              RANK_COUNT * (forecast.finishNanos() - nowNanos) / remainingNanos,
              RANK_COUNT * forecast.sliceNanos() / sliceNanos);
      ranks.put(partition, RANK_COUNT - 1 - Math.clamp(relativeTime, 0, RANK_COUNT - 1));
    });
    return Comparator.comparingInt(
            (Slice<M> slice) -> ranks.getOrDefault(table.getPartition(slice), 0))
        .thenComparing(slice -> !table.isHome(slice))
        .thenComparingInt(slice -> slice.getId() % services.layout().slicesPerPartition());
  }
}
