package io.stagger.worker.graphimport.ids;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Sorts and numbers one bucket of ids after another, in buffers that it reuses. */
final class BucketTable {
  /** A low load keeps nearly every probe sequence at length 1, and so its branch predictable. */
  private static final int SLOTS_PER_ID = 4;

  /** The radix sort orders ids by this many leading bits, which few distinct ids share. */
  private static final int PREFIX_BITS = 20;

  private final RadixSorter sorter = new RadixSorter(PREFIX_BITS);

  /** The ids in insertion order. */
  private long[] ids = new long[16];

  /** Open addressing. A slot holds an index into {@link #ids} plus one, or zero. */
  private int[] slots = new int[SLOTS_PER_ID * ids.length];

  private final int[] candidates = new int[512];
  private final int[] missedEntries = new int[candidates.length];
  private boolean hasUsedSlots;
  private int idCount;

  /** The index of each of {@link #ids}, after {@link #sortIds}. */
  private int[] indexes = IntArrays.EMPTY_ARRAY;

  /** Starts the next bucket. */
  void clear() {
    if (hasUsedSlots) {
      Arrays.fill(slots, 0);
    }
    hasUsedSlots = false;
    idCount = 0;
  }

  /**
   * Adds the ids in a range of {@code entries}, and replaces each with its insertion number.
   *
   * @param deduplicates whether a hash table keeps repeated ids out of the sort; equal for a bucket
   */
  void addEntries(long[] entries, int from, int to, boolean deduplicates) {
    if (deduplicates) {
      hasUsedSlots |= from < to;
      for (int start = from; start < to; start += missedEntries.length) {
        addBatch(entries, start, Math.min(to, start + missedEntries.length));
      }
      return;
    }
    ids = LongArrays.grow(ids, idCount + to - from, idCount);
    System.arraycopy(entries, from, ids, idCount, to - from);
    for (int i = from; i < to; i++) {
      entries[i] = (long) idCount + i - from;
    }
    idCount += to - from;
  }

  /** Returns the distinct ids in ascending order, and numbers them from {@code firstIndex}. */
  long[] sortIds(int firstIndex) {
    if (idCount == 0) {
      return LongArrays.EMPTY_ARRAY;
    }
    createKeys(sorter.reserveKeys(idCount));
    long[] keys = sorter.sortKeys(idCount);
    for (int key = findInversion(keys, 1); key < idCount; ) {
      key = findInversion(keys, sortEqualPrefixes(keys, key));
    }
    indexes = IntArrays.grow(indexes, idCount, 0);
    return Arrays.copyOf(keys, numberIds(keys, firstIndex));
  }

  /** Returns the index of the id with each insertion number. */
  int[] getIndexes() {
    return indexes;
  }

  /** Replaces the insertion numbers of {@link #addEntries} with the indexes of their ids. */
  void storeIndexes(long[] entries, int from, int to) {
    for (int i = from; i < to; i++) {
      entries[i] = indexes[(int) entries[i]];
    }
  }

  /** Tries the first slot of all entries without a branch, so that their cache misses overlap. */
  private void addBatch(long[] entries, int from, int to) {
    for (int i = from; i < to; i++) {
      int number = slots[(int) HashCommon.mix(entries[i]) & (slots.length - 1)] - 1;
      long difference = ids[number & ~(number >> 31)] ^ entries[i];
      candidates[i - from] = number | (int) ((difference | -difference) >> 63);
    }
    int missCount = 0;
    for (int i = from; i < to; i++) {
      int number = candidates[i - from];
      long missMask = number >> 31;
      entries[i] = (entries[i] & missMask) | (number & ~missMask);
      missedEntries[missCount] = i;
      missCount += number >>> 31;
    }
    for (int miss = 0; miss < missCount; miss++) {
      entries[missedEntries[miss]] = addId(entries[missedEntries[miss]]);
    }
  }

  private int addId(long id) {
    int slot = findSlot(id);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    ids = LongArrays.grow(ids, idCount + 1);
    ids[idCount++] = id;
    slots[slot] = idCount;
    if (idCount == slots.length / SLOTS_PER_ID) {
      growSlots();
    }
    return idCount - 1;
  }

  private int findSlot(long id) {
    int slot = (int) HashCommon.mix(id) & (slots.length - 1);
    while (slots[slot] != 0 && ids[slots[slot] - 1] != id) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void growSlots() {
    slots = new int[2 * slots.length];
    for (int i = 0; i < idCount; i++) {
      slots[findSlot(ids[i])] = i + 1;
    }
  }

  /** A key has the prefix of an id's distance from the smallest id above its insertion number. */
  private void createKeys(long[] keys) {
    long minId = Long.MAX_VALUE;
    long maxId = Long.MIN_VALUE;
    for (int i = 0; i < idCount; i++) {
      minId = Math.min(minId, ids[i]);
      maxId = Math.max(maxId, ids[i]);
    }
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxId - minId) - PREFIX_BITS);
    for (int i = 0; i < idCount; i++) {
      keys[i] = (((ids[i] - minId) >>> shift) << Integer.SIZE) | i;
    }
  }

  /** Returns the first key from {@code from} on whose id is below that of its predecessor. */
  private int findInversion(long[] keys, int from) {
    long previousId = ids[(int) keys[from - 1]];
    for (int key = from; key < idCount; key++) {
      long id = ids[(int) keys[key]];
      if (id < previousId) {
        return key;
      }
      previousId = id;
    }
    return idCount;
  }

  /** Sorts the keys that have the prefix of {@code keys[key]} by id, and returns their end. */
  private int sortEqualPrefixes(long[] keys, int key) {
    long prefix = keys[key] >>> Integer.SIZE;
    int from = key;
    int to = key;
    while (from > 0 && keys[from - 1] >>> Integer.SIZE == prefix) {
      from--;
    }
    while (to < idCount && keys[to] >>> Integer.SIZE == prefix) {
      to++;
    }
    LongArrays.quickSort(
        keys, from, to, (left, right) -> Long.compare(ids[(int) left], ids[(int) right]));
    return to;
  }

  /** Overwrites {@code keys} with the distinct ids, and returns their count. */
  private int numberIds(long[] keys, int firstIndex) {
    long previousId = ids[(int) keys[0]];
    int index = 0;
    for (int key = 0; key < idCount; key++) {
      int number = (int) keys[key];
      long id = ids[number];
      long difference = id ^ previousId;
      index += (int) ((difference | -difference) >>> 63);
      keys[index] = id;
      indexes[number] = firstIndex + index;
      previousId = id;
    }
    return index + 1;
  }
}
