package io.stagger.formats.text;

import io.stagger.formats.Delimiter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Classifies a first row of {@code 0,1,...}, which is both the header that pandas writes for
 * unnamed columns and a common first edge. journal/numbered-header.md has the reasons.
 */
final class NumberedRow {
  /** What the rows below say about the first row. */
  enum Role {
    DATA,
    HEADER,
    AMBIGUOUS
  }

  private static final int MAX_DATA_COLUMN_COUNT = 3;

  /** Tab is the default format's delimiter and not that of pandas, so it needs more evidence. */
  private static final int MIN_TAB_ROW_COUNT = 16;

  private static final int MAX_ADJACENT_ID = 2;
  private static final int MAX_SORTED_SUCCESSOR_ID = 10;

  private NumberedRow() {}

  /** Returns whether the fields from {@code firstColumn} on are 0, 1, 2 and so on. */
  static boolean isNumbered(Fields row, int firstColumn) {
    return IntStream.range(firstColumn, row.getTrimmedCount())
        .allMatch(column -> row.parseId(column) == column - firstColumn);
  }

  /**
   * {@code others} is not empty. {@code idCount} leading columns may hold strings. pandas writes no
   * comment before its header.
   */
  static Role classifyRow(Fields first, List<Fields> others, int idCount, boolean followsComment) {
    Delimiter delimiter = first.getDelimiter();
    int columnCount = first.getTrimmedCount();
    boolean hasPandasLayout = !followsComment && (columnCount == 1 || delimiter != Delimiter.SPACE);
    if (idCount > 0 && others.stream().allMatch(row -> hasOnlyStringIds(row, idCount))) {
      return others.size() > 1 && hasPandasLayout ? Role.HEADER : Role.AMBIGUOUS;
    }
    if (columnCount > MAX_DATA_COLUMN_COUNT
        || (columnCount > 1 && others.stream().allMatch(row -> isFloat(row, 0)))) {
      return Role.AMBIGUOUS;
    }
    if (columnCount == 1
        || !hasPandasLayout
        || others.size() < (delimiter == Delimiter.TAB ? MIN_TAB_ROW_COUNT : 2)) {
      return Role.DATA;
    }
    boolean hasFloatColumn =
        IntStream.range(0, columnCount)
            .anyMatch(column -> others.stream().allMatch(row -> isFloat(row, column)));
    if (hasFloatColumn || (delimiter != Delimiter.TAB && isOnlyDuplicate(first, others))) {
      return Role.AMBIGUOUS;
    }
    // A list of vertex values is any subset of the ids, so their order is no evidence.
    return idCount == 1 || continuesFromZero(others) ? Role.DATA : Role.AMBIGUOUS;
  }

  /** The header above a sorted list that has the edge 0,1 looks like the list's only duplicate. */
  private static boolean isOnlyDuplicate(Fields first, List<Fields> others) {
    return listTexts(first).equals(listTexts(others.getFirst()))
        && others.stream().map(NumberedRow::listTexts).distinct().count() == others.size();
  }

  private static List<String> listTexts(Fields row) {
    return IntStream.range(0, row.getTrimmedCount()).mapToObj(row::getText).toList();
  }

  /**
   * An edge list starts with 0,1 because it is sorted, or its ids are in order of first appearance.
   * Either way the next edge has a small id too.
   */
  private static boolean continuesFromZero(List<Fields> rows) {
    return IntStream.range(0, 2)
        .anyMatch(column ->
            Math.abs(parseNumber(rows.getFirst(), column))
                <= (isSorted(rows, column) ? MAX_SORTED_SUCCESSOR_ID : MAX_ADJACENT_ID));
  }

  private static boolean isSorted(List<Fields> rows, int column) {
    return IntStream.range(1, rows.size())
        .allMatch(index ->
            parseNumber(rows.get(index - 1), column) <= parseNumber(rows.get(index), column));
  }

  private static boolean hasOnlyStringIds(Fields row, int idCount) {
    return IntStream.range(0, Math.min(idCount, row.getCount())).noneMatch(row::isNumeric);
  }

  private static boolean isFloat(Fields row, int column) {
    return !Double.isNaN(parseNumber(row, column)) && row.getText(column).matches(".*[.eE].*");
  }

  private static double parseNumber(Fields row, int column) {
    return column < row.getCount() ? row.parseDouble(column) : Double.NaN;
  }
}
