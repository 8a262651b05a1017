package io.stagger.formats.point;

import io.stagger.api.StaggerException;
import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeSet;

/** Selects the id and the coordinates among the columns of a file. */
public final class PointColumns {
  /** A column this much wider than the next one decides every distance alone, as an id would. */
  private static final double MAX_SPREAD_RATIO = 100;

  /** The same for a column without repeats, relative to the widest column that has some. */
  private static final double MAX_UNIQUE_SPREAD_RATIO = 4;

  private PointColumns() {}

  /** Returns the schema of an input whose first file with rows has {@code head}. */
  public static InputSchema resolveSchema(FileHead head, ReadOptions options) {
    InputSchema schema = selectColumns(head, options);
    checkCoordinates(head, schema.selection(), options);
    return schema;
  }

  /** Throws if a selected coordinate may be an id, or if float32 distorts it. */
  private static void checkCoordinates(
      FileHead head, List<Integer> selection, ReadOptions options) {
    List<Integer> coordinates = options.listCoordinates(selection);
    if (options.columns().isEmpty()) {
      checkNoKeyColumn(head, coordinates, options);
    }
    List<Column> columns = coordinates.stream().map(head.columns()::get).toList();
    int distorted = options.rejectsRounding() ? Column.findDistortedColumn(columns) : -1;
    if (distorted >= 0) {
      throw head.createError(
          ("float32 changes the values of column %s by up to %.3g, which distorts distances; subtract an offset from the column,"
                  + " remove it (--columns), or pass --allow-rounding")
              .formatted(
                  head.describeColumn(coordinates.get(distorted)),
                  columns.get(distorted).roundingError()));
    }
  }

  /**
   * Returns the index in {@code file} of the id column, if there is one, and of each coordinate.
   */
  public static List<Integer> matchColumns(FileHead file, ReadOptions options) {
    InputSchema.checkSchemaHasNames(file, options);
    return InputSchema.matchColumns(file, options, head -> selectColumns(head, options));
  }

  /** Repeats the checks of {@link #resolveSchema} on the matched columns of a later file. */
  public static void checkSample(FileHead file, List<Integer> selection, ReadOptions options) {
    InputSchema schema = options.schema();
    if (schema != null
        && !schema.head().fileName().equals(file.fileName())
        && selection.size() == schema.selection().size()) {
      // The few rows of one file may differ by chance, so they only extend the schema's sample.
      List<Column> columns = new ArrayList<>(file.columns());
      for (int position = 0; position < selection.size(); position++) {
        int index = selection.get(position);
        Column expected = schema.head().columns().get(schema.selection().get(position));
        columns.set(index, expected.addSample(columns.get(index)));
      }
      checkCoordinates(
          new FileHead(file.fileName(), file.evidence(), file.header(), columns),
          selection,
          options);
    }
  }

  /** Returns the schema of one file, without the checks of {@link #resolveSchema}. */
  public static InputSchema selectColumns(FileHead head, ReadOptions options) {
    if (options.weighted()) {
      throw StaggerException.invalidInput("--weighted applies to edges; points have no weights");
    }
    if (options.hasAdjacencyLists()) {
      throw StaggerException.invalidInput("--adjacency-list applies to edges, not to points");
    }
    String idColumn = options.idColumn();
    if (options.maxBadRowCount() > 0 && idColumn == null) {
      throw StaggerException.invalidInput(
          "--max-bad-rows needs --id-column for points, since a skipped row would shift all later labels");
    }
    IdType idType = Objects.requireNonNullElse(options.idType(), IdType.INTEGER);
    if (head.isEmpty()) {
      return new InputSchema(head, List.of(), idType, "no rows");
    }
    List<Integer> selection =
        options.columns().isEmpty()
            ? new ArrayList<>(new TreeSet<>(head.listIndexes(Column.Role.KEY, Column.Role.DATA)))
            : ColumnSelection.resolveIndexes("--columns", options.columns(), head);
    List<Integer> ids =
        ColumnSelection.resolveIndexes(
            "--id-column", idColumn == null ? List.of() : List.of(idColumn), head);
    selection.removeAll(ids);
    if (ids.size() > 1 || selection.isEmpty()) {
      throw head.createError(
          "expected at most 1 id column and at least 1 coordinate, but found %d and %d"
              .formatted(ids.size(), selection.size()));
    }
    String description = CoordinateNames.describeColumns(head, selection);
    if (!ids.isEmpty()) {
      idType =
          Objects.requireNonNullElse(
              options.idType(), head.columns().get(ids.getFirst()).kind().getIdType());
      description +=
          ", id = column %s, %s ids"
              .formatted(
                  head.describeColumn(ids.getFirst()),
                  idType == IdType.STRING ? "string" : "integer");
      selection.addAll(0, ids);
    }
    return new InputSchema(head, selection, idType, description);
  }

