package io.stagger.worker.dataset;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A stable radix sort of values by signed 64-bit keys, which reuses its buffer. For one thread. */
public final class PairSorter {
  private static final int MAX_DIGIT_BITS = 12;

  private long[] spareWords = LongArrays.EMPTY_ARRAY;

  /** Sorts the first {@code count} {@code keys} and non-negative {@code values} in place. */
  public void sortPairs(long[] keys, int[] values, int count) {
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    int allValueBits = 0;
    for (int index = 0; index < count; index++) {
      minKey = Math.min(minKey, keys[index]);
      maxKey = Math.max(maxKey, keys[index]);
      allValueBits |= values[index];
    }
    if (minKey >= maxKey) {
      return;
    }
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey);
    int valueBits = Integer.SIZE - Integer.numberOfLeadingZeros(allValueBits);
    if (keyBits + valueBits > Long.SIZE) {
      sortByHalves(keys, values, count);
      return;
    }
    packWords(keys, values, count, minKey, valueBits);
    unpackWords(sortWords(keys, count, valueBits, keyBits), count, minKey, valueBits, keys, values);
  }

  /** Half of a key fits in a word beside any index. */
  private void sortByHalves(long[] keys, int[] values, int count) {
    long[] halves = new long[count];
    int[] order = new int[count];
    Arrays.setAll(order, index -> index);
    Arrays.setAll(halves, index -> Integer.toUnsignedLong((int) keys[index]));
    sortPairs(halves, order, count);
    Arrays.setAll(halves, index -> keys[order[index]] >> Integer.SIZE);
    sortPairs(halves, order, count);
    Arrays.setAll(halves, index -> keys[order[index]]);
    Arrays.setAll(order, index -> values[order[index]]);
    System.arraycopy(halves, 0, keys, 0, count);
    System.arraycopy(order, 0, values, 0, count);
  }

  private static void packWords(long[] keys, int[] values, int count, long minKey, int valueBits) {
    for (int index = 0; index < count; index++) {
      keys[index] = (keys[index] - minKey) << valueBits | values[index];
    }
  }

  private static void unpackWords(
      long[] words, int count, long minKey, int valueBits, long[] keys, int[] values) {
    int valueMask = (int) ((1L << valueBits) - 1);
    for (int index = 0; index < count; index++) {
      long word = words[index];
      values[index] = (int) word & valueMask;
      keys[index] = (word >>> valueBits) + minKey;
    }
  }

  /** Returns the array that has the sorted words: {@code words} or the spare one. */
  private long[] sortWords(long[] words, int count, int firstBit, int bitCount) {
    spareWords = LongArrays.grow(spareWords, count, 0);
    long[] input = words;
    long[] output = spareWords;
    int digitBits = Math.ceilDiv(bitCount, Math.ceilDiv(bitCount, MAX_DIGIT_BITS));
    for (int shift = firstBit; shift < firstBit + bitCount; shift += digitBits) {
      scatterWords(input, count, shift, countDigits(input, count, shift, digitBits), output);
      long[] sorted = output;
      output = input;
      input = sorted;
    }
    return input;
  }

  /** Returns the number of words with a smaller digit, for each digit. */
  private static int[] countDigits(long[] words, int count, int shift, int digitBits) {
    int[] counts = new int[1 << digitBits];
    for (int index = 0; index < count; index++) {
      counts[(int) (words[index] >>> shift) & (counts.length - 1)]++;
    }
    for (int digit = 0, sum = 0; digit < counts.length; digit++) {
      int digitCount = counts[digit];
      counts[digit] = sum;
      sum += digitCount;
    }
    return counts;
  }

  private static void scatterWords(
      long[] words, int count, int shift, int[] cursors, long[] output) {
    for (int index = 0; index < count; index++) {
      long word = words[index];
      output[cursors[(int) (word >>> shift) & (cursors.length - 1)]++] = word;
    }
  }
}
