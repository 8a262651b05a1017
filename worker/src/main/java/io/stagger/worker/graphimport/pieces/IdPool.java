package io.stagger.worker.graphimport.pieces;

import io.stagger.api.graph.VertexIds;

/**
 * Represents the vertex ids of one task as {@code long} handles, so that its algorithms need not
 * know their type. An integer is its own handle. Within one pool, equal ids have equal handles.
 * Integers are ordered as signed numbers, and strings by their unsigned UTF-8 bytes.
 */
public sealed interface IdPool permits IntegerIdPool, TextIdPool {
  static IdPool create(boolean textIds) {
    return textIds ? new TextIdPool() : IntegerIdPool.INTEGERS;
  }

  /** Writes the ids without their count. They are smallest if they are sorted. */
  void writeIds(long[] ids, int from, int to, PieceWriter writer);

  void readIds(PieceReader reader, long[] ids, int from, int to);

  int compareIds(long left, long right);

  /** Returns the indexes of the first {@code count} ids, by ascending id. The sort is stable. */
  int[] computeOrder(long[] ids, int count);

  /** Returns a hash that is the same in every pool. */
  long hashId(long id);

  /** Returns the length of a string id in bytes, and 0 for an integer. */
  int getTextLength(long id);

  /** Returns the handle in this pool of an {@code id} of {@code other}, which has the same type. */
  long copyId(IdPool other, long id);

  VertexIds toVertexIds(long[] ids, boolean isUnsigned);

  default long sumTextLengths(long[] ids) {
    long sum = 0;
    for (long id : ids) {
      sum += getTextLength(id);
    }
    return sum;
  }

  default void writeIdArray(long[] ids, PieceWriter writer) {
    writeIds(ids, 0, ids.length, writer.writeNumber(ids.length));
  }

  default long[] readIdArray(PieceReader reader) {
    long[] ids = new long[reader.readInt()];
    readIds(reader, ids, 0, ids.length);
    return ids;
  }

  default String formatId(long id, boolean isUnsigned) {
    return toVertexIds(new long[] {id}, isUnsigned).formatId(0);
  }
}
