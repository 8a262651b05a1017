package io.stagger.worker.exact.state;

import io.stagger.api.exact.RowTable;
import java.lang.ref.SoftReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The rows of drained tables, for the tables of later rounds. A row lives for a whole round, so the
 * garbage collector would otherwise copy a full table to its old generation in each. Thread-safe.
 */
public final class RowPool {
  private volatile SoftReference<Queue<long[]>> zeroRows = new SoftReference<>(null);

  /** Returns an empty table that takes its rows from this pool. */
  public RowTable createTable() {
    return new RowTable(this::takeRow);
  }

  /** {@code row} must be all zeros, and in no table. */
  public void releaseRow(long[] row) {
    Queue<long[]> rows = zeroRows.get();
    if (rows == null) {
      rows = new ConcurrentLinkedQueue<>();
      zeroRows = new SoftReference<>(rows);
    }
    rows.add(row);
  }

  /** Drops a row of another length, so that the pool never outgrows the largest tables. */
  private long[] takeRow(int length) {
    Queue<long[]> rows = zeroRows.get();
    long[] row = rows == null ? null : rows.poll();
    return row != null && row.length == length ? row : new long[length];
  }
}
