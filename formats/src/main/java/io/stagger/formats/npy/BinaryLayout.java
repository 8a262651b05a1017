package io.stagger.formats.npy;

/**
 * The arrangement of the fixed-size rows of a {@link BinaryFormat}.
 *
 * @param array the elements as a 2-D array, whose row count may be {@link #UNKNOWN_ROW_COUNT}
 * @param rowPrefixBytes the size of the dimension count that starts each row of an fvecs file
 */
record BinaryLayout(NpyHeader array, int rowPrefixBytes) {
  static final long UNKNOWN_ROW_COUNT = Long.MAX_VALUE;

  long getRowCount() {
    return array.shape()[0];
  }

  int getDimensionCount() {
    return (int) array.shape()[1];
  }

  int getRowBytes() {
    return rowPrefixBytes + getDimensionCount() * array.getElementBytes();
  }

  /** Returns the first row that starts at or after {@code position}, as if in row-major order. */
  long findRow(long position) {
    return Math.clamp(Math.ceilDiv(position - array.dataStart(), getRowBytes()), 0, getRowCount());
  }
}
