package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import java.util.Arrays;

/** Orders centroids by repeated bisection, so that those with near ranks are near each other. */
final class SpatialOrder {
  private final float[] values;
  private final DistanceEstimator estimator;

  /** The low half of a key is a centroid. */
  private final long[] keys;

  private SpatialOrder(Centroids centroids, DistanceEstimator estimator) {
    values = centroids.getValues();
    this.estimator = estimator;
    keys = new long[centroids.getCount()];
    Arrays.setAll(keys, centroid -> centroid);
  }

  /** Returns the rank of each centroid. */
  static int[] computeRanks(Centroids centroids, DistanceEstimator estimator) {
    SpatialOrder order = new SpatialOrder(centroids, estimator);
    int[] ranks = new int[centroids.getCount()];
    order.bisectRange(0, ranks.length);
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[(int) order.keys[rank]] = rank;
    }
    return ranks;
  }

  /** Sorts along the line through two distant centroids, and then sorts each half. */
  private void bisectRange(int fromIndex, int toIndex) {
    if (toIndex - fromIndex <= 2) {
      return;
    }
    int start = findFarthest((int) keys[fromIndex], fromIndex, toIndex);
    int end = findFarthest(start, fromIndex, toIndex);
    for (int index = fromIndex; index < toIndex; index++) {
      int centroid = (int) keys[index];
      keys[index] =
          RowOrder.createKey(
              estimateDistance(centroid, end) - estimateDistance(centroid, start), centroid);
    }
    Arrays.sort(keys, fromIndex, toIndex);
    int middleIndex = (fromIndex + toIndex) / 2;
    bisectRange(fromIndex, middleIndex);
    bisectRange(middleIndex, toIndex);
  }

  private int findFarthest(int centroid, int fromIndex, int toIndex) {
    long maxKey = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      int other = (int) keys[index];
      maxKey = Math.max(maxKey, RowOrder.createKey(estimateDistance(centroid, other), other));
    }
    return (int) maxKey;
  }

  private float estimateDistance(int left, int right) {
    return estimator.estimateDistance(values, left, values, right);
  }
}
