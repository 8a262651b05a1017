package io.stagger.api.exact;

import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows of 64-bit integers by key: the sums of a round. Integer addition is associative, so a total
 * does not depend on the order or grouping of its terms. Use {@link ExactSumFormat} to store
 * floating-point sums.
 *
 * <p>A missing row of sums is all zeros. A key's sums have the same length in every iteration. Rows
 * are the unit of distribution among reducers, so split a large sum into rows of a few kilobytes.
 *
 * <p>Several threads may add at once. A read during an add may see incomplete sums.
 */
public final class RowTable {
  private static final long[] ZEROS = new long[128];

  /** A new key enlarges the cache if it is below this many times the row count. */
  private static final int CACHED_KEYS_PER_ROW = 4;

  private final ConcurrentHashMap<Long, long[]> rows = new ConcurrentHashMap<>();

  /** Some rows by their small keys. A lookup in {@link #rows} misses the CPU cache three times. */
  private volatile AtomicReferenceArray<long @Nullable []> cachedRows =
      new AtomicReferenceArray<>(0);

  private final IntFunction<long[]> rowAllocator;

  public RowTable() {
    this(long[]::new);
  }

  /** {@code rowAllocator} returns an unshared row of zeros of a given length, on any thread. */
  public RowTable(IntFunction<long[]> rowAllocator) {
    this.rowAllocator = rowAllocator;
  }

  /** Adds {@code values} times {@code sign} (1 or -1) to the row {@code key}, or creates it. */
  public void addRow(long key, long[] values, int sign) {
    long[] row = getOrCreateRow(key, values.length);
    synchronized (row) {
      addValues(row, values, sign);
    }
  }

  /** Returns the row {@code key}, or a new one of {@code length} zeros. Lock it to add to it. */
  public long[] getOrCreateRow(long key, int length) {
    AtomicReferenceArray<long @Nullable []> cache = cachedRows;
    boolean isCached = key >= 0 && key < cache.length();
    long[] row = isCached ? cache.get((int) key) : rows.get(key);
    if (row != null) {
      return row;
    }
    row = rows.computeIfAbsent(key, _ -> rowAllocator.apply(length));
    if (isCached) {
      cache.setRelease((int) key, row);
    } else if (key >= 0 && key < CACHED_KEYS_PER_ROW * rows.mappingCount()) {
      cachedRows = new AtomicReferenceArray<>(Math.toIntExact(2 * key + 1));
    }
    return row;
  }

  /** Adds every row of {@code other} times {@code sign} (1 or -1). */
  public void addAll(RowTable other, int sign) {
    other.rows.forEach((key, row) -> addRow(key, row, sign));
  }

  /** Returns the row {@code key} without copying it, or null. Callers must not modify it. */
  public long @Nullable [] findRow(long key) {
    return rows.get(key);
  }

  /** Sets the row {@code key} to {@code row}, which the table owns from then on. */
  public void putRow(long key, long[] row) {
    rows.put(key, row);
    evictRow(key);
  }

  /** Removes the row {@code key}, if it exists. No other thread may use that key meanwhile. */
  public void removeRow(long key) {
    rows.remove(key);
    evictRow(key);
  }

  /** Returns the total length of the rows. */
  public long countValues() {
    return rows.values().stream().mapToLong(row -> row.length).sum();
  }

  /** Returns the keys in ascending order. */
  public long[] listKeys() {
    return rows.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** Frees the rows that are all zeros. */
  public void removeZeroRows() {
    rows.forEach((key, row) -> {
      if (Arrays.stream(row).allMatch(value -> value == 0)) {
        removeRow(key);
      }
    });
  }

  private void evictRow(long key) {
    AtomicReferenceArray<long @Nullable []> cache = cachedRows;
    if (key >= 0 && key < cache.length()) {
      cache.set((int) key, null);
    }
  }

  private static void addValues(long[] row, long[] values, int sign) {
    if (row.length != values.length) {
      throw new IllegalArgumentException(
          "cannot add %d values to a row of length %d".formatted(values.length, row.length));
    }
    long signMask = sign < 0 ? -1 : 0;
    for (int from = 0; from < row.length; from += ZEROS.length) {
      int to = Math.min(row.length, from + ZEROS.length);
      // Low limbs are mostly zero, and the row is usually in the cache of another core.
      if (!Arrays.equals(values, from, to, ZEROS, 0, to - from)) {
        for (int index = from; index < to; index++) {
          row[index] += (values[index] ^ signMask) - signMask;
        }
      }
    }
  }
}
