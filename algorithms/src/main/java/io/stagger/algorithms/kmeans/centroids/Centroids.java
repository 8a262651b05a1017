package io.stagger.algorithms.kmeans.centroids;

import io.stagger.algorithms.kmeans.kernel.VectorDistance;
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
      double difference = (double) point[dimension] - values[offset + dimension];
      sum += difference * difference;
    }
    return sum;
  }

  /**
   * Applies the reference rule to each row of {@code points} and the centroid that {@code labels}
   * names for it. Four rows advance together, since each addition waits for the previous one.
   */
  public double[] computeSquaredDistances(PointRows points, int[] labels) {
    double[] distances = new double[labels.length];
    float[] point = new float[dimensionCount];
    double[][] squares = new double[4][dimensionCount];
    double[] sums = new double[squares.length];
    for (int firstRow = 0; firstRow < labels.length; firstRow += sums.length) {
      int rowCount = Math.min(sums.length, labels.length - firstRow);
      for (int index = 0; index < rowCount; index++) {
        points.copyRow(firstRow + index, point, 0);
        VectorDistance.squareDifferences(
            point, values, labels[firstRow + index] * dimensionCount, squares[index]);
      }
      VectorDistance.sumFourRows(squares, sums);
      System.arraycopy(sums, 0, distances, firstRow, rowCount);
    }
    return distances;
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
