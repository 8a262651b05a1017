package io.stagger.algorithms.kmeans.centroids;

import io.stagger.api.points.PointPartition;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;

/** An immutable row-major matrix of centroids. Equality is identity. */
public final class Centroids {
  private final float[] values;
  private final int dimensionCount;
  private final int[] canonicalCentroids;
  private final Map<Centroids, double[]> squaredDriftsBySource = new WeakHashMap<>();

  public Centroids(float[] values, int dimensionCount) {
    this.values = values;
    this.dimensionCount = dimensionCount;
    canonicalCentroids = new int[values.length / dimensionCount];
    Map<Integer, Integer> firstByValue = new TreeMap<>(this::compareRows);
    Arrays.setAll(canonicalCentroids, row -> firstByValue.computeIfAbsent(row, first -> first));
  }

  /** Returns the values without copying them. */
  public float[] getValues() {
    return values;
  }

  public float[] copyRow(int centroid) {
    return Arrays.copyOfRange(values, centroid * dimensionCount, (centroid + 1) * dimensionCount);
  }

  /** Returns the centroids of the first round, if these are a job's initial centroids. */
  public Centroids applyMetric(Metric metric) {
    PointRows rows = PointRows.of(values, dimensionCount, metric, "init");
    float[] prepared = new float[values.length];
    for (int row = 0; row < getCount(); row++) {
      rows.copyRow(row, prepared, row * dimensionCount);
    }
    return new Centroids(prepared, dimensionCount);
  }

  public int getCount() {
    return canonicalCentroids.length;
  }

  public int getDimensionCount() {
    return dimensionCount;
  }

  /** Returns the lowest index of an identical centroid. Only that one can be nearest. */
  public int getCanonical(int centroid) {
    return canonicalCentroids[centroid];
  }

  public boolean isDuplicate(int centroid) {
    return canonicalCentroids[centroid] != centroid;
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
  public double[] computeSquaredDistances(PointPartition points, int[] labels) {
    double[] distances = new double[labels.length];
    float[] rows = new float[4 * dimensionCount];
    int row = 0;
    for (; row + 4 <= labels.length; row += 4) {
      points.copyRows(row, 4, rows, 0);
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

  /** Returns each centroid's squared distance from its counterpart in {@code source}. */
  public synchronized double[] getSquaredDrifts(Centroids source) {
    return squaredDriftsBySource.computeIfAbsent(source, this::computeSquaredDrifts);
  }

  private double[] computeSquaredDrifts(Centroids source) {
    double[] drifts = new double[getCount()];
    float[] row = new float[dimensionCount];
    for (int centroid = 0; centroid < drifts.length; centroid++) {
      System.arraycopy(source.values, centroid * dimensionCount, row, 0, dimensionCount);
      drifts[centroid] = computeSquaredDistance(centroid, row);
    }
    return drifts;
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
