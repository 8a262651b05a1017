package io.stagger.worker.exact.map;

/** The recent durations of this worker's maps. */
final class SliceTimes {
  /** A shorter window follows a change of speed sooner, but also the differences among slices. */
  private static final int WINDOW_SLICE_COUNT = 16;

  private double mapNanos;
  private double rebuildNanos;
  private int mapCount;

  /** In units of a map, so that the estimate follows a change of speed as soon as the maps do. */
  private double publishCost;

  /** Rounds differ, so the previous one counts as a single sample. */
  void startRound() {
    mapCount = Math.min(mapCount, 1);
  }

  void recordMap(long nanos) {
    mapNanos += ((double) nanos - mapNanos) / Math.min(++mapCount, WINDOW_SLICE_COUNT);
  }

  /** Records a map without a usable cache. A single stall at most doubles the sample. */
  void recordRebuild(long nanos) {
    rebuildNanos =
        rebuildNanos == 0
            ? (double) nanos
            : rebuildNanos + Math.min((double) nanos - rebuildNanos, rebuildNanos) / 4;
  }

  void recordPublish(long nanos) {
    if (mapNanos > 0) {
      publishCost += ((double) nanos / mapNanos - publishCost) / 4;
    }
  }

  double getPublishNanos() {
    return publishCost * mapNanos;
  }

  double getMapNanos() {
    return mapNanos;
  }

  double getRebuildNanos() {
    return Math.max(mapNanos, rebuildNanos);
  }
}
