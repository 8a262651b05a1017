package io.stagger.algorithms.kmeans.centroids;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** An immutable row-major matrix of centroids. Equality is identity. */
public final class Centroids {
  private final float[] values;
  private final int dimensionCount;

  public Centroids(float[] values, int dimensionCount) {
    this.values = values;
    this.dimensionCount = dimensionCount;
  }

  /** Returns the values without copying them. */
  public float[] getValues() {
    return values;
  }

  /** Returns the centroids of the first round, if these are a job's initial centroids. */
  public Centroids applyMetric(Metric metric) {
    if (metric == Metric.EUCLIDEAN) {
      return this;
    }
    PointRows rows = PointRows.of(values, dimensionCount, metric, "init");
    float[] prepared = new float[values.length];
    for (int row = 0; row < getCount(); row++) {
      rows.copyRow(row, prepared, row * dimensionCount);
    }
    return new Centroids(prepared, dimensionCount);
  }

  public int getCount() {
    return values.length / dimensionCount;
  }

  public int getDimensionCount() {
    return dimensionCount;
  }

  /** Returns the lowest index of an identical centroid, for each centroid. */
  public int[] findCanonicalRows() {
    int[] canonical = new int[getCount()];
    Map<Integer, Integer> firstByValue = new TreeMap<>(this::compareRows);
    for (int row = 0; row < canonical.length; row++) {
      canonical[row] = Objects.requireNonNullElse(firstByValue.putIfAbsent(row, row), row);
    }
    return canonical;
  }

  /** The reference rule: float64 squared differences, summed in dimension order without FMA. */
  public double computeSquaredDistance(int centroid, float[] point) {
    int offset = centroid * dimensionCount;
    double sum = 0;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      sum += squareDifference(point[dimension], values[offset + dimension]);
    }
    return sum;
  }

  /**
   * Applies the reference rule to each row of {@code points} and the centroid that {@code labels}
   * names for it. Four rows advance together, since each addition waits for the previous one.
   */
  public double[] computeSquaredDistances(PointRows points, int[] labels) {
    double[] distances = new double[labels.length];
    float[] rows = new float[4 * dimensionCount];
    int row = 0;
    for (; row + 4 <= labels.length; row += 4) {
      for (int index = 0; index < 4; index++) {
        points.copyRow(row + index, rows, index * dimensionCount);
      }
      computeFourDistances(rows, labels, row, distances);
    }
    for (; row < labels.length; row++) {
      points.copyRow(row, rows, 0);
      distances[row] = computeSquaredDistance(labels[row], rows);
    }
    return distances;
  }

  private void computeFourDistances(float[] rows, int[] labels, int firstRow, double[] distances) {
    int offset0 = labels[firstRow] * dimensionCount;
    int offset1 = labels[firstRow + 1] * dimensionCount;
    int offset2 = labels[firstRow + 2] * dimensionCount;
    int offset3 = labels[firstRow + 3] * dimensionCount;
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      sum0 += squareDifference(rows[dimension], values[offset0 + dimension]);
      sum1 += squareDifference(rows[dimensionCount + dimension], values[offset1 + dimension]);
      sum2 += squareDifference(rows[2 * dimensionCount + dimension], values[offset2 + dimension]);
      sum3 += squareDifference(rows[3 * dimensionCount + dimension], values[offset3 + dimension]);
    }
    distances[firstRow] = sum0;
    distances[firstRow + 1] = sum1;
    distances[firstRow + 2] = sum2;
    distances[firstRow + 3] = sum3;
  }

  private static double squareDifference(float left, float right) {
    double difference = (double) left - right;
    return difference * difference;
  }

  /** Returns the root mean square distance of the centroids from those of {@code previous}. */
  public double computeShift(Centroids previous) {
    PointRows rows =
        PointRows.of(previous.values, dimensionCount, Metric.EUCLIDEAN, "the centroids");
    double[] distances = computeSquaredDistances(rows, IntStream.range(0, getCount()).toArray());
    return Math.sqrt(Arrays.stream(distances).average().orElseThrow());
  }

  private int compareRows(int left, int right) {
    return Arrays.compare(
        values,
        left * dimensionCount,
        (left + 1) * dimensionCount,
        values,
        right * dimensionCount,
        (right + 1) * dimensionCount);
  }
}
