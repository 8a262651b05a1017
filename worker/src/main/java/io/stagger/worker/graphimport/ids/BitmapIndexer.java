package io.stagger.worker.graphimport.ids;

import java.util.List;

/** Indexes dense ids: the index of an id is the number of set bits before its own. */
final class BitmapIndexer {
  private final long minId;
  private final long[] words;
  private final int[] firstIndexes;

  BitmapIndexer(long minId, long maxId) {
    this.minId = minId;
    words = new long[(int) ((maxId - minId) >>> 6) + 1];
    firstIndexes = new int[words.length];
  }

  /** Replaces the low halves of {@code columns} with indexes into the returned distinct ids. */
  long[] indexColumns(List<IdColumn> columns) {
    for (IdColumn column : columns) {
      setBits(column);
    }
    long[] distinctIds = listIds(countBits());
    for (IdColumn column : columns) {
      storeIndexes(column);
    }
    return distinctIds;
  }

  // The range is below 2^31, so the low halves alone give the distance from minId.
  private void setBits(IdColumn column) {
    for (int lowHalf : column.lowHalves()) {
      int bit = lowHalf - (int) minId;
      words[bit >>> 6] |= 1L << bit;
    }
  }

  private int countBits() {
    int bitCount = 0;
    for (int word = 0; word < words.length; word++) {
      firstIndexes[word] = bitCount;
      bitCount += Long.bitCount(words[word]);
    }
    return bitCount;
  }

  private long[] listIds(int idCount) {
    long[] ids = new long[idCount];
    int index = 0;
    for (int word = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        ids[index++] = minId + ((long) word << 6) + Long.numberOfTrailingZeros(bits);
      }
    }
    return ids;
  }

  private void storeIndexes(IdColumn column) {
    int[] indexes = column.lowHalves();
    for (int i = 0; i < indexes.length; i++) {
      int bit = indexes[i] - (int) minId;
      int word = bit >>> 6;
      indexes[i] = firstIndexes[word] + Long.bitCount(words[word] & ((1L << bit) - 1));
    }
  }
}
