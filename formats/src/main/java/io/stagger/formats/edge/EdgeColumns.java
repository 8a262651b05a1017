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

  private EdgeColumns() {}

  /** Returns the file's column index for each id of {@code shape}, and then for its value. */
  public static int[] resolveIndexes(
      OpenSplit file, RowShape shape, ReadOptions options, List<String> names, int columnCount) {
    int[] positions = IntStream.range(0, shape.getColumnCount()).toArray();
    if (columnCount == 0) {
      return positions;
    }
    if (options.columns().isEmpty()) {
      return shape.getIdCount() == 2 && names.size() == positions.length
          ? orderByName(names, positions)
          : positions;
    }
    int[] indexes =
        ColumnSelection.resolveIndexes(options.columns(), file.getName(), names, columnCount);
    if (indexes.length != positions.length) {
      throw file.createError(
          "--columns selects %d columns, but a row of shape %s has %d"
              .formatted(indexes.length, shape, positions.length));
    }
    return indexes;
  }

  /** Reading a header such as {@code dst,src} by position would silently reverse every edge. */
  private static int[] orderByName(List<String> names, int[] positions) {
    int source = findColumn(names, "(source|src|from)");
    int target = findColumn(names, "(target|dst|dest|destination|to)");
    return source < 0 || target < 0 || source == target
        ? positions
        : IntStream.concat(IntStream.of(source, target), IntStream.of(positions))
            .distinct()
            .toArray();
  }

  private static int findColumn(List<String> names, String role) {
    Pattern pattern =
        Pattern.compile(
            "(?i)(.*[ _.-])?"
                + role
                + "([ _.-].*|id|node.*|vertex.*|url|page.*|(?-i)(?<=[a-z])[A-Z].*)?");
    return IntStream.range(0, names.size())
        .filter(index -> pattern.matcher(names.get(index)).matches())
        .findFirst()
        .orElse(-1);
  }
}
