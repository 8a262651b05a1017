package io.stagger.algorithms.kmeans.centroids;

import io.stagger.algorithms.kmeans.kernel.VectorDistance;
import io.stagger.api.points.PointPartition;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/** An immutable row-major matrix of centroids. Equality is identity. */
public final class Centroids {
  private static final int HASHED_VALUE_COUNT = 16;

  private final float[] values;
  private final int dimensionCount;

  /** 0 until it is computed. A race only repeats the computation. */
  private int hash;

  public Centroids(float[] values, int dimensionCount) {
    this.values = values;
    this.dimensionCount = dimensionCount;
  }

  /** Returns the values without copying them. */
  public float[] getValues() {
    return values;
  }

  /**
   * Returns the centroids of the first round, if these are a job's initial centroids. {@code
   * sourceName} names them in an error message.
   */
  public Centroids applyMetric(Metric metric, String sourceName) {
    if (metric == Metric.EUCLIDEAN) {
      return this;
    }
    float[] prepared = new float[values.length];
    for (int firstRow = 0; firstRow < getCount(); firstRow += PointPartition.MAX_ROW_COUNT) {
      int rowCount = Math.min(PointPartition.MAX_ROW_COUNT, getCount() - firstRow);
      PointRows rows = viewRows(firstRow, rowCount, metric, sourceName);
      for (int row = 0; row < rowCount; row++) {
        rows.copyRow(row, prepared, (firstRow + row) * dimensionCount);
      }
    }
    return new Centroids(prepared, dimensionCount);
  }

  /** Returns up to {@link PointPartition#MAX_ROW_COUNT} rows, without copying them. */
  public PointRows viewRows(int firstRow, int rowCount, Metric metric, String sourceName) {
    long rowBytes = (long) dimensionCount * Float.BYTES;
    MemorySegment rows =
        MemorySegment.ofArray(values).asSlice(firstRow * rowBytes, rowCount * rowBytes);
    return new PointRows(
        new PointPartition(firstRow, rowCount, dimensionCount, rows), metric, sourceName);
  }

  public int getCount() {
    return values.length / dimensionCount;
  }

  public int getDimensionCount() {
    return dimensionCount;
  }

  /** Returns whether each centroid is identical to one of a lower index. */
  public boolean[] findDuplicateRows() {
    // Sorting by a hash of a few values leaves only equal hashes to compare.
    long[] keys = new long[getCount()];
    for (int row = 0; row < keys.length; row++) {
      keys[row] = ((long) hashRow(row) << Integer.SIZE) | row;
    }
    Arrays.sort(keys);
    boolean[] isDuplicate = new boolean[keys.length];
    Set<Integer> distinctRows = new TreeSet<>(this::compareRows);
    for (int index = 1; index < keys.length; index++) {
      if (keys[index] >> Integer.SIZE == keys[index - 1] >> Integer.SIZE) {
        distinctRows.add((int) keys[index - 1]);
        isDuplicate[(int) keys[index]] = !distinctRows.add((int) keys[index]);
      }
    }
    return isDuplicate;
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

  /** Returns a hash of the first values of each centroid. */
  public int getHash() {
    int result = hash;
    if (result == 0) {
      for (int row = 0; row < getCount(); row++) {
        result = 1_000_003 * result + hashRow(row);
      }
      hash = result;
    }
    return result;
  }

  private int hashRow(int row) {
    int result = 0;
    for (int dimension = 0; dimension < Math.min(dimensionCount, HASHED_VALUE_COUNT); dimension++) {
      result = 31 * result + Float.floatToRawIntBits(values[row * dimensionCount + dimension]);
    }
    return result;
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
