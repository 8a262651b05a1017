package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.Panel;
import java.util.Arrays;

/** Orders rows so that groups prune well. A group's gap is that of its worst point. */
final class RowOrder {
  /** Up to this many dimensions, a panel can cover a small part of the space. */
  static final int MAX_TILED_DIMENSION_COUNT = 6;

  private static final int BAND_COUNT = 4;
  private static final int SAMPLE_SIZE = 256;

  private RowOrder() {}

  /**
   * Cuts columns into bands by the {@code scores} of their own centroids, and returns the new index
   * of each. A band keeps the input order, in which neighbours are often related.
   */
  static int[] sortByScore(float[] scores) {
    float[] sample = new float[SAMPLE_SIZE];
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      sample[index] = scores[index * scores.length / SAMPLE_SIZE];
    }
    Arrays.sort(sample);
    int[] bands = new int[scores.length];
    int[] nextIndexes = new int[BAND_COUNT + 1];
    for (int index = 0; index < scores.length; index++) {
      for (int band = 1; band < BAND_COUNT; band++) {
        float limit = sample[band * SAMPLE_SIZE / BAND_COUNT];
        bands[index] += Float.floatToRawIntBits(limit - scores[index]) >>> 31;
      }
      nextIndexes[bands[index] + 1]++;
    }
    for (int band = 1; band < BAND_COUNT; band++) {
      nextIndexes[band] += nextIndexes[band - 1];
    }
    for (int index = 0; index < bands.length; index++) {
      bands[index] = nextIndexes[bands[index]]++;
    }
    return bands;
  }

  /** Is {@link #sortByScore}, with bands of whole groups that {@code bisection} orders. */
  static int[] sortByScoreAndLabel(float[] scores, int groupRowCount, CentroidBisection bisection) {
    long[] keys = new long[scores.length];
    Arrays.setAll(keys, column -> createKey(scores[column], column));
    Arrays.sort(keys);
    int bandLength = Math.ceilDiv(keys.length, BAND_COUNT * groupRowCount) * groupRowCount;
    for (int first = 0; first < keys.length; first += bandLength) {
      bisection.sortRange(keys, first, Math.min(keys.length, first + bandLength));
    }
    int[] newIndexes = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      newIndexes[(int) keys[index]] = index;
    }
    return newIndexes;
  }

  /**
   * Changes {@code newIndexes} so that the columns of each group ascend by their {@code norms}. A
   * panel's bounds loosen in proportion to its largest norm.
   */
  static void sortGroupsByNorm(int[] newIndexes, float[] norms, int groupRowCount) {
    long[] keys = new long[newIndexes.length];
    for (int column = 0; column < keys.length; column++) {
      keys[newIndexes[column]] = createKey(norms[column], column);
    }
    for (int first = 0; first < keys.length; first += groupRowCount) {
      Arrays.sort(keys, first, Math.min(keys.length, first + groupRowCount));
    }
    for (int index = 0; index < keys.length; index++) {
      newIndexes[(int) keys[index]] = index;
    }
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

  /** Returns a key that sorts by {@code value}, and has {@code row} in its low half. */
  static long createKey(float value, int row) {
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
