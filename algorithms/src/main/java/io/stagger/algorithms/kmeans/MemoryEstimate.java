package io.stagger.algorithms.kmeans;

import static io.stagger.api.exact.ShardedRoundJob.RETAINED_MODEL_COUNT;

import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.NetDrifts;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.search.SearchContext;
import io.stagger.algorithms.kmeans.search.SearchShape;
import io.stagger.api.exact.ExactSumFormat;

/** Upper bounds on the heap that a job needs on one worker. See journal/model-memory.md. */
final class MemoryEstimate {
  /** Row headers and map entries of the table, the terms of scores, drifts, and padding of rows. */
  private static final int BYTES_PER_CLUSTER = 1536;

  private static final int FIXED_BYTES_PER_THREAD = 256 << 10;

  /** A score for each row of a group, and an index and a mask for each of its panels. */
  private static final int BYTES_PER_CANDIDATE =
      GroupScreen.MAX_GROUP_ROW_COUNT * Float.BYTES
          + GroupScreen.MAX_GROUP_ROW_COUNT / Panel.WIDTH * 2 * Integer.BYTES;

  /** The runtime holds a table and one encoding of it, or else this much in messages. */
  private static final int MESSAGE_BYTES_PER_VALUE = 20;

  private MemoryEstimate() {}

  /** Returns the size of a table of all clusters' sums. */
  static long computeSumBytes(int clusterCount, ExactSumFormat sumFormat) {
    return clusterCount * (sumFormat.getRowLength() + 1L) * Long.BYTES;
  }

  /** Seeding needs less: its candidates take the place of the sums, the models and the steps. */
  static long computeModelBytes(SearchShape shape, ExactSumFormat sumFormat) {
    long valueCount = (long) shape.centroidCount() * shape.dimensionCount();
    long runtimeBytes =
        Math.max(
            computeSumBytes(shape.centroidCount(), sumFormat) + valueCount * Float.BYTES,
            valueCount * MESSAGE_BYTES_PER_VALUE);
    // Beside the models, the initial centroids are an array and may be an attachment.
    int modelBytes = (RETAINED_MODEL_COUNT + 2) * Float.BYTES;
    int indexBytes = SearchContext.MAX_INDEX_COUNT * (shape.hasRemainders() ? 2 : 1);
    int prefixBytes = SearchContext.MAX_INDEX_COUNT * shape.getPrefixLength();
    // The two indexes share all steps but the newest and the oldest.
    int stepBytes = NetDrifts.MAX_STEP_COUNT + 1;
    return runtimeBytes
        + valueCount * (modelBytes + indexBytes + stepBytes)
        + (long) shape.centroidCount() * (prefixBytes + BYTES_PER_CLUSTER);
  }

  /**
   * Counts a group, its prefixes and its encoding in float32, the selection of the centroids, the
   * deferred survivors and the candidates.
   */
  static long computeBytesPerThread(SearchShape shape) {
    // The arrays of candidates double as they grow.
    long candidateCount = Math.min(ScoreBatch.MAX_CANDIDATE_COUNT, 2L * shape.centroidCount());
    return FIXED_BYTES_PER_THREAD
        + candidateCount * BYTES_PER_CANDIDATE
        + (32L + (shape.getPrefixLength() > 0 ? shape.getGroupRowCount() / 4 : 0))
            * shape.centroidCount()
        + 3L * GroupScreen.MAX_GROUP_ROW_COUNT * shape.dimensionCount() * Float.BYTES;
  }
}
