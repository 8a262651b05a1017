package io.stagger.worker.graphimport.ids;

import java.util.List;

/**
 * Indexes sparse ids. It scatters them into buckets by their high bits, so that the hash table and
 * the sort of each bucket stay in the CPU cache, and gathers the indexes in the same order.
 */
final class BucketIndexer {
  private static final int MAX_BUCKET_COUNT = 1024;
  private static final int MIN_BUCKET_SIZE = 4096;

  private final long minId;
  private final int shift;
  private final int[] bucketStarts;

  /** The ids by bucket. Indexing a bucket replaces each id with its index. */
  private final long[] entries;

  BucketIndexer(long minId, long maxId, long idCount) {
    this.minId = minId;
    int bucketCount = Math.clamp(idCount / MIN_BUCKET_SIZE, 1, MAX_BUCKET_COUNT);
    shift = Long.SIZE - Long.numberOfLeadingZeros((maxId - minId) / bucketCount);
    bucketStarts = new int[getBucket(maxId) + 2];
    entries = new long[Math.toIntExact(idCount)];
  }

  /** Replaces the low halves of {@code columns} with indexes into the returned distinct ids. */
  long[] indexColumns(List<IdColumn> columns) {
    for (IdColumn column : columns) {
      countIds(column);
    }
    int bucketCount = bucketStarts.length - 1;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      bucketStarts[bucket + 1] += bucketStarts[bucket];
    }
    int[] cursors = bucketStarts.clone();
    for (IdColumn column : columns) {
      scatterIds(column, cursors);
    }
    BucketTable table = new BucketTable();
    long[][] distinctIds = new long[bucketCount][];
    int distinctCount = 0;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      distinctIds[bucket] =
          table.indexBucket(entries, bucketStarts[bucket], bucketStarts[bucket + 1], distinctCount);
      distinctCount += distinctIds[bucket].length;
    }
    for (IdColumn column : columns) {
      gatherIndexes(column, bucketStarts);
    }
    long[] allIds = new long[distinctCount];
    int offset = 0;
    for (long[] ids : distinctIds) {
      System.arraycopy(ids, 0, allIds, offset, ids.length);
      offset += ids.length;
    }
    return allIds;
  }

  private int getBucket(long id) {
    return (int) ((id - minId) >>> shift);
  }

  private void countIds(IdColumn column) {
    for (int i = 0; i < column.lowHalves().length; i++) {
      bucketStarts[getBucket(column.getId(i)) + 1]++;
    }
  }

  private void scatterIds(IdColumn column, int[] cursors) {
    for (int i = 0; i < column.lowHalves().length; i++) {
      long id = column.getId(i);
      entries[cursors[getBucket(id)]++] = id;
    }
  }

  private void gatherIndexes(IdColumn column, int[] cursors) {
    int[] indexes = column.lowHalves();
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = (int) entries[cursors[getBucket(column.getId(i))]++];
    }
  }
}
