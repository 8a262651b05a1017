package io.stagger.worker.graphimport.pieces;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Numbers the distinct id handles in the order of their first occurrence. */
public final class IdTable {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int BATCH_ID_COUNT = 256;

  /** A smaller table is kept sparse: a collision costs more than its size does. */
  private static final int CACHED_SLOT_COUNT = 1 << 17;

  /** Open addressing. A slot has an id's number plus 1, or is 0. */
  private int[] slots;

  /** The id with each number, from index 1. */
  private long[] ids;

  private int shift;
  private int idCount;

  private final int[] missedIndexes = new int[BATCH_ID_COUNT];

  public IdTable(int expectedIdCount) {
    this(expectedIdCount, 0);
  }

  private IdTable(int expectedIdCount, int minCapacity) {
    int slotCount = 4 * Integer.highestOneBit(Math.clamp(expectedIdCount, BATCH_ID_COUNT, 1 << 28));
    slots = new int[slotCount];
    ids = new long[Math.max(slotCount / 4, minCapacity) + 1];
    shift = Long.numberOfLeadingZeros(slotCount - 1);
  }

  /** Returns a table that holds {@code maxIdCount} ids without a copy, which would triple them. */
  public static IdTable createForAtMost(int maxIdCount) {
    return new IdTable(maxIdCount + BATCH_ID_COUNT, maxIdCount + BATCH_ID_COUNT);
  }

  /** Adds the first {@code count} of {@code values}, and returns the number of each. */
  public int[] addIds(long[] values, int count) {
    int[] numbers = new int[count];
    addIds(values, count, numbers, 0);
    return numbers;
  }

  /** As {@link #addIds(long[], int)}, but stores the numbers from {@code offset}. */
  void addIds(long[] values, int count, int[] numbers, int offset) {
    for (int from = 0; from < count; from += BATCH_ID_COUNT) {
      addBatch(values, from, Math.min(count, from + BATCH_ID_COUNT), numbers, -offset);
    }
  }

  /** Adds the first {@code count} of {@code values}, and replaces each by its number. */
  public void replaceIds(long[] values, int count) {
    int[] numbers = new int[BATCH_ID_COUNT];
    for (int from = 0; from < count; from += BATCH_ID_COUNT) {
      int to = Math.min(count, from + BATCH_ID_COUNT);
      addBatch(values, from, to, numbers, from);
      for (int index = from; index < to; index++) {
        values[index] = numbers[index - from];
      }
    }
  }

  /** Returns the number of {@code id}, or -1 if it is absent. */
  public int findNumber(long id) {
    return slots[findSlot(id)] - 1;
  }

  public int getIdCount() {
    return idCount;
  }

  /** Returns the ids by their number. */
  public long[] listIds() {
    return Arrays.copyOfRange(ids, 1, idCount + 1);
  }

  /** As {@link #listIds}, but frees the slots first. The table must not be used afterward. */
  public long[] takeIds() {
    slots = IntArrays.EMPTY_ARRAY;
    return listIds();
  }

  /**
   * A branch-free loop finds the ids that are in their first slot, so that its cache misses
   * overlap. Only the others are probed for. {@code numbers} start at the value at {@code
   * firstIndex}.
   */
  private void addBatch(long[] values, int from, int to, int[] numbers, int firstIndex) {
    ids = LongArrays.grow(ids, idCount + BATCH_ID_COUNT + 1);
    if (idCount + BATCH_ID_COUNT > slots.length / (slots.length < CACHED_SLOT_COUNT ? 8 : 2)) {
      growSlots();
    }
    int missCount = 0;
    for (int index = from; index < to; index++) {
      int entry = slots[hashId(values[index])];
      long difference = ids[entry] ^ values[index];
      numbers[index - firstIndex] = entry - 1;
      missedIndexes[missCount] = index;
      missCount += (int) ((difference | -difference | (entry - 1)) >>> 63);
    }
    for (int miss = 0; miss < missCount; miss++) {
      int index = missedIndexes[miss];
      int slot = findSlot(values[index]);
      if (slots[slot] == 0) {
        slots[slot] = ++idCount;
        ids[idCount] = values[index];
      }
      numbers[index - firstIndex] = slots[slot] - 1;
    }
  }

  private int hashId(long id) {
    return (int) (((id ^ (id >>> Integer.SIZE)) * MULTIPLIER) >>> shift);
  }

  private int findSlot(long id) {
    int slot = hashId(id);
    while (slots[slot] != 0 && ids[slots[slot]] != id) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void growSlots() {
    int slotCount = Math.multiplyExact(2, slots.length);
    // The collector may reclaim the old slots to make room for the new ones.
    slots = IntArrays.EMPTY_ARRAY;
    slots = new int[slotCount];
    shift--;
    for (int entry = 1; entry <= idCount; entry++) {
      int slot = hashId(ids[entry]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = entry;
    }
  }
}
