package io.stagger.algorithms.kmeans.centroids;

import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import java.util.Arrays;
import java.util.stream.IntStream;

/** An order of the centroids, cut into groups of equal size. A point has one bound per group. */
public final class CentroidGroups {
  private static final int MIN_GROUP_LIMIT = 16;

  private final int[] centroidByColumn;
  private final int[] columnByCentroid;
  private final int groupSize;

  public CentroidGroups(int[] centroidByColumn, int dimensionCount) {
    this.centroidByColumn = centroidByColumn;
    columnByCentroid = new int[centroidByColumn.length];
    for (int column = 0; column < centroidByColumn.length; column++) {
      columnByCentroid[centroidByColumn[column]] = column;
    }
    groupSize = chooseGroupSize(centroidByColumn.length, dimensionCount);
  }

  public static CentroidGroups groupInIndexOrder(Centroids centroids) {
    return new CentroidGroups(
        IntStream.range(0, centroids.getCount()).toArray(), centroids.getDimensionCount());
  }

  /** Caps the bounds, at one byte each, at 5/16 of a point's own size. */
  public static int chooseGroupSize(int centroidCount, int dimensionCount) {
    int groupLimit = Math.max(MIN_GROUP_LIMIT, dimensionCount * 5 / 4);
    return DistanceKernel.padLength(Math.max(1, Math.ceilDiv(centroidCount, groupLimit)));
  }

  public int getCount() {
    return Math.ceilDiv(centroidByColumn.length, groupSize);
  }

  public int getGroupSize() {
    return groupSize;
  }

  public int getGroup(int column) {
    return column / groupSize;
  }

  public int getCentroid(int column) {
    return centroidByColumn[column];
  }

  public int getColumn(int centroid) {
    return columnByCentroid[centroid];
  }

  /** Returns the centroid of each column without copying. */
  public int[] getOrder() {
    return centroidByColumn;
  }

  public boolean isInIndexOrder() {
    return IntStream.range(0, centroidByColumn.length)
        .allMatch(column -> centroidByColumn[column] == column);
  }

  public boolean hasSameOrder(CentroidGroups other) {
    return Arrays.equals(centroidByColumn, other.centroidByColumn);
  }
}
