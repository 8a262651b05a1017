package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;

/** Indexes numeric ids with a bitmap when their range is dense, and by buckets otherwise. */
public final class NumericDictionary implements IdDictionary {
  /** The bitmap is used up to this many bits for each added id, where both cost about the same. */
  private static final int MAX_BITS_PER_ID = 256;

  private static final long MAX_BIT_COUNT = 1L << 30;

  private final List<IdColumn> columns = new ArrayList<>();
  private long idCount;
  private long minId = Long.MAX_VALUE;
  private long maxId;

  @Override
  public int[] addIds(VertexIds ids, int count) {
    long[] values = ((VertexIds.Numeric) ids).values();
    int[] lowHalves = new int[count];
    long min = minId;
    long max = maxId;
    for (int i = 0; i < count; i++) {
      lowHalves[i] = (int) values[i];
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    int[] highHalves = new int[max >>> Integer.SIZE == 0 ? 0 : count];
    for (int i = 0; i < highHalves.length; i++) {
      highHalves[i] = (int) (values[i] >>> Integer.SIZE);
    }
    addColumn(new IdColumn(lowHalves, highHalves), min, max);
    return lowHalves;
  }

  /** Adds {@code ids}, all below {@code bound}. {@link #sortIds} replaces each with its index. */
  public void addIdsInPlace(int[] ids, int bound) {
    addColumn(new IdColumn(ids, IntArrays.EMPTY_ARRAY), 0, Math.max(maxId, bound));
  }

  private void addColumn(IdColumn column, long newMinId, long newMaxId) {
    columns.add(column);
    idCount += column.lowHalves().length;
    minId = newMinId;
    maxId = newMaxId;
  }

  @Override
  public VertexIds.Numeric sortIds() {
    long[] distinctIds;
    if (idCount == 0) {
      distinctIds = new long[0];
    } else if (maxId - minId < Math.min(MAX_BIT_COUNT, MAX_BITS_PER_ID * idCount)) {
      distinctIds = new BitmapIndexer(minId, maxId).indexColumns(columns);
    } else {
      distinctIds = new BucketIndexer(minId, maxId, idCount).indexColumns(columns);
    }
    columns.clear();
    return new VertexIds.Numeric(distinctIds);
  }
}
