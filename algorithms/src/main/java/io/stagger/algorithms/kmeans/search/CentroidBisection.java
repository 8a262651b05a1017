package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.VectorDistance;
import java.util.Arrays;

/**
 * Orders columns so that those of a group have similar centroids, and so the same near misses. It
 * halves them recursively along the principal axis of their centroids. Any order is correct, so
 * rounding errors and overflow do no harm.
 */
final class CentroidBisection {
  private static final int SAMPLE_SIZE = 128;
  private static final int POWER_ITERATION_COUNT = 6;

  private final float[] values;
  private final int dimensionCount;
  private final float scale;
  private final int[] columnLabels;
  private final int groupRowCount;
  private final float[][] sample;

  CentroidBisection(Centroids centroids, float scale, int[] columnLabels, int groupRowCount) {
    values = centroids.getValues();
    dimensionCount = centroids.getDimensionCount();
    this.scale = scale;
    this.columnLabels = columnLabels;
    this.groupRowCount = groupRowCount;
    sample = new float[SAMPLE_SIZE][dimensionCount];
  }

  /** Sorts a range of {@link RowOrder#createKey keys} of columns. It starts at a group. */
  void sortRange(long[] keys, int fromIndex, int toIndex) {
    int groupCount = Math.ceilDiv(toIndex - fromIndex, groupRowCount);
    if (groupCount <= 1) {
      return;
    }
    float[] axis = findPrincipalAxis(keys, fromIndex, toIndex);
    for (int index = fromIndex; index < toIndex; index++) {
      int column = (int) keys[index];
      float position = VectorDistance.computeDotProduct(values, getOffset(column), scale, axis);
      keys[index] = RowOrder.createKey(position, column);
    }
    Arrays.sort(keys, fromIndex, toIndex);
    int middle = fromIndex + groupCount / 2 * groupRowCount;
    sortRange(keys, fromIndex, middle);
    sortRange(keys, middle, toIndex);
  }

  private float[] findPrincipalAxis(long[] keys, int fromIndex, int toIndex) {
    float[] mean = new float[dimensionCount];
    for (int row = 0; row < SAMPLE_SIZE; row++) {
      int column = (int) keys[fromIndex + row * (toIndex - fromIndex) / SAMPLE_SIZE];
      Arrays.fill(sample[row], 0);
      VectorDistance.addMultiple(values, getOffset(column), scale, sample[row]);
      VectorDistance.addMultiple(sample[row], 0, 1f / SAMPLE_SIZE, mean);
    }
    for (float[] row : sample) {
      VectorDistance.addMultiple(mean, 0, -1, row);
    }
    float[] axis = scaleToMaximumOfOne(sample[0].clone());
    for (int iteration = 0; iteration < POWER_ITERATION_COUNT; iteration++) {
      float[] next = new float[dimensionCount];
      for (float[] row : sample) {
        VectorDistance.addMultiple(row, 0, VectorDistance.computeDotProduct(row, 0, 1, axis), next);
      }
      axis = scaleToMaximumOfOne(next);
    }
    return axis;
  }

  private int getOffset(int column) {
    return columnLabels[column] * dimensionCount;
  }

  private static float[] scaleToMaximumOfOne(float[] vector) {
    float maximum = Float.MIN_NORMAL;
    for (float value : vector) {
      maximum = Math.max(maximum, Math.abs(value));
    }
    for (int index = 0; index < vector.length; index++) {
      vector[index] /= maximum;
    }
    return vector;
  }
}
