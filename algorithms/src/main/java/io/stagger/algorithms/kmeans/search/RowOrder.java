package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import java.util.Arrays;

/**
 * Orders rows so that panels prune well. A panel's gap is that of its worst point, so points whose
 * own centroids have similar scores belong together.
 */
final class RowOrder {
  private RowOrder() {}

  /** Writes the rows to {@code order}, and fills the rest of it with the last. */
  static void sortRows(
      PointRows rows, int[] labels, Centroids centroids, SearchContext context, int[] order) {
    float[] point = new float[context.origin.length];
    long[] keys = new long[labels.length];
    for (int row = 0; row < keys.length; row++) {
      rows.copyRow(row, point, 0);
      float score =
          context.estimator.estimateDistance(point, 0, centroids.getValues(), labels[row])
              - context.estimator.estimateDistance(point, 0, context.origin, 0);
      int bits = Float.floatToRawIntBits(score);
      keys[row] = ((long) (bits ^ (bits >> 31 >>> 1)) << Integer.SIZE) | row;
    }
    Arrays.sort(keys);

    for (int index = 0; index < order.length; index++) {
      order[index] = (int) keys[Math.min(index, keys.length - 1)];
    }
  }
}
