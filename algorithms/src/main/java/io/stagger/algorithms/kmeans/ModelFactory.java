package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import io.stagger.algorithms.kmeans.centroids.CentroidBisection;
import io.stagger.algorithms.kmeans.centroids.CentroidGroups;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.search.PanelBounds;
import java.util.Arrays;

/** Builds models with their search index, and decides when centroids are grouped. */
final class ModelFactory {
  /** Seeds are single points. The drift of this update is the first that predicts later ones. */
  private static final int GROUPING_UPDATE_COUNT = 2;

  /**
   * That drift is large above this share of the distance between neighbouring columns. Existing
   * bounds are then nearly useless, and later ones will confirm few rows without reading them. A
   * warm start stays below it, and so do well-separated clusters.
   */
  private static final double LARGE_DRIFT_SHARE = 0.1;

  private final JobContext context;

  ModelFactory(JobContext context) {
    this.context = context;
  }

  Seeding createSeeding(Centroids seeds, double inertia) {
    return new Seeding(createIndex(seeds, CentroidGroups.groupInIndexOrder(seeds)), inertia);
  }

  Lloyd createFirstRound(Centroids seeds) {
    Centroids initial = seeds.applyMetric(context.settings.metric());
    CentroidGroups groups =
        usesPruning(0)
            ? CentroidBisection.groupCentroids(initial, initial, context.scale)
            : CentroidGroups.groupInIndexOrder(initial);
    return createRound(initial, groups, seeds, 0, context.settings.maxRounds() == 0, 0);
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
    CentroidGroups groups =
        updateCount == GROUPING_UPDATE_COUNT && usesPruning(updateCount)
            ? chooseGroups(previous, centroids, shift)
            : previous.index().groups;
    return createRound(
        centroids, groups, previous.initialCentroids(), updateCount, isLastRound, shift);
  }

  /** The index order selects {@link PanelBounds}. */
  private CentroidGroups chooseGroups(Lloyd previous, Centroids centroids, double shift) {
    boolean hasLargeDrift = shift > LARGE_DRIFT_SHARE * computeSpacing(previous.index());
    if (hasLargeDrift
        && PanelBounds.supportsShape(centroids.getCount(), centroids.getDimensionCount())) {
      return CentroidGroups.groupInIndexOrder(centroids);
    }
    return hasLargeDrift || !previous.prunes()
        ? CentroidBisection.groupCentroids(centroids, previous.index().centroids, context.scale)
        : previous.index().groups;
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
