package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import java.util.Arrays;

/** Builds models with their search index, and decides when centroids are grouped. */
final class ModelFactory {
  /** Seeds are single points. The drift of this update is the first that predicts later ones. */
  private static final int GROUPING_UPDATE_COUNT = 2;

  /**
   * Given centroids are regrouped if that drift exceeds this share of the distance between
   * neighbouring columns. The bounds that regrouping discards are then nearly useless anyway. A
   * warm start stays below it.
   */
  private static final double REGROUPING_DRIFT_SHARE = 0.1;

  private final JobContext context;

  ModelFactory(JobContext context) {
    this.context = context;
  }

  Seeding createSeeding(Centroids seeds, double inertia) {
    return new Seeding(createIndex(seeds, CentroidGroups.groupInIndexOrder(seeds)), inertia);
  }

  Lloyd createFirstRound(Centroids initial) {
    CentroidGroups groups =
        usesPruning(0)
            ? CentroidBisection.groupCentroids(initial, initial, context.scale)
            : CentroidGroups.groupInIndexOrder(initial);
    return createRound(initial, groups, initial, 0, context.settings.maxRounds() == 0, 0);
  }

  Lloyd createNextRound(Lloyd previous, Centroids centroids) {
    int updateCount = previous.updateCount() + 1;
    boolean isLastRound =
        updateCount >= context.settings.maxRounds()
            || Arrays.equals(centroids.getValues(), previous.index().centroids.getValues());
    double shift =
        Math.sqrt(
            Arrays.stream(centroids.getSquaredDrifts(previous.index().centroids))
                .average()
                .orElseThrow());
    boolean regroups =
        updateCount == GROUPING_UPDATE_COUNT
            && usesPruning(updateCount)
            && (!previous.prunes()
                || shift > REGROUPING_DRIFT_SHARE * computeSpacing(previous.index()));
    CentroidGroups groups =
        regroups
            ? CentroidBisection.groupCentroids(centroids, previous.index().centroids, context.scale)
            : previous.index().groups;
    return createRound(
        centroids, groups, previous.initialCentroids(), updateCount, isLastRound, shift);
  }

  Lloyd createRound(
      Centroids centroids,
      CentroidGroups groups,
      Centroids initial,
      int updateCount,
      boolean isLastRound,
      double centroidShift) {
    return new Lloyd(
        createIndex(centroids, groups),
        context.history.addVersion(centroids, groups),
        initial,
        updateCount,
        isLastRound,
        usesPruning(updateCount),
        centroidShift);
  }

  private boolean usesPruning(int updateCount) {
    return context.settings.pruning()
        && (updateCount >= GROUPING_UPDATE_COUNT || context.settings.initialCentroids() != null);
  }

  private CentroidIndex createIndex(Centroids centroids, CentroidGroups groups) {
    return new CentroidIndex(centroids, groups, context.scale, context.kernel);
  }

  /** Returns the root mean square distance between neighbouring columns. */
  private static double computeSpacing(CentroidIndex index) {
    double sum = 0;
    for (int column = 1; column < index.centroids.getCount(); column++) {
      float[] row = index.centroids.copyRow(index.groups.getCentroid(column));
      sum += index.centroids.computeSquaredDistance(index.groups.getCentroid(column - 1), row);
    }
    return Math.sqrt(sum / index.centroids.getCount());
  }
}
