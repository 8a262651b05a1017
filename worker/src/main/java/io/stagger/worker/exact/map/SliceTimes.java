package io.stagger.worker.exact.map;

/** The recent durations of this worker's maps. */
final class SliceTimes {
  /** A shorter window follows a change of speed sooner, but also the differences among slices. */
  private static final int WINDOW_SLICE_COUNT = 16;

  /** A needless move of a whole cache costs less than a late reaction. */
  private static final int WINDOW_SLICE_COUNT_WITH_WHOLE_CACHE = 4;

  /** A high guess would prevent the moves that correct it. */
  private static final double INITIAL_RESTORE_COST = 1.5;

  /** If not, the first map after a move counts as a rebuild. */
  private final boolean transfersWholeCache;

  private double mapNanos;
  private double rebuildNanos;
  private int mapCount;
  private boolean hasRestored;

  /** In units of a map, so that the estimate follows a change of speed as soon as the maps do. */
  private double publishCost;

  /** In units of a map, which gets cheaper from round to round. 0 until it is measured. */
  private double restoreCost;

  SliceTimes(boolean transfersWholeCache) {
    this.transfersWholeCache = transfersWholeCache;
  }

  /** Rounds differ, so the previous one counts as a single sample. */
  void startRound() {
    mapCount = Math.min(mapCount, 1);
  }

  void recordMap(long nanos) {
    int windowCount =
        transfersWholeCache ? WINDOW_SLICE_COUNT_WITH_WHOLE_CACHE : WINDOW_SLICE_COUNT;
    mapNanos += ((double) nanos - mapNanos) / Math.min(++mapCount, windowCount);
  }

  /** Records a map without a usable cache. A single stall at most doubles the sample. */
  void recordRebuild(long nanos) {
    rebuildNanos =
        rebuildNanos == 0
            ? (double) nanos
            : rebuildNanos + Math.min((double) nanos - rebuildNanos, rebuildNanos) / 4;
  }

  /** Records the first map after a move. A single stall at most doubles the sample. */
  void recordRestore(long nanos) {
    hasRestored = true;
    if (!transfersWholeCache) {
      recordRebuild(nanos);
    } else if (mapNanos > 0) {
      double cost = (double) nanos / mapNanos;
      restoreCost =
          restoreCost == 0 ? cost : restoreCost + Math.min(cost - restoreCost, restoreCost) / 4;
    }
  }

  void recordPublish(long nanos) {
    if (mapNanos > 0) {
      publishCost += ((double) nanos / mapNanos - publishCost) / 4;
    }
  }

  double getPublishNanos() {
    return publishCost * mapNanos;
  }

  boolean isRestoreCostGuessed() {
    return transfersWholeCache ? restoreCost == 0 : !hasRestored;
  }

  double getMapNanos() {
    return mapNanos;
  }

  double estimateNanos(MapKind kind) {
    return switch (kind) {
      case MAP -> mapNanos;
      case RESTORE ->
          !transfersWholeCache
              ? estimateNanos(MapKind.REBUILD)
              : mapNanos * Math.max(1, restoreCost == 0 ? INITIAL_RESTORE_COST : restoreCost);
      case REBUILD -> Math.max(mapNanos, rebuildNanos);
    };
  }
}
