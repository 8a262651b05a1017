package io.stagger.worker.graphimport.ids;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Deduplicates and sorts one bucket of ids after another, in buffers that it reuses. */
final class BucketTable {
  /** A low load keeps nearly every probe sequence at length 1, and so its branch predictable. */
  private static final int SLOTS_PER_ID = 4;

  /** The distinct ids in insertion order. */
  private long[] ids = new long[16];

  /** Open addressing. A slot holds an index into {@link #ids} plus one, or zero. */
  private int[] slots = new int[SLOTS_PER_ID * ids.length];

  private int idCount;
  private int[] groupEnds = IntArrays.EMPTY_ARRAY;
  private int[] order = IntArrays.EMPTY_ARRAY;

  /** The index of each of {@link #ids}, after {@link #sortIds}. */
  private int[] indexes = IntArrays.EMPTY_ARRAY;

  /**
   * Returns the shift that maps unsigned distances from {@code minId} to {@code groupCount} groups,
   * or 2.
   */
  static int computeShift(long minId, long maxId, int groupCount) {
    long groupWidth = Long.divideUnsigned(maxId - minId, groupCount);
    return Math.min(Long.SIZE - 1, Long.SIZE - Long.numberOfLeadingZeros(groupWidth));
  }

  /** Starts the next bucket. */
  void clear() {
    if (idCount > 0) {
      Arrays.fill(slots, 0);
      idCount = 0;
    }
  }

  /** Adds the ids in a range of {@code entries}, and replaces each with its insertion number. */
  void addEntries(long[] entries, int from, int to) {
    for (int i = from; i < to; i++) {
      entries[i] = addId(entries[i]);
    }
  }

  /** Returns the distinct ids in ascending order, and numbers them from {@code firstIndex}. */
  long[] sortIds(int firstIndex) {
    if (idCount == 0) {
      return LongArrays.EMPTY_ARRAY;
    }
    computeOrder();
    long[] sortedIds = new long[idCount];
    indexes = IntArrays.grow(indexes, idCount, 0);
    for (int i = 0; i < idCount; i++) {
      sortedIds[i] = ids[order[i]];
      indexes[order[i]] = firstIndex + i;
    }
    return sortedIds;
  }

  /** Replaces the insertion numbers of {@link #addEntries} with the indexes of their ids. */
  void storeIndexes(long[] entries, int from, int to) {
    for (int i = from; i < to; i++) {
      entries[i] = indexes[(int) entries[i]];
    }
  }

  private int addId(long id) {
    int slot = findSlot(id);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    ids[idCount++] = id;
    slots[slot] = idCount;
    if (idCount == ids.length) {
      growTable();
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

  private void growTable() {
    ids = Arrays.copyOf(ids, 2 * idCount);
    slots = new int[SLOTS_PER_ID * ids.length];
    for (int i = 0; i < idCount; i++) {
      slots[findSlot(ids[i])] = i + 1;
    }
  }

  /** A counting sort on the high bits, which leaves groups of about one id if ids are uniform. */
  private void computeOrder() {
    long minId = Long.MAX_VALUE;
    long maxId = Long.MIN_VALUE;
    for (int i = 0; i < idCount; i++) {
      minId = Math.min(minId, ids[i]);
      maxId = Math.max(maxId, ids[i]);
    }
    int groupCount = 2 * idCount;
    groupEnds = IntArrays.grow(groupEnds, groupCount, 0);
    order = IntArrays.grow(order, idCount, 0);
    Arrays.fill(groupEnds, 0);
    int shift = computeShift(minId, maxId, groupCount);
    for (int i = 0; i < idCount; i++) {
      groupEnds[(int) ((ids[i] - minId) >>> shift)]++;
    }
    IndexArrays.convertCountsToOffsets(groupEnds);
    for (int i = 0; i < idCount; i++) {
      order[groupEnds[(int) ((ids[i] - minId) >>> shift)]++] = i;
    }
    for (int group = 0, start = 0; start < idCount; start = groupEnds[group++]) {
      if (groupEnds[group] - start > 1) {
        LongArrays.quickSortIndirect(order, ids, start, groupEnds[group]);
      }
    }
  }
}
