package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.VectorSums;
import io.stagger.api.exact.ExactSumFormat;
import io.stagger.api.exact.RowTable;

/** Moves points between the sums of clusters. Holds scratch space for one thread. */
final class ClusterSumUpdater {
  /** The label of a row that is in no sum. */
  static final int NO_LABEL = -1;

  /** This many rows and their sums are prefetched together. */
  private static final int BATCH_ROW_COUNT = 16;

  private static final int SUMS_PER_CACHE_LINE = 8;
  private static final long[] NO_SUMS = {};

  private final PointRows points;
  private final RowTable changes;
  private final int dimensionCount;
  private final double[] limbUnits;
  private final int[] rows = new int[BATCH_ROW_COUNT];

  /** The sums of the old and of the new cluster of each row of a batch. */
  private final long[][] clusterSums = new long[2 * BATCH_ROW_COUNT][];

  private final float[] point;
  private final long[] limb;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private long checksum;

  ClusterSumUpdater(PointRows points, ExactSumFormat format, RowTable changes) {
    this.points = points;
    this.changes = changes;
    dimensionCount = points.getDimensionCount();
    limbUnits = format.listLimbUnits();
    point = new float[VectorSums.getPaddedLength(dimensionCount)];
    limb = new long[point.length];
  }

  /** Moves each row from the cluster in {@code oldLabels} to that in {@code newLabels}. */
  void moveRows(int[] oldLabels, int[] newLabels) {
    for (int row = 0; row < newLabels.length; ) {
      int count = 0;
      for (; row < newLabels.length && count < rows.length; row++) {
        rows[count] = row;
        count += oldLabels[row] == newLabels[row] ? 0 : 1;
      }
      moveBatch(count, oldLabels, newLabels);
    }
  }

  private void moveBatch(int count, int[] oldLabels, int[] newLabels) {
    points.prefetchRows(rows, count);
    for (int index = 0; index < count; index++) {
      clusterSums[2 * index] = getSums(oldLabels[rows[index]]);
      clusterSums[2 * index + 1] = getSums(newLabels[rows[index]]);
    }
    for (int index = 0; index < 2 * count; index++) {
      prefetchSums(clusterSums[index]);
    }
    for (int index = 0; index < count; index++) {
      moveRow(rows[index], clusterSums[2 * index], clusterSums[2 * index + 1]);
    }
  }

  private long[] getSums(int label) {
    return label == NO_LABEL
        ? NO_SUMS
        : changes.getOrCreateRow(label, limbUnits.length * dimensionCount + 1);
  }

  /** Skips the low limbs, which few points change. */
  private void prefetchSums(long[] sums) {
    for (int index = 0;
        index < Math.min(sums.length, dimensionCount);
        index += SUMS_PER_CACHE_LINE) {
      checksum += sums[index];
    }
  }

  private void moveRow(int row, long[] oldSums, long[] newSums) {
    points.copyRow(row, point, 0);
    boolean hasRemainder = true;
    for (int index = 0; index < limbUnits.length && hasRemainder; index++) {
      hasRemainder = VectorSums.extractLimb(point, limbUnits[index], limb);
      addLimb(index, newSums, 1);
      if (oldSums.length > 0) {
        addLimb(index, oldSums, -1);
      }
    }
  }

  /** The first limb also counts the point. */
  private void addLimb(int limbIndex, long[] sums, int sign) {
    synchronized (sums) {
      VectorSums.addLimb(limb, dimensionCount, sign, sums, limbIndex * dimensionCount);
      sums[sums.length - 1] += limbIndex == 0 ? sign : 0;
    }
  }
}
