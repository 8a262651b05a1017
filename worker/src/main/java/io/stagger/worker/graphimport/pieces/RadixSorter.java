package io.stagger.worker.graphimport.pieces;

import java.util.Arrays;

/**
 * A stable sort of indexes by signed 64-bit keys. It sorts by the highest bits in which the keys
 * differ, each packed into one word with its index, and then each group of equal prefixes.
 */
final class RadixSorter {
  private static final int INDEX_BITS = 31;
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
  private static final int PREFIX_BITS = 3 * DIGIT_BITS;
  private static final int MIN_RADIX_COUNT = 512;

  private RadixSorter() {}

  /** Sorts a range of {@code indexes}, which must be ascending, by their {@code keys}. */
  static void sortIndexes(long[] keys, int[] indexes, int from, int to) {
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    for (int position = from; position < to; position++) {
      minKey = Math.min(minKey, keys[indexes[position]]);
      maxKey = Math.max(maxKey, keys[indexes[position]]);
    }
    if (minKey >= maxKey) {
      return;
    }
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey);
    int shift = Math.max(0, keyBits - PREFIX_BITS);
    long[] words = new long[to - from];
    for (int position = 0; position < words.length; position++) {
      int index = indexes[from + position];
      words[position] = ((keys[index] - minKey) >>> shift << INDEX_BITS | index) ^ Long.MIN_VALUE;
    }
    words = sortWords(words, keyBits - shift);
    for (int position = 0; position < words.length; position++) {
      indexes[from + position] = (int) words[position] & Integer.MAX_VALUE;
    }
    for (int start = 0, end = 1; shift > 0 && end <= words.length; end++) {
      if (end == words.length || (words[end] ^ words[start]) >>> INDEX_BITS != 0) {
        if (end - start > 1) {
          sortIndexes(keys, indexes, from + start, from + end);
        }
        start = end;
      }
    }
  }

  private static long[] sortWords(long[] words, int prefixBits) {
    if (words.length < MIN_RADIX_COUNT) {
      Arrays.sort(words);
      return words;
    }
    long[] input = words;
    long[] output = new long[words.length];
    for (int shift = INDEX_BITS; shift < INDEX_BITS + prefixBits; shift += DIGIT_BITS) {
      sortByDigit(input, shift, output);
      long[] spare = input;
      input = output;
      output = spare;
    }
    return input;
  }

  private static void sortByDigit(long[] input, int shift, long[] output) {
    int[] cursors = new int[DIGIT_MASK + 2];
    for (long word : input) {
      cursors[getDigit(word, shift) + 1]++;
    }
    Permutations.accumulateCounts(cursors);
    for (long word : input) {
      output[cursors[getDigit(word, shift)]++] = word;
    }
  }

  private static int getDigit(long word, int shift) {
    return (int) ((word ^ Long.MIN_VALUE) >>> shift) & DIGIT_MASK;
  }
}