  /** Returns infinity unless at least half of the columns have repeated values or fractions. */
  private static double findMaxUniqueSpread(FileHead head, List<Integer> indexes) {
    DoubleSummaryStatistics spreads =
        indexes.stream()
            .map(head.columns()::get)
            .filter(column -> !column.isUnique())
            .mapToDouble(Column::spread)
            .summaryStatistics();
    return 2 * spreads.getCount() >= indexes.size() && spreads.getMax() > 0
        ? MAX_UNIQUE_SPREAD_RATIO * spreads.getMax()
        : Double.POSITIVE_INFINITY;
  }

  /** Rejects a column that may identify or label a row, which would distort every distance. */
  private static void checkNoKeyColumn(FileHead head, List<Integer> indexes, ReadOptions options) {
    List<Column.Kind> kinds =
        indexes.stream().map(index -> head.columns().get(index).kind()).toList();
    int realCount = Collections.frequency(kinds, Column.Kind.REAL);
    int vectorPosition = kinds.indexOf(Column.Kind.VECTOR);
    double maxSpread =
        MAX_SPREAD_RATIO
            * indexes.stream()
                .map(index -> head.columns().get(index).spread())
                .sorted(Collections.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0.0);
    double maxUniqueSpread = findMaxUniqueSpread(head, indexes);
    SequencedMap<Integer, String> reasons = new LinkedHashMap<>();
    for (int position = 0; position < indexes.size(); position++) {
      Column column = head.columns().get(indexes.get(position));
      boolean isOuter = position == 0 || position == indexes.size() - 1;
      // A matrix without names is rarely a table, so there only a single outer column counts.
      boolean isBesideReals =
          head.hasNames()
              ? realCount > 0
              : isOuter && realCount > 1 && realCount == indexes.size() - 1;
      if (vectorPosition >= 0) {
        if (position != vectorPosition) {
          reasons.put(indexes.get(position), "it is beside a list of numbers");
        }
      } else if (column.kind() == Column.Kind.TEXT
          && realCount + Collections.frequency(kinds, Column.Kind.INTEGER) > 0) {
        reasons.put(indexes.get(position), "it holds text");
      } else if (column.role() == Column.Role.KEY) {
        reasons.put(indexes.get(position), "it is an index of the rows");
      } else if (column.kind().isInteger() && isBesideReals) {
        reasons.put(indexes.get(position), "it holds integers beside floating-point columns");
      } else if (ColumnNames.KEY.matchesName(column.name())) {
        reasons.put(indexes.get(position), "it is named like an id or a label");
      } else if (column.kind().isInteger()
          && column.roundingError() == 0
          && maxSpread > 0
          && column.spread() > maxSpread) {
        reasons.put(indexes.get(position), "its integers would outweigh all other columns");
      } else if (column.isUnique()
          && (column.kind().isInteger() || head.hasNames())
          && column.spread() > maxUniqueSpread) {
        reasons.put(
            indexes.get(position), "its integers never repeat, and outweigh the other columns");
      }
    }
    if (!reasons.isEmpty()) {
      List<Integer> others = indexes.stream().filter(index -> !reasons.containsKey(index)).toList();
      throw head.createError(
          "column %s does not look like a coordinate: %s; select the coordinates, as in %s%s"
              .formatted(
                  head.describeColumn(reasons.firstEntry().getKey()),
                  reasons.firstEntry().getValue(),
                  options.formatOption(
                      "columns", head.formatSelection(others.isEmpty() ? indexes : others)),
                  options.idColumn() == null
                          && options.sideInput() == null
                          && (head.hasNames() || head.delimiter() != null)
                      ? ", or name an id with --id-column"
                      : ""));
    }
  }
}
