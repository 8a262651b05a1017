package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.PanelEncoder;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * What searches share on a worker. They may have up to {@code centroidCount} centroids, and must
 * all have that many if one of them prunes. Thread-safe.
 */
public final class SearchContext {
  /** The recovery of a slice maps the previous model, between maps of the current one. */
  public static final int MAX_INDEX_COUNT = 2;

  private static final int ORIGIN_GROUP_COUNT = 15;
  private static final int ORIGIN_GROUP_SIZE = 16;

  private final int centroidCount;
  final DistanceEstimator estimator;
  final Multiplier fastestMultiplier;
  final Multiplier floatMultiplier;
  final CacheBudget budget;

  /** The unscaled point that coordinates are relative to. Constant once an index exists. */
  final float[] origin;

  private final Deque<CentroidIndex> newestIndexes = new ArrayDeque<>();
  private final Deque<SearchScratch> idleScratch = new ArrayDeque<>();

  public SearchContext(
      int centroidCount,
      DistanceEstimator estimator,
      Multiplier fastestMultiplier,
      CacheBudget budget) {
    this.centroidCount = centroidCount;
    this.estimator = estimator;
    this.fastestMultiplier = fastestMultiplier;
    this.budget = budget;
    origin = new float[estimator.dimensionCount()];
    floatMultiplier =
        fastestMultiplier.isCoarse() ? Multiplier.createFloat(origin.length) : fastestMultiplier;
  }

  /** The first call chooses the origin among {@code rows}. */
  synchronized CentroidIndex getIndex(Centroids centroids, PointRows rows) {
    for (CentroidIndex index : newestIndexes) {
      if (index.centroids.equals(centroids)) {
        return index;
      }
    }
    if (newestIndexes.isEmpty()) {
      chooseOrigin(rows);
    } else if (newestIndexes.size() == MAX_INDEX_COUNT) {
      newestIndexes.removeLast();
    }
    newestIndexes.addFirst(
        new CentroidIndex(centroids, newestIndexes.peekFirst(), origin, estimator));
    return newestIndexes.getFirst();
  }

  /** Requires an earlier call of {@link #getIndex}. */
  synchronized SearchScratch acquireScratch() {
    if (!idleScratch.isEmpty()) {
      return idleScratch.pop();
    }
    float[] scaledOrigin = new float[origin.length];
    for (int dimension = 0; dimension < origin.length; dimension++) {
      scaledOrigin[dimension] = origin[dimension] * estimator.scale();
    }
    return new SearchScratch(
        new ScoreBatch(centroidCount, origin.length),
        new PanelEncoder(estimator.scale(), scaledOrigin),
        new NearestCentroids(estimator),
        new float[origin.length]);
  }

  synchronized void releaseScratch(SearchScratch scratch) {
    idleScratch.push(scratch);
  }

  /** Takes the median of several sample means, which a few outliers cannot move. */
  private void chooseOrigin(PointRows rows) {
    int sampleSize = ORIGIN_GROUP_COUNT * ORIGIN_GROUP_SIZE;
    double[][] sums = new double[origin.length][ORIGIN_GROUP_COUNT];
    float[] point = new float[origin.length];
    for (int index = 0; index < sampleSize; index++) {
      rows.copyRow((int) ((long) index * rows.getRowCount() / sampleSize), point, 0);
      for (int dimension = 0; dimension < origin.length; dimension++) {
        sums[dimension][index % ORIGIN_GROUP_COUNT] += point[dimension];
      }
    }
    for (int dimension = 0; dimension < origin.length; dimension++) {
      Arrays.sort(sums[dimension]);
      origin[dimension] = (float) (sums[dimension][ORIGIN_GROUP_COUNT / 2] / ORIGIN_GROUP_SIZE);
    }
  }
}
