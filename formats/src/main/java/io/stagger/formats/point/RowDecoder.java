package io.stagger.formats.point;

import io.stagger.api.points.PointDataset;
import io.stagger.formats.IdSink;
import io.stagger.formats.file.OpenSplit;
import java.math.BigDecimal;

/** Converts the rows of a split of one format to float32. */
public interface RowDecoder {
  /** Returns the length of a row, or 0 if the file has no rows. */
  int getDimensionCount();

  /** Returns the split's number of rows, or -1 if only reading them tells. */
  default long getRowCount() {
    return -1;
  }

  /**
   * Fills {@code target} with up to {@code maxRowCount} rows, and passes the id of each, if there
   * is an id column, to {@code ids}. Returns 0 after the last row.
   */
  int decodeRows(float[] target, int maxRowCount, IdSink ids);

  /** Returns the number of rows that {@code --max-bad-rows} has skipped. */
  default long getBadRowCount() {
    return 0;
  }

  /** Returns the index in the file of the next row, or -1 if the decoder checks its own values. */
  default long getNextRowIndex() {
    return -1;
  }

  /**
   * Returns whether the float64 {@code value} is an integer that float32 rounds. From 2^53, all
   * float64 values are integers, so they do not count.
   */
  static boolean isRoundedInteger(double value) {
    return Math.abs(value) > 0x1p24
        && Math.abs(value) < 0x1p53
        && value == Math.rint(value)
        && (float) value != value;
  }

  /**
   * Returns the error message for an integer in {@code column} that float32 rounds to {@code
   * rounded}.
   */
  static String describeRoundedInteger(String column, float rounded) {
    return "column %s has an integer that float32 rounds to %s; omit the column, subtract an offset from it, or pass --allow-rounding"
        .formatted(column, new BigDecimal(rounded).toPlainString());
  }

  /** Returns {@code dimensionCount} if it is within the limit. */
  static int checkDimensionCount(OpenSplit file, long dimensionCount) {
    if (dimensionCount < 1 || dimensionCount > PointDataset.MAX_DIMENSION_COUNT) {
      throw file.createError(
          "a point has %d dimensions, but must have 1 to %d"
              .formatted(dimensionCount, PointDataset.MAX_DIMENSION_COUNT));
    }
    return (int) dimensionCount;
  }
}
