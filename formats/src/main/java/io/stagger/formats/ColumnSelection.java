package io.stagger.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Resolves the names, indexes and index ranges of an option against one file. */
public final class ColumnSelection {
  private static final Pattern INDEX_RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

  private ColumnSelection() {}

  public static boolean isIndexRange(String column) {
    return INDEX_RANGE.matcher(column).matches();
  }

  /**
   * Returns the 0-based index of each column in {@code selection}, the value of {@code optionName}.
   */
  public static List<Integer> resolveIndexes(
      String optionName, List<String> selection, FileHead file) {
    List<String> names = file.listNames();
    List<Integer> indexes = new ArrayList<>();
    for (String column : selection) {
      List<Boolean> matches =
          names.stream()
              .map(names.contains(column) ? column::equals : column::equalsIgnoreCase)
              .toList();
      int first = matches.indexOf(true) + 1;
      int last = matches.lastIndexOf(true) + 1;
      if (first != last) {
        throw file.createError(
            "%s has '%s', which names columns %d and %d; pass an index"
                .formatted(optionName, column, first, last));
      }
      Matcher range = INDEX_RANGE.matcher(column);
      if (range.matches()) {
        if (first > 0 && range.group(2) == null && first != Integer.parseInt(column)) {
          throw file.createError(
              "%s has '%s', which is an index and the name of column %d; pass %2$s-%2$s or %3$d-%3$d"
                  .formatted(optionName, column, first));
        }
        first = Integer.parseInt(range.group(1));
        last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      }
      if (first < 1 || last < first || last > file.columns().size()) {
        throw file.createError(
            "%s names '%s', but the file has columns 1 to %d %s"
                .formatted(
                    optionName,
                    column,
                    file.columns().size(),
                    names.isEmpty() ? "and no header" : names.stream().limit(20).toList()));
      }
      IntStream.range(first - 1, last).forEach(indexes::add);
    }
    if (Set.copyOf(indexes).size() < indexes.size()) {
      throw file.createError(optionName + " selects a column more than once");
    }
    return indexes;
  }
}
