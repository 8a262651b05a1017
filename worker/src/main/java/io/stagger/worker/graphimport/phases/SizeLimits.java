package io.stagger.worker.graphimport.phases;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.ImportSettings;

/** Refuses a graph that no cut can fit, because the out-edges of a vertex share one unit. */
record SizeLimits(long workerMemoryBytes, long maxBlockBytes) {
  private static final int MEMORY_BYTES_PER_OUT_EDGE = 64;
  private static final int BLOCK_BYTES_PER_OUT_EDGE = 8;
  private static final int RESULT_HEADER_BYTES = 256;

  SizeLimits(ImportSettings settings) {
    this(settings.workerMemoryBytes(), settings.maxBlockBytes());
  }

  static long estimateMemoryBytes(long edgeCount, boolean weighted) {
    return edgeCount * (MEMORY_BYTES_PER_OUT_EDGE + (weighted ? 2 * Double.BYTES : 0));
  }

  long getMaxOutDegree() {
    return Math.min(workerMemoryBytes / MEMORY_BYTES_PER_OUT_EDGE, getBlockOutDegree());
  }

  /** Returns the failure for a {@code degree} above {@link #getMaxOutDegree}. */
  StaggerException createDegreeFailure(String id, long degree, boolean isEstimate) {
    String advice =
        degree > getBlockOutDegree()
            ? "no worker size allows more than " + getBlockOutDegree()
            : "the limit grows with the --worker-memory of the smallest worker";
    return new StaggerException(
        ErrorCode.REFUSED,
        "vertex %s has %s%d out-edges, but the limit on these workers is %d; %s"
            .formatted(id, isEstimate ? "about " : "", degree, getMaxOutDegree(), advice));
  }

  StaggerException createTextFailure(String id, long degree, long textBytes, long requiredBytes) {
    return new StaggerException(
        ErrorCode.REFUSED,
        ("vertex %s has %d out-edges, whose import with %d bytes of ids needs about %d MiB of memory,"
                + " but the smallest worker has %d MiB for jobs; raise --worker-memory")
            .formatted(id, degree, textBytes, requiredBytes >> 20, workerMemoryBytes >> 20));
  }

  /** Weights and long string ids can exceed a block although every out-degree is in its limit. */
  void checkBlockBytes(long blockBytes, VertexIds ids, int edgeCount) {
    long valueBytes = RESULT_HEADER_BYTES + (long) Double.BYTES * ids.getCount();
    long requiredBytes = blockBytes;
    // The unit's result must fit in a block too. Its ids are a part of this block.
    if (requiredBytes + valueBytes > maxBlockBytes) {
      long idBytes = new ColumnWriter().writeIds(ids).toBuffer().remaining();
      requiredBytes = Math.max(requiredBytes, idBytes + valueBytes);
    }
    if (requiredBytes > maxBlockBytes) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          ("the partition that ends at vertex %s needs %d bytes for %d vertices and %d edges, but"
                  + " the limit is %d; raise --tuning partitions-per-worker, unless that vertex has"
                  + " most of these edges")
              .formatted(
                  ids.formatId(ids.getCount() - 1),
                  requiredBytes,
                  ids.getCount(),
                  edgeCount,
                  maxBlockBytes));
    }
  }

  private long getBlockOutDegree() {
    return maxBlockBytes / BLOCK_BYTES_PER_OUT_EDGE;
  }
}
