package io.stagger.algorithms.kmeans;

import static io.stagger.api.exact.ExactRoundJob.MAX_MODEL_COUNT;
import static io.stagger.api.exact.ExactRoundJob.MAX_TABLE_COUNT;

import io.stagger.algorithms.kmeans.centroids.CentroidHistory;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.search.PointTile;

/** Upper bounds on the heap that a job needs on one worker. See journal/model-memory.md. */
final class MemoryEstimate {
  /** A model has each value in float32, and encoded for each of the two scorers. */
  private static final int MODEL_BYTES_PER_VALUE = 4 + 4 + 3;

  /**
   * Float32 copies of the centroids outside models and the history: 3 of the initial ones, 6 in a
   * checkpoint and its blocks, and 1 for grouping.
   */
  private static final int OTHER_COPY_COUNT = 10;

  /** Row headers and map entries of the tables, and the drifts between each pair of models. */
  private static final int BYTES_PER_CLUSTER = 3072;

  private static final int FIXED_BYTES_PER_THREAD = 256 << 10;

  private MemoryEstimate() {}

  static long computeModelBytes(JobContext context) {
    long bytesPerValue =
        MAX_MODEL_COUNT * MODEL_BYTES_PER_VALUE
            + (CentroidHistory.CAPACITY + OTHER_COPY_COUNT) * Float.BYTES;
    long sumBytes = (long) MAX_TABLE_COUNT * context.clusterFormat.getRowLength() * Long.BYTES;
    return context.settings.clusterCount()
        * (bytesPerValue * context.dataset.dimensionCount() + sumBytes + BYTES_PER_CLUSTER);
  }

  /** Counts the values of a tile, their encoding, and that of a panel. */
  static long computeBytesPerThread(int dimensionCount) {
    return FIXED_BYTES_PER_THREAD
        + (2L * PointTile.getRowCapacity(dimensionCount) + ScoreBatch.COLUMN_COUNT)
            * dimensionCount
            * Float.BYTES;
  }
}
