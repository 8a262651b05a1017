package io.stagger.formats.text;

import java.util.List;

/**
 * The blanks around every string id of a column. Only blanks that all ids have can be dropped
 * without merging two spellings, such as {@code "fig "} and {@code "fig"}.
 */
record IdPadding(int leadingCount, int trailingCount) {
  static final IdPadding NONE = new IdPadding(0, 0);
  private static final IdPadding AFTER_DELIMITER = new IdPadding(1, 0);

  /** Returns the padding that {@code rows} share. One id shows only a space after a delimiter. */
  static IdPadding detect(List<Fields> rows, int column) {
    List<Fields> padded =
        rows.stream().filter(row -> column < row.getCount() && row.mayOwnBlanks(column)).toList();
    if (padded.isEmpty()) {
      return NONE;
    }
    Fields first = padded.getFirst();
    var padding =
        new IdPadding(first.countLeadingBlanks(column), first.countTrailingBlanks(column));
    boolean isSyntax =
        (column > 0 && AFTER_DELIMITER.matchesField(first, column))
            || padded.stream().anyMatch(row -> !row.getText(column).equals(first.getText(column)));
    return isSyntax && padded.stream().allMatch(row -> padding.matchesField(row, column))
        ? padding
        : NONE;
  }

  boolean matchesField(Fields row, int column) {
    return row.countLeadingBlanks(column) == leadingCount
        && row.countTrailingBlanks(column) == trailingCount;
  }
}
