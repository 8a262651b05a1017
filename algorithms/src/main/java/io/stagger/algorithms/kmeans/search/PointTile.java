package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.kernel.CenteredPoint;
import io.stagger.algorithms.kmeans.kernel.Prefetcher;
import io.stagger.api.points.PointPartition;
import java.util.Arrays;

/**
 * A copy of consecutive points, and the nearest centroid so far of each. Small enough to stay in
 * the L2 cache.
 */
public final class PointTile {
  private static final int TARGET_BYTES = 256 << 10;

  /** Each step of loading covers this many rows, so that their latencies overlap. */
  private static final int MAX_CHUNK_ROW_COUNT = 16;

  /** Limits the scratch space of a chunk at high dimension counts. */
  private static final int MAX_CHUNK_VALUE_COUNT = 8192;

  final int rowCapacity;
  final NearestCentroids nearest;

  /** The output of {@link #centerChunk}. */
  final CenteredPoint[] chunk;

  /** Row-major. Only the rows that {@link #copyRows} has copied are valid. */
  private final float[] values;

  private final int dimensionCount;
  private final int[] chunkLabels = new int[MAX_CHUNK_ROW_COUNT];
  private final Prefetcher prefetcher = new Prefetcher();

  @SuppressWarnings("NullAway.Init") // Set by beginTile.
  private PointPartition partition;

  @SuppressWarnings("NullAway.Init") // Set by beginTile.
  private CentroidIndex index;

  private int firstRow;

  PointTile(int dimensionCount) {
    this.dimensionCount = dimensionCount;
    rowCapacity = getRowCapacity(dimensionCount);
    nearest = new NearestCentroids(rowCapacity, dimensionCount);
    values = new float[rowCapacity * dimensionCount];
    chunk =
        new CenteredPoint
            [Math.clamp(MAX_CHUNK_VALUE_COUNT / dimensionCount, 1, MAX_CHUNK_ROW_COUNT)];
    Arrays.setAll(chunk, _ -> new CenteredPoint(dimensionCount));
  }

  /** Returns a multiple of 64. It depends on no CPU property, since bounds move between workers. */
  public static int getRowCapacity(int dimensionCount) {
    return Math.clamp(TARGET_BYTES / (dimensionCount * Float.BYTES * 64), 4, 16) * 64;
  }

  /** Starts the tile whose row 0 is row {@code firstRow} of {@code partition}. */
  void beginTile(PointPartition partition, int firstRow, CentroidIndex index) {
    this.partition = partition;
    this.firstRow = firstRow;
    this.index = index;
  }

  /** Copies the first {@code count} of the ascending {@code rows}. */
  void copyRows(int[] rows, int count) {
    int runStart = 0;
    for (int end = 1; end <= count; end++) {
      if (end == count || rows[end] != rows[end - 1] + 1) {
        partition.copyRows(
            firstRow + rows[runStart], end - runStart, values, rows[runStart] * dimensionCount);
        runStart = end;
      }
    }
  }

  /**
   * For as many of {@code rows[fromIndex, toIndex)} as fit in a chunk, makes the label the nearest
   * centroid so far. {@code labels} covers the whole partition.
   */
  void measureChunk(int[] rows, int fromIndex, int toIndex, int[] labels) {
    int length = Math.min(chunk.length, toIndex - fromIndex);
    for (int slot = 0; slot < length; slot++) {
      int label =
          Math.min(labels[firstRow + rows[fromIndex + slot]], index.centroids.getCount() - 1);
      chunkLabels[slot] = index.centroids.getCanonical(label);
    }
    prefetcher.prefetchRows(index.centroids.getValues(), dimensionCount, chunkLabels, length);
    for (int slot = 0; slot < length; slot++) {
      int row = rows[fromIndex + slot];
      nearest.setCentroid(row, chunkLabels[slot], computeSquaredDistance(row, chunkLabels[slot]));
    }
  }

  /** Centers as many of {@code rows[fromIndex, toIndex)} as fit in a chunk; returns their count. */
  int centerChunk(int[] rows, int fromIndex, int toIndex) {
    int length = Math.min(chunk.length, toIndex - fromIndex);
    for (int slot = 0; slot < length; slot++) {
      index.centerPoint(values, rows[fromIndex + slot] * dimensionCount, chunk[slot]);
    }
    return length;
  }

  float computeSquaredDistance(int row, int centroid) {
    return index.computeSquaredDistance(centroid, values, row * dimensionCount);
  }

  /** Returns whether {@code centroid} is nearer to {@code row} than its nearest so far. */
  boolean isNearer(int row, int centroid, float squaredDistance) {
    return nearest.isNearer(row, centroid, squaredDistance, values, index.centroids);
  }
}
