package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds models with their search index, and decides when centroids are grouped. */
final class ModelFactory {
  /**
   * Centroids are regrouped after the first update if their drift exceeds this share of the
   * distance between neighbouring columns. The bounds that regrouping discards are then nearly
   * useless anyway. A warm start stays below it.
   */
  private static final double REGROUPING_DRIFT_SHARE = 0.3;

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
        updateCount == 1
            && usesPruning(updateCount)
            && (!previous.prunes()
                || shift > REGROUPING_DRIFT_SHARE * computeSpacing(previous.index()));
    CentroidGroups groups =
        regroups ? CentroidBisection.groupCentroids(centroids) : previous.index().groups;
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
    context.history.add(centroids);
    return new Lloyd(
        createIndex(centroids, groups),
        initial,
        updateCount,
        isLastRound,
        usesPruning(updateCount),
        centroidShift);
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
