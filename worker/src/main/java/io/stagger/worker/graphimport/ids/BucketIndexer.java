package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Indexes sparse ids. It scatters them into buckets by their high bits, so that the sort of each
 * bucket stays in the CPU cache.
 */
final class BucketIndexer implements Indexer {
  private static final int MAX_BUCKET_COUNT = 1024;
  private static final int MIN_BUCKET_SIZE = 4096;

  /** A larger bucket exceeds the CPU cache, unless its repeated ids are removed first. */
  private static final int MAX_SORTED_BUCKET_SIZE = 1 << 14;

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
    long bucketWidth = Long.divideUnsigned(maxId - minId, maxBucketCount);
    shift = Math.min(Long.SIZE - 1, Long.SIZE - Long.numberOfLeadingZeros(bucketWidth));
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
    long size = 0;
    for (int[] starts : bucketStartsByPart) {
      size += starts[bucket + 1] - starts[bucket];
    }
    for (int part = 0; part < entriesByPart.length; part++) {
      int[] starts = bucketStartsByPart[part];
      table.addEntries(
          entriesByPart[part], starts[bucket], starts[bucket + 1], size > MAX_SORTED_BUCKET_SIZE);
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
    long[] entries = entriesByPart[part];
    int[] starts = bucketStartsByPart[part];
    for (int segment = 1; segment < entriesByPart.length; segment++) {
      int end = starts[getFirstBucket(segment + 1)];
      for (int i = starts[getFirstBucket(segment)]; i < end; i++) {
        entries[i] += segmentStarts[segment];
      }
    }
    for (IdColumn column : columnsByPart.get(part)) {
      gatherIndexes(column.lowHalves(), entries);
    }
    entriesByPart[part] = LongArrays.EMPTY_ARRAY;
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

  /** Replaces the low half of each id with its position in {@code entries}. */
  private void scatterIds(IdColumn column, int[] cursors, long[] entries) {
    for (int i = 0; i < column.lowHalves().length; i++) {
      long id = column.getId(i);
      int position = cursors[getBucket(id)]++;
      entries[position] = id;
      column.lowHalves()[i] = position;
    }
  }

  private static void gatherIndexes(int[] positions, long[] entries) {
    for (int i = 0; i < positions.length; i++) {
      positions[i] = (int) entries[positions[i]];
    }
  }
}
