package io.stagger.algorithms.kmeans.centroids;

import io.stagger.algorithms.kmeans.kernel.BlockScorer;
import io.stagger.algorithms.kmeans.kernel.CenteredPoint;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One round's centroids in the kernel's layout. Each centroid occupies a <em>column</em>, and
 * consecutive columns form the groups that bounds refer to. Thread-safe.
 */
public final class CentroidIndex {
  private static final int ORIGIN_SAMPLE_COUNT = 63;

  public final Centroids centroids;
  public final CentroidGroups groups;
  public final DistanceKernel kernel;

  /** The power of two that keeps squared distances within the range of float32. */
  private final float scale;

  /** Scaled. It lies among the centroids, so the margin follows the data's spread. */
  private final float[] origin;

  private final Map<Class<?>, long[][]> blocksByScorer = new ConcurrentHashMap<>();
  private final Map<Class<?>, long[][]> rowsByScorer = new ConcurrentHashMap<>();
  private final Map<Centroids, CentroidDrift> driftBySource = new ConcurrentHashMap<>();

  public CentroidIndex(
      Centroids centroids, CentroidGroups groups, float scale, DistanceKernel kernel) {
    this.centroids = centroids;
    this.groups = groups;
    this.scale = scale;
    this.kernel = kernel;
    origin = computeOrigin(centroids, scale);
  }

  /** Returns the columns in the encoding of {@code scorer}. Duplicates have infinite scores. */
  public long[][] getBlocks(BlockScorer scorer) {
    return blocksByScorer.computeIfAbsent(scorer.getClass(), _ -> encodeBlocks(scorer));
  }

  /** Like {@link #getBlocks}, but encodes the centroids as rows, in index order. */
  public long[][] getRows(BlockScorer scorer) {
    return rowsByScorer.computeIfAbsent(scorer.getClass(), _ -> encodeRows(scorer));
  }

  /** Sets {@code target} from the point at {@code offset} in {@code values}. */
  public void centerPoint(float[] values, int offset, CenteredPoint target) {
    target.centerValues(kernel, values, offset, scale, origin);
  }

  /** Returns the scaled squared distance in float32 to the point at {@code offset}. */
  public float computeSquaredDistance(int centroid, float[] points, int offset) {
    return kernel.computeSquaredDistance(
        points, offset, centroids.getValues(), centroid, centroids.getDimensionCount(), scale);
  }

  /** Returns how far these centroids are from {@code source}. All mappers share the result. */
  public CentroidDrift getDrift(Centroids source) {
    return driftBySource.computeIfAbsent(
        source, _ -> CentroidDrift.measure(source, centroids, groups, scale));
  }

  /** Returns the median of a sample in each dimension, which an outlier cannot move. */
  private static float[] computeOrigin(Centroids centroids, float scale) {
    int dimensionCount = centroids.getDimensionCount();
    float[] origin = new float[dimensionCount];
    float[] sample = new float[Math.min(ORIGIN_SAMPLE_COUNT, centroids.getCount())];
    for (int dimension = 0; dimension < dimensionCount && sample.length > 0; dimension++) {
      for (int index = 0; index < sample.length; index++) {
        int centroid = index * centroids.getCount() / sample.length;
        sample[index] = centroids.getValues()[centroid * dimensionCount + dimension];
      }
      Arrays.sort(sample);
      origin[dimension] = sample[sample.length / 2] * scale;
    }
    return origin;
  }

  private long[][] encodeBlocks(BlockScorer scorer) {
    int width = scorer.getBlockWidth();
    long[][] blocks = scorer.createBlocks(centroids.getCount());
    int dimensionCount = centroids.getDimensionCount();
    CenteredPoint point = new CenteredPoint(dimensionCount);
    long[] scratchRow = new long[scorer.getRowLength()];
    for (int column = 0; column < centroids.getCount(); column++) {
      int centroid = groups.getCentroid(column);
      if (!centroids.isDuplicate(centroid)) {
        centerPoint(centroids.getValues(), centroid * dimensionCount, point);
        scorer.encodeColumn(point, scratchRow, blocks[column / width], column % width);
      }
    }
    return blocks;
  }

  private long[][] encodeRows(BlockScorer scorer) {
    long[][] rows = new long[centroids.getCount()][scorer.getRowLength()];
    CenteredPoint point = new CenteredPoint(origin.length);
    for (int centroid = 0; centroid < rows.length; centroid++) {
      centerPoint(centroids.getValues(), centroid * origin.length, point);
      if (centroids.isDuplicate(centroid)) {
        point.reducedNorm = Float.POSITIVE_INFINITY;
      }
      scorer.encodeRow(point, rows[centroid]);
    }
    return rows;
  }
}
