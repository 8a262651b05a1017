package io.stagger.algorithms.kmeans;

import static io.stagger.api.exact.ExactRoundJob.MAX_MODEL_COUNT;
import static io.stagger.api.exact.ExactRoundJob.MAX_TABLE_COUNT;

import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.search.SearchContext;
import io.stagger.api.exact.ExactSumFormat;

/** Upper bounds on the heap that a job needs on one worker. See journal/model-memory.md. */
final class MemoryEstimate {
  /**
   * An index keeps its centroids, and has them in two int8 digits and, if that is too coarse, in
   * float32.
   */
  private static final int INDEX_BYTES_PER_VALUE = 4 + 2 + 4;

  /**
   * Float32 copies of the centroids outside models: 2 of the initial ones, and 4 in a checkpoint
   * and its block.
   */
  private static final int OTHER_COPY_COUNT = 6;

  /** Row headers and map entries of the tables. */
  private static final int BYTES_PER_CLUSTER = 1024;

  private static final int FIXED_BYTES_PER_THREAD = 64 << 10;

  private MemoryEstimate() {}

  static long computeModelBytes(int clusterCount, int dimensionCount, ExactSumFormat sumFormat) {
    long bytesPerValue =
        (MAX_MODEL_COUNT + OTHER_COPY_COUNT) * Float.BYTES
            + SearchContext.MAX_INDEX_COUNT * INDEX_BYTES_PER_VALUE;
    long sumBytes = (long) MAX_TABLE_COUNT * sumFormat.getRowLength() * Long.BYTES;
    return clusterCount * (bytesPerValue * dimensionCount + sumBytes + BYTES_PER_CLUSTER);
  }

  /** Counts five copies of a panel, and the digits and a panel of scores of each centroid. */
  static long computeBytesPerThread(int clusterCount, int dimensionCount) {
    return FIXED_BYTES_PER_THREAD
        + 2L * clusterCount * (dimensionCount + 4L * Panel.WIDTH)
        + (5L * dimensionCount + clusterCount) * (Panel.WIDTH + 4) * Float.BYTES;
  }
}
