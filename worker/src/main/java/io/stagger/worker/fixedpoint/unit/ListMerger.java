package io.stagger.worker.fixedpoint.unit;

import java.util.List;

/** Merges lists of any order with a bitmap, so its time does not depend on their number. */
final class ListMerger {
  /** The entries of {@code values} from {@code from} inclusive to {@code to} exclusive. */
  record Range(int[] values, int from, int to) {}

  private ListMerger() {}

  /**
   * Returns the distinct values of {@code lists} in ascending order, and replaces each entry of the
   * lists by its index in the result. All values are below {@code limit}.
   */
  static int[] mergeLists(List<Range> lists, int limit) {
    long[] words = new long[Math.ceilDiv(limit, Long.SIZE)];
    for (Range list : lists) {
      markValues(list, words);
    }
    int[] ranks = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(words[word]);
    }
    int[] merged = new int[ranks[words.length]];
    for (Range list : lists) {
      rankValues(list, words, ranks, merged);
    }
    return merged;
  }

  private static void markValues(Range list, long[] words) {
    for (int index = list.from; index < list.to; index++) {
      int value = list.values[index];
      words[value >>> 6] |= 1L << value;
    }
  }

  private static void rankValues(Range list, long[] words, int[] ranks, int[] merged) {
    for (int index = list.from; index < list.to; index++) {
      int value = list.values[index];
      int rank = ranks[value >>> 6] + Long.bitCount(words[value >>> 6] & ((1L << value) - 1));
      merged[rank] = value;
      list.values[index] = rank;
    }
  }
}
