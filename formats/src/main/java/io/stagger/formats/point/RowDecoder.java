package io.stagger.formats.point;

import io.stagger.api.points.PointDataset;
import io.stagger.formats.IdSink;
import io.stagger.formats.QuoteSummary;
import io.stagger.formats.file.OpenSplit;
import java.util.List;

/** Converts the rows of a split of one format to float32. */
public interface RowDecoder {
  /** Returns the length of a row, or 0 if the file has no rows. */
  int getDimensionCount();

  /**
   * Returns the number of coordinates in each column, if there are several columns and one has
   * several coordinates. Otherwise returns an empty list.
   */
  default List<Integer> listColumnLengths() {
    return List.of();
  }

  /** Returns the split's number of rows, or -1 if only reading them tells. */
  default long getRowCount() {
    return -1;
  }

  /**
   * Fills {@code target} with up to {@code maxRowCount} rows, and passes the id of each, if there
   * is an id column, to {@code ids}. Returns 0 after the last row.
   */
  int decodeRows(float[] target, int maxRowCount, IdSink ids);

  /** Returns the quotes that other splits may match. Call it after the last row. */
  default QuoteSummary getQuoteSummary() {
    return QuoteSummary.EMPTY;
  }

  /** Returns the file position of the first row that {@link EmptyRows} must check, or -1. */
  default long getEmptyRowPosition() {
    return -1;
  }

  /** Returns the number of rows that the header of a text file states for all splits, or 0. */
  default long getDeclaredRowCount() {
    return 0;
  }

  /** Returns the number of rows that {@code --max-bad-rows} has skipped. */
  default long getBadRowCount() {
    return 0;
  }

  /** Returns the index in the file of the next row, or -1 if the decoder checks its own values. */
  default long getNextRowIndex() {
    return -1;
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
