package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Indexes dense ids: the index of an id is the number of set bits before its own. */
final class BitmapIndexer implements Indexer {
  private final List<List<IdColumn>> columnsByPart;
  private final long minId;
  private final int wordCount;
  private long[] words = LongArrays.EMPTY_ARRAY;

  /** The number of set bits before each word, followed by their total. */
  private int[] firstIndexes = IntArrays.EMPTY_ARRAY;

  private int scannedPartCount;

  BitmapIndexer(List<List<IdColumn>> columnsByPart, long minId, long maxId) {
    this.columnsByPart = columnsByPart;
    this.minId = minId;
    wordCount = (int) ((maxId - minId) >>> 6) + 1;
  }

  @Override
  public void scanColumns(int part) {
    long[] partWords = new long[wordCount];
    for (IdColumn column : columnsByPart.get(part)) {
      setBits(column.lowHalves(), (int) minId, partWords);
    }
    mergeWords(partWords);
  }

  // The range is below 2^31, so the low halves alone give the distance from minId.
  private static void setBits(int[] lowHalves, int origin, long[] words) {
    for (int lowHalf : lowHalves) {
      int bit = lowHalf - origin;
      words[bit >>> 6] |= 1L << bit;
    }
  }

  private synchronized void mergeWords(long[] partWords) {
    for (int word = 0; word < words.length; word++) {
      partWords[word] |= words[word];
    }
    words = partWords;
    if (++scannedPartCount == columnsByPart.size()) {
      firstIndexes = new int[wordCount + 1];
      for (int word = 0; word < wordCount; word++) {
        firstIndexes[word + 1] = firstIndexes[word] + Long.bitCount(words[word]);
      }
    }
  }

  @Override
  public VertexIds listSegment(int part) {
    int from = findFirstWord(part);
    int to = findFirstWord(part + 1);
    long[] ids = new long[firstIndexes[to] - firstIndexes[from]];
    for (int word = from; word < to; word++) {
      listBits(
          words[word], minId + ((long) word << 6), ids, firstIndexes[word] - firstIndexes[from]);
    }
    return new VertexIds.Numeric(ids);
  }

  private int findFirstWord(int part) {
    int index = (int) ((long) firstIndexes[wordCount] * part / columnsByPart.size());
    int word = Arrays.binarySearch(firstIndexes, index);
    return word >= 0 ? word : -word - 1;
  }

  private static void listBits(long word, long firstId, long[] ids, int firstIndex) {
    int index = firstIndex;
    for (long bits = word; bits != 0; bits &= bits - 1) {
      ids[index++] = firstId + Long.numberOfTrailingZeros(bits);
    }
  }

  @Override
  public void storeIndexes(int part, int[] segmentStarts) {
    for (IdColumn column : columnsByPart.get(part)) {
      rankBits(column.lowHalves(), (int) minId, words, firstIndexes);
    }
    columnsByPart.get(part).clear();
  }

  private static void rankBits(int[] lowHalves, int origin, long[] words, int[] firstIndexes) {
    for (int i = 0; i < lowHalves.length; i++) {
      int bit = lowHalves[i] - origin;
      int word = bit >>> 6;
      lowHalves[i] = firstIndexes[word] + Long.bitCount(words[word] & ((1L << bit) - 1));
    }
  }
}
