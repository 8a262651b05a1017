package io.stagger.worker.graphimport.pieces;

import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.HashCommon;

/** Integer ids, which are their own handles. */
public final class IntegerIdPool implements IdPool {
  /** The only instance, which also serves for indexes and labels. */
  public static final IdPool INTEGERS = new IntegerIdPool();

  private IntegerIdPool() {}

  @Override
  public void writeIds(long[] ids, int from, int to, PieceWriter writer) {
    writer.writeDeltas(ids, from, to);
  }

  @Override
  public void readIds(PieceReader reader, long[] ids, int from, int to) {
    reader.readDeltas(ids, from, to);
  }

  @Override
  public int compareIds(long left, long right) {
    return Long.compare(left, right);
  }

  @Override
  public int[] computeOrder(long[] ids, int count) {
    int[] order = Permutations.createIdentity(count);
    RadixSorter.sortIndexes(ids, order, 0, count);
    return order;
  }

  @Override
  public long hashId(long id) {
    return HashCommon.murmurHash3(id + 0x9E3779B97F4A7C15L);
  }

  @Override
  public int getTextLength(long id) {
    return 0;
  }

  @Override
  public long copyId(IdPool other, long id) {
    return id;
  }

  @Override
  public VertexIds toVertexIds(long[] ids, boolean isUnsigned) {
    return new VertexIds.Numeric(ids, isUnsigned);
  }
}
