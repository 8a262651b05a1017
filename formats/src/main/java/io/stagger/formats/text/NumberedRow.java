package io.stagger.formats.text;

import io.stagger.formats.Delimiter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Classifies a first row of {@code 0,1,...}, which is both the header that pandas writes for
 * unnamed columns and a common first edge. journal/numbered-header.md has the reasons.
 */
final class NumberedRow {
  enum Role {
    DATA,
    HEADER,
    AMBIGUOUS
  }

  /** That of a weighted edge. A longer numbered row is improbable as data. */
  private static final int MAX_DATA_COLUMN_COUNT = 3;

  private NumberedRow() {}

  /** Returns whether the fields from {@code firstColumn} on are 0, 1, 2 and so on. */
  static boolean isNumbered(Fields row, int firstColumn) {
    return IntStream.range(firstColumn, row.getTrimmedCount())
        .allMatch(column -> row.parseId(column) == column - firstColumn);
  }

  /** {@code others} is not empty. {@code idCount} leading columns may hold strings. */
  static Role classifyRow(Fields first, List<Fields> others, int idCount, boolean followsComment) {
    Delimiter delimiter = first.getDelimiter();
    int columnCount = first.getTrimmedCount();
    if (idCount > 0 && others.stream().allMatch(row -> hasOnlyStringIds(row, idCount))) {
      boolean hasPandasLayout =
          !followsComment && (columnCount == 1 || delimiter != Delimiter.SPACE);
      return others.size() > 1 && hasPandasLayout ? Role.HEADER : Role.AMBIGUOUS;
    }
    boolean hasFloatColumn =
        IntStream.range(0, columnCount)
            .anyMatch(column -> others.stream().allMatch(row -> isFloat(row, column)));
    if (hasFloatColumn || columnCount > MAX_DATA_COLUMN_COUNT) {
      return Role.AMBIGUOUS;
    }
    // The default format of a graph input has no header, and pandas writes no comment.
    boolean hasDefaultFormat =
        idCount > 0
            && columnCount <= 2
            && (delimiter == Delimiter.TAB || delimiter == Delimiter.SPACE || columnCount == 1);
    return hasDefaultFormat || followsComment ? Role.DATA : Role.AMBIGUOUS;
  }

  private static boolean hasOnlyStringIds(Fields row, int idCount) {
    return IntStream.range(0, Math.min(idCount, row.getCount())).noneMatch(row::isNumeric);
  }

  private static boolean isFloat(Fields row, int column) {
    return column < row.getCount()
        && row.isNumeric(column)
        && row.getText(column).matches(".*[.eE].*");
  }
}
