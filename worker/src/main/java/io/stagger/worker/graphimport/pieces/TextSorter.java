package io.stagger.worker.graphimport.pieces;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Sorts string ids by eight bytes at a time. It skips the prefix that a range shares, which a
 * comparison sort of URLs would read again in every comparison.
 */
final class TextSorter {
  private static final int MAX_COMPARED_COUNT = 6;
  private static final int MAX_RECURSION_DEPTH = 64;

  private final byte[] utf8;
  private final int[] starts;
  private final int[] ends;
  private final int[] order;

  /** The current eight bytes of each id. */
  private final long[] keys;

  private TextSorter(byte[] utf8, int[] offsets, long[] ids, int count) {
    this.utf8 = utf8;
    starts = new int[count];
    ends = new int[count];
    for (int index = 0; index < count; index++) {
      starts[index] = offsets[(int) ids[index]];
      ends[index] = offsets[(int) ids[index] + 1];
    }
    order = Permutations.createIdentity(count);
    keys = new long[count];
  }

  /**
   * Implements {@link IdPool#computeOrder}. Eight bytes must follow the last id of {@code utf8}.
   */
  static int[] computeOrder(byte[] utf8, int[] offsets, long[] ids, int count) {
    TextSorter sorter = new TextSorter(utf8, offsets, ids, count);
    sorter.sortRange(0, count, 0, 0);
    return sorter.order;
  }

  /** The ids of the range have the same first {@code equalBytes} when padded with zeros. */
  private void sortRange(int from, int to, int equalBytes, int depth) {
    if (to - from <= MAX_COMPARED_COUNT || depth == MAX_RECURSION_DEPTH) {
      IntArrays.quickSort(order, from, to, this::compareIndexes);
      return;
    }
    int offset = findCommonPrefix(from, to, equalBytes);
    boolean hasBytes = false;
    for (int position = from; position < to; position++) {
      int index = order[position];
      keys[index] = createKey(index, offset);
      hasBytes |= ends[index] - starts[index] > offset;
    }
    RadixSorter.sortIndexes(keys, order, from, to);
    for (int start = from, end = from + 1; end <= to; end++) {
      if (end == to || keys[order[end]] != keys[order[start]]) {
        if (end - start > 1) {
          sortRange(start, end, offset + Long.BYTES, hasBytes ? depth + 1 : MAX_RECURSION_DEPTH);
        }
        start = end;
      }
    }
  }

  private int compareIndexes(int left, int right) {
    int comparison =
        Arrays.compareUnsigned(utf8, starts[left], ends[left], utf8, starts[right], ends[right]);
    return comparison != 0 ? comparison : Integer.compare(left, right);
  }

  /** Returns the length of the range's common prefix, and at least {@code equalBytes}. */
  private int findCommonPrefix(int from, int to, int equalBytes) {
    int start = starts[order[from]];
    int length = ends[order[from]] - start;
    for (int position = from + 1; position < to && length > equalBytes; position++) {
      int index = order[position];
      int mismatch = Arrays.mismatch(utf8, start, start + length, utf8, starts[index], ends[index]);
      length = mismatch < 0 ? length : mismatch;
    }
    return Math.max(length, equalBytes);
  }

  private long createKey(int index, int offset) {
    int remainingBytes = ends[index] - starts[index] - offset;
    if (remainingBytes <= 0) {
      return Long.MIN_VALUE;
    }
    long word = Long.reverseBytes((long) PieceWriter.INT64.get(utf8, starts[index] + offset));
    long mask = remainingBytes >= Long.BYTES ? -1 : ~(-1L >>> (Byte.SIZE * remainingBytes));
    return (word & mask) ^ Long.MIN_VALUE;
  }
}
