package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.encoding.RowDifference;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.RowTable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One of Lloyd's updates. A shard's part has, for each centroid that changes: its index, the
 * squared distance that it moves, and a {@link RowDifference}.
 *
 * @param shift the root mean square distance that the centroids moved
 */
record CentroidUpdate(Centroids centroids, boolean hasChanges, double shift) {
  private static final int HEADER_WORD_COUNT = 3;

  /** Computes the means of the clusters in {@code total}. */
  static ByteBuffer encodeShard(Centroids previous, RowTable total, JobContext context) {
    int dimensionCount = previous.getDimensionCount();
    int maxRowBytes = HEADER_WORD_COUNT * Integer.BYTES + RowDifference.getMaxBytes(dimensionCount);
    long[] keys = total.listKeys();
    ByteBuffer update =
        ByteBuffer.allocate(Math.multiplyExact(keys.length, maxRowBytes))
            .order(ByteOrder.LITTLE_ENDIAN);
    float[] values = previous.getValues();
    double[] sum = new double[dimensionCount];
    float[] mean = new float[dimensionCount];
    for (long key : keys) {
      int cluster = (int) key;
      int offset = cluster * dimensionCount;
      if (cluster >= 0
          && computeMean(Objects.requireNonNull(total.findRow(key)), context, sum, mean)
          && !Arrays.equals(mean, 0, dimensionCount, values, offset, offset + dimensionCount)) {
        update.putInt(cluster).putDouble(previous.computeSquaredDistance(cluster, mean));
        RowDifference.encodeRow(mean, values, offset, update);
      }
    }
    return ByteBuffer.wrap(Arrays.copyOf(update.array(), update.position()));
  }

  static CentroidUpdate applyShards(
      Centroids previous, List<ByteBuffer> updates, JobContext context, ParallelLoop loop) {
    int dimensionCount = previous.getDimensionCount();
    float[] values = context.centroidCopier.takeCopy(previous);
    double[] squaredShifts = new double[previous.getCount()];
    loop.forEachIndex(
        updates.size(),
        shard -> applyShard(updates.get(shard), values, dimensionCount, squaredShifts));
    return new CentroidUpdate(
        new Centroids(values, dimensionCount),
        updates.stream().anyMatch(ByteBuffer::hasRemaining),
        Math.sqrt(Arrays.stream(squaredShifts).average().orElseThrow()));
  }

  private static void applyShard(
      ByteBuffer update, float[] values, int dimensionCount, double[] squaredShifts) {
    int wordCount = update.remaining() / Integer.BYTES;
    int maxRowWordCount =
        HEADER_WORD_COUNT + RowDifference.getMaxBytes(dimensionCount) / Integer.BYTES;
    int[] words = new int[maxRowWordCount + 2];
    IntBuffer source = update.asIntBuffer();
    for (int index = 0; index < wordCount; ) {
      source.get(index, words, 0, Math.min(maxRowWordCount, wordCount - index));
      int cluster = words[0];
      squaredShifts[cluster] = update.getDouble(update.position() + (index + 1) * Integer.BYTES);
      index +=
          RowDifference.decodeRow(
              words, HEADER_WORD_COUNT, values, cluster * dimensionCount, dimensionCount);
    }
  }

  /** Returns false if the cluster keeps its centroid. */
  private static boolean computeMean(long[] sums, JobContext context, double[] sum, float[] mean) {
    long pointCount = sums[sums.length - 1];
    for (int dimension = 0; dimension < sum.length; dimension++) {
      sum[dimension] = context.clusterFormat.getSum(sums, dimension);
    }
    double divisor =
        context.settings.metric() == Metric.COSINE ? computeNorm(sum) : (double) pointCount;
    for (int dimension = 0; dimension < sum.length; dimension++) {
      mean[dimension] = (float) (sum[dimension] / divisor);
    }
    return pointCount > 0 && divisor != 0;
  }

  private static double computeNorm(double[] vector) {
    double sum = 0;
    for (double value : vector) {
      sum += value * value;
    }
    return Math.sqrt(sum);
  }
}
