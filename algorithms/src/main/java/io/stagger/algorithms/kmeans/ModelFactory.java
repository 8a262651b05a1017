package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds models with their search index, and decides when centroids are grouped. */
final class ModelFactory {
  /**
   * Centroids are regrouped after the first update if their squared drift exceeds this share of the
   * squared distance between neighbouring columns. The bounds that regrouping discards are then
   * nearly useless anyway. A warm start stays below it.
   */
  private static final double REGROUPING_DRIFT_SHARE = 0.1;

  private final JobContext context;

  ModelFactory(JobContext context) {
    this.context = context;
  }

  Seeding createSeeding(Centroids seeds, double inertia) {
    return new Seeding(createIndex(seeds, groupInIndexOrder(seeds)), inertia);
  }

  Lloyd createFirstRound(Centroids initial) {
    CentroidGroups groups =
        usesPruning(0) ? CentroidBisection.groupCentroids(initial) : groupInIndexOrder(initial);
    return createRound(initial, groups, initial, 0, context.settings.maxRounds() == 0);
  }

  Lloyd createNextRound(Lloyd previous, Centroids centroids) {
    int updateCount = previous.updateCount() + 1;
    boolean isLastRound =
        updateCount >= context.settings.maxRounds()
            || Arrays.equals(centroids.getValues(), previous.index().centroids.getValues());
    boolean regroups =
        updateCount == 1
            && usesPruning(updateCount)
            && (!previous.prunes() || hasLargeDrift(previous.index(), centroids));
    CentroidGroups groups =
        regroups ? CentroidBisection.groupCentroids(centroids) : previous.index().groups;
    return createRound(centroids, groups, previous.initialCentroids(), updateCount, isLastRound);
  }

  Lloyd createRound(
      Centroids centroids,
      CentroidGroups groups,
      Centroids initial,
      int updateCount,
      boolean isLastRound) {
    context.history.add(centroids);
    return new Lloyd(
        createIndex(centroids, groups),
        initial,
        updateCount,
        isLastRound,
        usesPruning(updateCount));
  }

  /** Seeds are single points, which the first update moves too far for any bound to survive. */
  private boolean usesPruning(int updateCount) {
    return context.settings.pruning()
        && (updateCount > 0 || context.settings.initialCentroids() != null);
  }

  private CentroidIndex createIndex(Centroids centroids, CentroidGroups groups) {
    return new CentroidIndex(centroids, groups, context.scale, context.kernel);
  }

  private static CentroidGroups groupInIndexOrder(Centroids centroids) {
    return new CentroidGroups(
        IntStream.range(0, centroids.getCount()).toArray(), centroids.getDimensionCount());
  }

  private static boolean hasLargeDrift(CentroidIndex previous, Centroids centroids) {
    double squaredDrift = 0;
    double squaredSpacing = 0;
    for (int column = 1; column < centroids.getCount(); column++) {
      int centroid = previous.groups.getCentroid(column);
      float[] row = previous.centroids.copyRow(centroid);
      squaredDrift += centroids.computeSquaredDistance(centroid, row);
      squaredSpacing +=
          previous.centroids.computeSquaredDistance(previous.groups.getCentroid(column - 1), row);
    }
    return squaredDrift > REGROUPING_DRIFT_SHARE * squaredSpacing;
  }
}
