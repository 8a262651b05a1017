package io.stagger.formats.edge;

import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spark, Hive and pandas move a partition column from the files to directory names. */
final class PartitionKeys {
  private static final Pattern DIRECTORY = Pattern.compile("([^/=]+)=([^/]+)/");
  private static final Pattern TIME_OR_SHARD =
      Pattern.compile(
          "(?i).*(year|month|week|day|date|night|hour|minute|time|shard|bucket|batch|part|version).*|d[st]|run");

  private PartitionKeys() {}

  /**
   * Throws if a directory such as {@code src=7} may hold an id of the edges, in which case another
   * column of the file would be read in its place.
   */
  static void checkNoIdInPath(FileHead head, RowShape shape, ReadOptions options) {
    List<Integer> indexes = head.listIndexes(Column.Role.KEY, Column.Role.DATA);
    for (Matcher directory = DIRECTORY.matcher(head.fileName()); directory.find(); ) {
      String key = directory.group(1);
      boolean isNumber = directory.group(2).matches("-?\\d+");
      boolean mayBeId =
          head.header() == FileHead.Header.DECLARED
              && indexes.stream()
                  .anyMatch(index -> head.columns().get(index).kind().isNumeric() == isNumber);
      if ((mayBeId || ColumnNames.USUAL.matchesName(key))
          && !TIME_OR_SHARD.matcher(key).matches()) {
        throw head.createError(
            "the partition column '%s' may hold ids, but directory names are not read as values; write the table without partitioning by it%s"
                .formatted(
                    key,
                    indexes.size() < shape.getColumnCount()
                        ? ""
                        : ", or pass %s if the files have both ids"
                            .formatted(
                                options.formatOption(
                                    "columns",
                                    indexes.size() == shape.getColumnCount()
                                        ? head.formatSelection(indexes)
                                        : "LIST"))));
      }
    }
  }
}
