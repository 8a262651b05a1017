package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Sorts string ids by four bytes at a time. It skips the prefix that a range shares, which a
 * comparison sort of URLs would read again in every comparison.
 */
final class TextSorter {
  private static final int MAX_COMPARED_COUNT = 8;
  private static final int MAX_RECURSION_DEPTH = 64;

  private final VertexIds.Text ids;
  private final byte[] utf8;
  private final int[] offsets;

  /** The current four bytes of an id above its index. */
  private final long[] keys;

  private TextSorter(VertexIds.Text ids, int count) {
    this.ids = ids;
    utf8 = ids.utf8();
    offsets = ids.offsets();
    keys = new long[count];
    Arrays.setAll(keys, index -> index);
  }

  /** Returns the indexes of the first {@code count} of {@code ids}, in {@link IdOrder}. */
  static int[] computeOrder(VertexIds.Text ids, int count) {
    TextSorter sorter = new TextSorter(ids, count);
    sorter.sortRange(0, count, 0, 0);
    return Arrays.stream(sorter.keys).mapToInt(key -> (int) key).toArray();
  }

  /** The ids of the range have the same first {@code equalBytes} when padded with zeros. */
  private void sortRange(int from, int to, int equalBytes, int depth) {
    if (to - from <= MAX_COMPARED_COUNT || depth == MAX_RECURSION_DEPTH) {
      LongArrays.quickSort(
          keys, from, to, (left, right) -> IdOrder.compareIds(ids, (int) left, ids, (int) right));
      return;
    }
    int offset = findCommonPrefix(from, to, equalBytes);
    for (int i = from; i < to; i++) {
      keys[i] = createKey((int) keys[i], offset);
    }
    Arrays.sort(keys, from, to);
    for (int start = from, end = from + 1; end <= to; end++) {
      if (end == to || (keys[end] ^ keys[start]) >>> Integer.SIZE != 0) {
        if (end - start > 1) {
          sortRange(start, end, offset + Integer.BYTES, depth + 1);
        }
        start = end;
      }
    }
  }

  /** Returns the length of the range's common prefix, and at least {@code equalBytes}. */
  private int findCommonPrefix(int from, int to, int equalBytes) {
    int start = offsets[(int) keys[from]];
    int length = offsets[(int) keys[from] + 1] - start;
    for (int i = from + 1; i < to && length > equalBytes; i++) {
      int index = (int) keys[i];
      int mismatch =
          Arrays.mismatch(utf8, start, start + length, utf8, offsets[index], offsets[index + 1]);
      length = mismatch < 0 ? length : mismatch;
    }
    return Math.max(length, equalBytes);
  }

  private long createKey(int index, int offset) {
    int length = offsets[index + 1] - offsets[index];
    int bytes = 0;
    for (int i = offset; i < offset + Integer.BYTES; i++) {
      bytes = (bytes << Byte.SIZE) | (i < length ? utf8[offsets[index] + i] & 0xFF : 0);
    }
    return ((long) (bytes ^ Integer.MIN_VALUE) << Integer.SIZE) | index;
  }
}
