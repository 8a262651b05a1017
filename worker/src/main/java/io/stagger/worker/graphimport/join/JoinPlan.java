package io.stagger.worker.graphimport.join;

import io.stagger.worker.dataset.StoredGraphMetadata;
import java.util.List;

/** What all phases of a join know. Each id belongs to one of {@code bucketCount} buckets. */
public record JoinPlan(StoredGraphMetadata graph, List<Input> inputs, int bucketCount) {
  private static final int BUCKETS_PER_THREAD = 4;
  private static final int MIN_BUCKET_VERTEX_COUNT = 1 << 15;

  /** The records, the table and the matches of a vertex, besides its id. */
  private static final int BYTES_PER_VERTEX = 64;

  /** A short text row becomes a longer record, and takes two slots of a table. */
  private static final int BYTES_PER_INPUT_BYTE = 3;

  /**
   * One set of {@code id value} rows.
   *
   * @param ignoringOption the option that sets {@code ignoresUnmatchedIds}
   */
  public record Input(String name, boolean ignoresUnmatchedIds, String ignoringOption) {}

  /** {@code inputBytes} is the size of the rows as text, and of the graph's string ids. */
  public static int chooseBucketCount(
      long vertexCount, long inputBytes, int threadCount, long taskMemoryBytes) {
    long memoryBytes = BYTES_PER_VERTEX * vertexCount + BYTES_PER_INPUT_BYTE * inputBytes;
    return Math.toIntExact(
        Math.max(
            Math.ceilDiv(memoryBytes, taskMemoryBytes),
            Math.clamp(
                vertexCount / MIN_BUCKET_VERTEX_COUNT, 1, BUCKETS_PER_THREAD * threadCount)));
  }
}
