package io.stagger.formats.edge;

import io.stagger.formats.ColumnSelection;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Maps the columns of a {@link RowShape} to those of a file. */
public final class EdgeColumns {
  public static final String VALID_INTEGER_ID =
      "an integer from 0 to " + Long.MAX_VALUE + " (pass --ids string for other ids)";

  private static final Pattern SOURCE_NAME = compileIdName("source|src|from");
  private static final Pattern TARGET_NAME = compileIdName("target|dst|dest|destination|to");
  private static final Pattern VALUE_NAME = Pattern.compile("(?i)weight|value|rank|score|count");

  private EdgeColumns() {}

  /** Returns the file's column index for each id of {@code shape}, and then for its value. */
  public static int[] resolveIndexes(
      OpenSplit file, RowShape shape, ReadOptions options, List<String> names, int columnCount) {
    if (columnCount == 0 || options.columns().isEmpty()) {
      return names.size() == shape.getColumnCount()
          ? orderByName(file, shape, names)
          : IntStream.range(0, shape.getColumnCount()).toArray();
    }
    int[] indexes =
        ColumnSelection.resolveIndexes(options.columns(), file.getName(), names, columnCount);
    if (indexes.length != shape.getColumnCount()) {
      throw file.createError(
          "--columns selects %d columns, but a row of shape %s has %d"
              .formatted(indexes.length, shape, shape.getColumnCount()));
    }
    return indexes;
  }

  /** Reading a header such as {@code dst,src} by position would silently reverse every edge. */
  private static int[] orderByName(OpenSplit file, RowShape shape, List<String> names) {
    int source = shape.getIdCount() == 2 ? findColumn(names, SOURCE_NAME) : -1;
    int target = shape.getIdCount() == 2 ? findColumn(names, TARGET_NAME) : -1;
    IntStream allIndexes = IntStream.range(0, names.size());
    if (source >= 0 && target >= 0 && source != target) {
      return IntStream.concat(IntStream.of(source, target), allIndexes).distinct().toArray();
    }
    int value = shape.hasValue() ? findColumn(names, VALUE_NAME) : -1;
    int[] indexes =
        value < 0 || VALUE_NAME.matcher(names.getLast()).matches()
            ? allIndexes.toArray()
            : IntStream.concat(allIndexes.filter(index -> index != value), IntStream.of(value))
                .toArray();
    if (source != target && (source == indexes[1] || target == indexes[0])) {
      throw file.createError(
          "the column names %s contradict the order source, target; pass --columns SOURCE,TARGET%s"
              .formatted(names, shape.hasValue() ? ",WEIGHT" : ""));
    }
    return indexes;
  }

  private static Pattern compileIdName(String roles) {
    return Pattern.compile(
        "(?i)(.*[ _.-])?("
            + roles
            + ")([ _.-].*|id|node.*|vertex.*|url|page.*|(?-i)(?<=[a-z])[A-Z].*)?");
  }

  private static int findColumn(List<String> names, Pattern pattern) {
    return IntStream.range(0, names.size())
        .filter(index -> pattern.matcher(names.get(index)).matches())
        .findFirst()
        .orElse(-1);
  }
}
