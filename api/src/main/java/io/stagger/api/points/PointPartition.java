package io.stagger.api.points;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Consecutive rows of a point dataset. Immutable.
 *
 * @param firstRow the index of the first row in the whole input
 * @param values row-major little-endian float32, all finite. It may be a heap, native or mapped
 *     segment of any alignment, such as a slice of the stored block.
 */
public record PointPartition(
    long firstRow, int rowCount, int dimensionCount, MemorySegment values) {
  /** Keeps per-row state of up to 1,024 elements within one Java array. */
  public static final int MAX_ROW_COUNT = 2_000_000;

  private static final ValueLayout.OfFloat FLOAT32 =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  public PointPartition {
    if (rowCount > MAX_ROW_COUNT
        || values.byteSize() != (long) rowCount * dimensionCount * Float.BYTES) {
      throw new IllegalArgumentException(
          "invalid partition: rowCount %d (limit %d), dimensionCount %d, %d bytes of values"
              .formatted(rowCount, MAX_ROW_COUNT, dimensionCount, values.byteSize()));
    }
  }

  /** Copies the row with the partition-local index {@code row} to {@code target[offset...]}. */
  public void copyRow(int row, float[] target, int offset) {
    copyRows(row, 1, target, offset);
  }

  /** Copies {@code count} rows, from the index {@code row} on, to {@code target[offset...]}. */
  public void copyRows(int row, int count, float[] target, int offset) {
    MemorySegment.copy(
        values,
        FLOAT32,
        (long) row * dimensionCount * Float.BYTES,
        target,
        offset,
        count * dimensionCount);
  }
}
