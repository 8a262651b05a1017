package io.stagger.worker.graphimport.ids;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Sorts one array of keys after another by their high halves, in buffers that it reuses. */
public final class RadixSorter {
  private static final int MAX_DIGIT_BITS = 12;

  private final int passCount;
  private final int digitBits;
  private final int[] offsets;
  private long[] keys = LongArrays.EMPTY_ARRAY;
  private long[] spareKeys = LongArrays.EMPTY_ARRAY;

  /** The high half of each key has at most {@code bitCount} bits. */
  public RadixSorter(int bitCount) {
    passCount = Math.ceilDiv(bitCount, MAX_DIGIT_BITS);
    digitBits = Math.ceilDiv(bitCount, passCount);
    offsets = new int[1 << digitBits];
  }

  /** Returns the input array of the next {@link #sortKeys}. */
  public long[] reserveKeys(int keyCount) {
    keys = LongArrays.grow(keys, keyCount, 0);
    spareKeys = LongArrays.grow(spareKeys, keyCount, 0);
    return keys;
  }

  /** Returns an array that starts with the first {@code keyCount} keys, in a stable order. */
  public long[] sortKeys(int keyCount) {
    for (int pass = 0; pass < passCount; pass++) {
      int shift = Integer.SIZE + pass * digitBits;
      Arrays.fill(offsets, 0);
      countDigits(keys, keyCount, shift, offsets);
      IndexArrays.convertCountsToOffsets(offsets);
      long[] sortedKeys = spareKeys;
      scatterKeys(keys, keyCount, shift, offsets, sortedKeys);
      spareKeys = keys;
      keys = sortedKeys;
    }
    return keys;
  }

  private static void countDigits(long[] keys, int keyCount, int shift, int[] counts) {
    for (int i = 0; i < keyCount; i++) {
      counts[(int) (keys[i] >>> shift) & (counts.length - 1)]++;
    }
  }

  private static void scatterKeys(
      long[] keys, int keyCount, int shift, int[] offsets, long[] sortedKeys) {
    for (int i = 0; i < keyCount; i++) {
      long key = keys[i];
      sortedKeys[offsets[(int) (key >>> shift) & (offsets.length - 1)]++] = key;
    }
  }
}
