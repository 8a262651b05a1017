package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;

/** Indexes numeric ids with a bitmap when their range is dense, and by buckets otherwise. */
public final class NumericDictionary extends IdDictionary {
  /** The bitmap is used up to this many bits for each added id, where both cost about the same. */
  private static final int MAX_BITS_PER_ID = 256;

  private static final long MAX_BIT_COUNT = 1L << 30;

  private final List<IdColumn> columns = new ArrayList<>();
  private long idCount;
  private long lowerBound = Long.MAX_VALUE;
  private long upperBound = Long.MIN_VALUE;

  @Override
  public int[] addIds(VertexIds ids, int count) {
    long[] values = ((VertexIds.Numeric) ids).values();
    int[] lowHalves = new int[count];
    long min = lowerBound;
    long max = upperBound;
    for (int i = 0; i < count; i++) {
      lowHalves[i] = (int) values[i];
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    int[] highHalves =
        (min | max) >>> Integer.SIZE == 0 ? IntArrays.EMPTY_ARRAY : copyHighHalves(values, count);
    addColumn(new IdColumn(lowHalves, highHalves), min, max);
    return lowHalves;
  }

  private static int[] copyHighHalves(long[] values, int count) {
    int[] highHalves = new int[count];
    for (int i = 0; i < count; i++) {
      highHalves[i] = (int) (values[i] >>> Integer.SIZE);
    }
    return highHalves;
  }

  /** Adds {@code ids}, all below {@code bound}. Sorting replaces each with its index. */
  public void addIdsInPlace(int[] ids, int bound) {
    addColumn(new IdColumn(ids, IntArrays.EMPTY_ARRAY), 0, Math.max(upperBound, bound));
  }

  private void addColumn(IdColumn column, long newLowerBound, long newUpperBound) {
    columns.add(column);
    idCount += column.lowHalves().length;
    lowerBound = newLowerBound;
    upperBound = newUpperBound;
  }

  @Override
  Indexer createIndexer(List<IdDictionary> parts) {
    List<List<IdColumn>> columnsByPart = new ArrayList<>();
    long totalCount = 0;
    long minId = Long.MAX_VALUE;
    long maxId = Long.MIN_VALUE;
    for (IdDictionary part : parts) {
      NumericDictionary numeric = (NumericDictionary) part;
      columnsByPart.add(numeric.columns);
      totalCount += numeric.idCount;
      minId = Math.min(minId, numeric.lowerBound);
      maxId = Math.max(maxId, numeric.upperBound);
    }
    minId = Math.min(minId, maxId);
    // Each part has a bitmap of its own.
    long maxBitCount = Math.min(MAX_BIT_COUNT, MAX_BITS_PER_ID * totalCount / parts.size());
    return Long.compareUnsigned(maxId - minId, maxBitCount) <= 0
        ? new BitmapIndexer(columnsByPart, minId, maxId)
        : new BucketIndexer(columnsByPart, minId, maxId, totalCount);
  }
}
