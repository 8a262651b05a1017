package io.stagger.formats.point;

import io.stagger.api.points.PointDataset;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.function.Predicate;

/** Converts the rows of a split of one format to float32. */
public interface RowDecoder {
  /** Returns the length of a row, or 0 if the file has no rows. */
  int getDimensionCount();

  /** Returns the names of the selected columns, if the file has any. */
  default List<String> listColumnNames() {
    return List.of();
  }

  /** Returns the split's number of rows, or -1 if only reading them tells. */
  default long getRowCount() {
    return -1;
  }

  /** Fills {@code target} with up to {@code maxRowCount} rows. Returns 0 after the last row. */
  int decodeRows(float[] target, int maxRowCount);

  /** Returns the index in the file of the next row, or -1 if the decoder checks its own values. */
  default long getNextRowIndex() {
    return -1;
  }

  /** Rejects a column that identifies or labels a row, which would distort every distance. */
  static void checkNoKeyColumn(
      OpenSplit file, List<String> columnNames, Predicate<String> isDeclaredKey) {
    for (String name : columnNames) {
      if (isDeclaredKey.test(name)
          || name.matches(
              ".*[a-z]I[dD]|(?i:|(.*[_ ])?id|index|label|class|__index_level_0__|Unnamed: 0)")) {
        throw file.createError(
            "column '%s' does not look like a coordinate; select the coordinates with --columns"
                .formatted(name));
      }
    }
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
