package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.Panel;
import java.util.Arrays;

/** Orders rows so that panels prune well. A panel's gap is that of its worst point. */
final class RowOrder {
  /** Up to this many dimensions, a panel can cover a small part of the space. */
  static final int MAX_TILED_DIMENSION_COUNT = 6;

  private static final int BAND_COUNT = 4;

  private RowOrder() {}

  /**
   * Cuts the rows into bands by the score of their own centroid. A band keeps the input order, in
   * which neighbours are often related.
   */
  static void sortByScore(
      PointRows rows, int[] labels, Centroids centroids, SearchContext context, int[] order) {
    float[] point = new float[rows.getDimensionCount()];
    long[] keys = new long[labels.length];
    for (int row = 0; row < keys.length; row++) {
      rows.copyRow(row, point, 0);
      float distance =
          context.estimator.estimateDistance(point, 0, centroids.getValues(), labels[row]);
      keys[row] =
          createKey(
              distance - context.estimator.estimateDistance(point, 0, context.origin, 0), row);
    }
    Arrays.sort(keys);
    int[] bands = new int[keys.length];
    int[] nextIndexes = new int[BAND_COUNT];
    for (int rank = keys.length - 1; rank >= 0; rank--) {
      int band = rank * BAND_COUNT / keys.length;
      bands[(int) keys[rank]] = band;
      nextIndexes[band] = rank;
    }
    for (int row = 0; row < keys.length; row++) {
      keys[nextIndexes[bands[row]]++] = row;
    }
    copyRows(keys, order);
  }

  /** Cuts the rows into slabs along the first dimension, each slab along the second, and so on. */
  static void sortByPosition(PointRows rows, int[] order) {
    float[] point = new float[rows.getDimensionCount()];
    long[] keys = new long[rows.getRowCount()];
    Arrays.setAll(keys, row -> row);
    int slabLength = order.length;
    for (int dimension = 0; dimension < point.length; dimension++) {
      for (int index = 0; index < keys.length; index++) {
        rows.copyRow((int) keys[index], point, 0);
        keys[index] = createKey(point[dimension], (int) keys[index]);
      }
      for (int first = 0; first < keys.length; first += slabLength) {
        Arrays.sort(keys, first, Math.min(keys.length, first + slabLength));
      }
      double exponent = 1 - 1.0 / (point.length - dimension);
      slabLength =
          Panel.WIDTH * (int) Math.round(Math.pow((double) slabLength / Panel.WIDTH, exponent));
    }
    copyRows(keys, order);
  }

  private static long createKey(float value, int row) {
    int bits = Float.floatToRawIntBits(value);
    return ((long) (bits ^ (bits >> 31 >>> 1)) << Integer.SIZE) | row;
  }

  /** Fills the rest of {@code order} with the last row. */
  private static void copyRows(long[] keys, int[] order) {
    for (int index = 0; index < order.length; index++) {
      order[index] = (int) keys[Math.min(index, keys.length - 1)];
    }
  }
}
