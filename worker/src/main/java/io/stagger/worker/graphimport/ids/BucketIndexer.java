package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Indexes sparse ids. It scatters them into buckets by their high bits, so that the hash table and
 * the sort of each bucket stay in the CPU cache, and gathers the indexes in the same order.
 */
final class BucketIndexer implements Indexer {
  private static final int MAX_BUCKET_COUNT = 1024;
  private static final int MIN_BUCKET_SIZE = 4096;

  private final List<List<IdColumn>> columnsByPart;
  private final long minId;
  private final int shift;
  private final int bucketCount;
  private final int[][] bucketStartsByPart;

  /**
   * The ids by bucket. Indexing a bucket replaces each id with its index in the bucket's segment.
   */
  private final long[][] entriesByPart;

  BucketIndexer(List<List<IdColumn>> columnsByPart, long minId, long maxId, long idCount) {
    this.columnsByPart = columnsByPart;
    this.minId = minId;
    int maxBucketCount = Math.clamp(idCount / MIN_BUCKET_SIZE, 1, MAX_BUCKET_COUNT);
    shift = BucketTable.computeShift(minId, maxId, maxBucketCount);
    bucketCount = getBucket(maxId) + 1;
    bucketStartsByPart = new int[columnsByPart.size()][bucketCount + 1];
    entriesByPart = new long[columnsByPart.size()][];
  }

  @Override
  public void scanColumns(int part) {
    int[] bucketStarts = bucketStartsByPart[part];
    for (IdColumn column : columnsByPart.get(part)) {
      countIds(column, bucketStarts);
    }
    IndexArrays.convertCountsToOffsets(bucketStarts);
    entriesByPart[part] = new long[bucketStarts[bucketCount]];
    int[] cursors = bucketStarts.clone();
    for (IdColumn column : columnsByPart.get(part)) {
      scatterIds(column, cursors, entriesByPart[part]);
    }
  }

  @Override
  public VertexIds listSegment(int part) {
    BucketTable table = new BucketTable();
    List<long[]> idsByBucket = new ArrayList<>();
    int idCount = 0;
    for (int bucket = getFirstBucket(part); bucket < getFirstBucket(part + 1); bucket++) {
      idsByBucket.add(indexBucket(bucket, table, idCount));
      idCount += idsByBucket.getLast().length;
    }
    LongArrayList segment = new LongArrayList(idCount);
    for (long[] ids : idsByBucket) {
      segment.addElements(segment.size(), ids);
    }
    return new VertexIds.Numeric(segment.elements());
  }

  private long[] indexBucket(int bucket, BucketTable table, int firstIndex) {
    table.clear();
    for (int part = 0; part < entriesByPart.length; part++) {
      int[] starts = bucketStartsByPart[part];
      table.addEntries(entriesByPart[part], starts[bucket], starts[bucket + 1]);
    }
    long[] ids = table.sortIds(firstIndex);
    for (int part = 0; part < entriesByPart.length; part++) {
      int[] starts = bucketStartsByPart[part];
      table.storeIndexes(entriesByPart[part], starts[bucket], starts[bucket + 1]);
    }
    return ids;
  }

  @Override
  public void storeIndexes(int part, int[] segmentStarts) {
    int[] segmentStartsByBucket = new int[bucketCount];
    for (int segment = 0; segment < entriesByPart.length; segment++) {
      Arrays.fill(
          segmentStartsByBucket,
          getFirstBucket(segment),
          getFirstBucket(segment + 1),
          segmentStarts[segment]);
    }
    for (IdColumn column : columnsByPart.get(part)) {
      gatherIndexes(column, bucketStartsByPart[part], entriesByPart[part], segmentStartsByBucket);
    }
    columnsByPart.get(part).clear();
  }

  private int getFirstBucket(int segment) {
    return bucketCount * segment / entriesByPart.length;
  }

  private int getBucket(long id) {
    return (int) ((id - minId) >>> shift);
  }

  private void countIds(IdColumn column, int[] counts) {
    for (int i = 0; i < column.lowHalves().length; i++) {
      counts[getBucket(column.getId(i))]++;
    }
  }

  private void scatterIds(IdColumn column, int[] cursors, long[] entries) {
    for (int i = 0; i < column.lowHalves().length; i++) {
      long id = column.getId(i);
      entries[cursors[getBucket(id)]++] = id;
    }
  }

  private void gatherIndexes(IdColumn column, int[] cursors, long[] entries, int[] segmentStarts) {
    int[] indexes = column.lowHalves();
    for (int i = 0; i < indexes.length; i++) {
      int bucket = getBucket(column.getId(i));
      indexes[i] = segmentStarts[bucket] + (int) entries[cursors[bucket]++];
    }
  }
}
