package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.VectorSums;
import io.stagger.api.exact.ExactSumFormat;
import io.stagger.api.exact.RowTable;
import java.util.Arrays;

/** Moves points between the sums of clusters. Holds scratch space for one thread. */
final class ClusterSumUpdater {
  /** The label of a row that is in no sum. */
  static final int NO_LABEL = -1;

  /** This many rows and their sums are prefetched together. */
  private static final int BATCH_ROW_COUNT = 16;

  private static final int SUMS_PER_CACHE_LINE = 8;

  private final PointRows points;
  private final RowTable changes;
  private final int dimensionCount;
  private final double[] roundingOffsets;
  private final int[] rows = new int[BATCH_ROW_COUNT];

  /** The sums of the old and of the new cluster of each row of a batch. */
  private final long[][] clusterSums = new long[2 * BATCH_ROW_COUNT][];

  private final float[] point;

  /** Takes the subtractions for {@link #NO_LABEL}. */
  private final long[] discardedSums;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private long checksum;

  ClusterSumUpdater(PointRows points, ExactSumFormat format, RowTable changes) {
    this.points = points;
    this.changes = changes;
    dimensionCount = points.getDimensionCount();
    roundingOffsets = Arrays.stream(format.listLimbUnits()).map(unit -> 0x1.8p52 * unit).toArray();
    point = new float[dimensionCount];
    discardedSums = new long[format.getRowLength() + 1];
  }

  /** Moves each row to its cluster in {@code newLabels}, and updates {@code oldLabels}. */
  void moveRows(int[] oldLabels, int[] newLabels) {
    int count = 0;
    for (int row = 0; row < newLabels.length; row++) {
      if (oldLabels[row] != newLabels[row]) {
        rows[count++] = row;
        if (count == rows.length) {
          moveBatch(count, oldLabels, newLabels);
          count = 0;
        }
      }
    }
    moveBatch(count, oldLabels, newLabels);
  }

  /** Is {@link #moveRows} for the point counts alone. */
  void moveCounts(int[] oldLabels, int[] newLabels) {
    for (int row = 0; row < newLabels.length; row++) {
      if (oldLabels[row] != newLabels[row]) {
        addCount(getSums(oldLabels[row]), -1);
        addCount(getSums(newLabels[row]), 1);
        oldLabels[row] = newLabels[row];
      }
    }
  }

  private static void addCount(long[] sums, int count) {
    synchronized (sums) {
      sums[sums.length - 1] += count;
    }
  }

  private void moveBatch(int count, int[] oldLabels, int[] newLabels) {
    points.prefetchRows(rows, count);
    for (int index = 0; index < count; index++) {
      clusterSums[2 * index] = getSums(oldLabels[rows[index]]);
      clusterSums[2 * index + 1] = getSums(newLabels[rows[index]]);
    }
    prefetchSums(2 * count);
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      points.copyRow(row, point, 0);
      movePoint(
          clusterSums[2 * index], clusterSums[2 * index + 1], oldLabels[row] < newLabels[row]);
      oldLabels[row] = newLabels[row];
    }
  }

  private long[] getSums(int label) {
    return label == NO_LABEL ? discardedSums : changes.getOrCreateRow(label, discardedSums.length);
  }

  /** Reads the first limb and the count of {@code sumCount} clusters. */
  private void prefetchSums(int sumCount) {
    long sum = 0;
    for (int cluster = 0; cluster < sumCount; cluster++) {
      sum += clusterSums[cluster][discardedSums.length - 1];
    }
    for (int index = dimensionCount; index > 0; index -= SUMS_PER_CACHE_LINE) {
      for (int cluster = 0; cluster < sumCount; cluster++) {
        sum += clusterSums[cluster][index];
      }
    }
    checksum += sum;
  }

  /** Locks the sums of the lower label first. */
  private void movePoint(long[] oldSums, long[] newSums, boolean isOldLabelLower) {
    synchronized (isOldLabelLower ? oldSums : newSums) {
      synchronized (isOldLabelLower ? newSums : oldSums) {
        VectorSums.movePoint(point, roundingOffsets, oldSums, newSums);
        oldSums[oldSums.length - 1]--;
        newSums[newSums.length - 1]++;
      }
    }
  }
}
