package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.Prefetcher;
import io.stagger.api.exact.ExactSumFormat;
import io.stagger.api.exact.RowTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Moves points between the sums of clusters. Holds scratch space for one thread. */
final class ClusterSumUpdater {
  /** The label of a row that is in no sum. */
  static final int NO_LABEL = -1;

  /** The sums of this many rows are prefetched together. */
  private static final int BATCH_ROW_COUNT = 16;

  private final PointRows partition;
  private final ExactSumFormat format;
  private final RowTable changes;
  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] rows = new int[BATCH_ROW_COUNT];
  private final long[] @Nullable [] clusterSums = new long[2 * BATCH_ROW_COUNT][];
  private final float[] point;
  private final double[] terms;
  private final long[] pointSums;

  ClusterSumUpdater(PointRows partition, ExactSumFormat format, RowTable changes) {
    this.partition = partition;
    this.format = format;
    this.changes = changes;
    point = new float[partition.getDimensionCount()];
    terms = new double[point.length];
    pointSums = new long[format.getRowLength() + 1];
  }

  /** Moves each row from the cluster in {@code oldLabels} to that in {@code newLabels}. */
  void moveRows(int[] oldLabels, int[] newLabels) {
    for (int row = 0; row < newLabels.length; ) {
      int count = 0;
      for (; row < newLabels.length && count < rows.length; row++) {
        if (oldLabels[row] != newLabels[row]) {
          rows[count++] = row;
        }
      }
      prefetchClusters(count, oldLabels, newLabels);
      for (int index = 0; index < count; index++) {
        moveRow(rows[index], oldLabels[rows[index]], newLabels[rows[index]]);
      }
    }
  }

  /** Skips the low limbs, which few points change. */
  private void prefetchClusters(int count, int[] oldLabels, int[] newLabels) {
    for (int index = 0; index < count; index++) {
      int oldLabel = oldLabels[rows[index]];
      clusterSums[2 * index] = oldLabel == NO_LABEL ? null : changes.findRow(oldLabel);
      clusterSums[2 * index + 1] = changes.findRow(newLabels[rows[index]]);
    }
    for (int index = 0; index < 2 * count; index++) {
      long[] sums = clusterSums[index];
      if (sums != null) {
        prefetcher.prefetchSums(sums, point.length);
      }
    }
  }

  private void moveRow(int row, int oldLabel, int newLabel) {
    partition.copyRow(row, point, 0);
    for (int dimension = 0; dimension < point.length; dimension++) {
      terms[dimension] = point[dimension];
    }
    Arrays.fill(pointSums, 0);
    format.addTermsUnchecked(pointSums, terms);
    pointSums[pointSums.length - 1] = 1;
    changes.addRow(newLabel, pointSums, 1);
    if (oldLabel != NO_LABEL) {
      changes.addRow(oldLabel, pointSums, -1);
    }
  }
}
