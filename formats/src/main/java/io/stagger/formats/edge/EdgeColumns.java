package io.stagger.formats.edge;

import io.stagger.api.StaggerException;
import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps the columns of a {@link RowShape} to those of a file. */
public final class EdgeColumns {
  private EdgeColumns() {}

  /**
   * Returns the schema of an input whose first file with rows has {@code head}.
   *
   * @param idType null to detect it
   */
  public static InputSchema resolveSchema(
      FileHead head, RowShape shape, @Nullable IdType idType, ReadOptions options) {
    if (options.idColumn() != null) {
      throw StaggerException.invalidInput(
          "--id-column applies to points; select the ids of a graph with --columns");
    }
    if (head.isEmpty()) {
      return new InputSchema(head, List.of(), idType == null ? IdType.INTEGER : idType, "no rows");
    }
    if (options.columns().isEmpty()
        && shape.getIdCount() == 2
        && !namesIds(head, shape, head.listIndexes(Column.Role.KEY, Column.Role.DATA))) {
      PartitionKeys.checkNoIdInPath(head, shape, options);
    }
    List<Integer> selection =
        options.columns().isEmpty()
            ? orderByName(head, shape, listDefaultColumns(head, shape, idType, options), options)
            : ColumnSelection.resolveIndexes("--columns", options.columns(), head);
    if (options.columns().isEmpty() && shape.hasValue()) {
      checkValueIsLast(head, shape, selection, idType, options);
    }
    boolean isIdList = shape == RowShape.VERTEX_VALUE && selection.size() == 1;
    if (selection.size() != shape.getColumnCount() && !isIdList) {
      throw head.createError(
          "--columns selects %d columns, but a row has %d: %s"
              .formatted(
                  selection.size(), shape.getColumnCount(), String.join(", ", shape.listRoles())));
    }
    boolean hasStringIds = false;
    StringBuilder description = new StringBuilder();
    for (int index = 0; index < selection.size(); index++) {
      hasStringIds |=
          index < shape.getIdCount()
              && getKind(head, selection.get(index)).getIdType() == IdType.STRING;
      description
          .append(shape.listRoles().get(index))
          .append(" = column ")
          .append(head.describeColumn(selection.get(index)))
          .append(", ");
    }
    IdType resolvedType =
        Objects.requireNonNullElse(idType, hasStringIds ? IdType.STRING : IdType.INTEGER);
    description.append(resolvedType == IdType.STRING ? "string ids" : "integer ids");
    return new InputSchema(head, selection, resolvedType, description.toString());
  }

  /** Returns the index in {@code file} of each id of {@code shape}, and then of its value. */
  public static List<Integer> matchColumns(
      FileHead file, RowShape shape, IdType idType, ReadOptions options) {
    List<Integer> indexes = file.listIndexes(Column.Role.DATA);
    InputSchema schema = options.schema();
    if (schema != null
        && options.columns().isEmpty()
        && namesIds(file, shape, indexes)
        && namesIds(schema.head(), shape, schema.selection())) {
      return resolveSchema(file, shape, idType, options).selection();
    }
    if (!namesIds(file, shape, indexes)
        || !moveNamedIdsFirst(file, shape, indexes).equals(indexes)) {
      InputSchema.checkSchemaHasNames(file, options);
    }
    return InputSchema.matchColumns(
        file, options, head -> resolveSchema(head, shape, idType, options));
  }

  private static List<Integer> listDefaultColumns(
      FileHead head, RowShape shape, @Nullable IdType idType, ReadOptions options) {
    List<Integer> indexes = head.listIndexes(Column.Role.KEY, Column.Role.DATA);
    // NetworkX ends each edge with its attributes, which are "{}" if it has none.
    if (indexes.size() > shape.getColumnCount()
        && !head.hasNames()
        && getKind(head, indexes.getLast()) == Column.Kind.EMPTY) {
      indexes.removeLast();
    }
    List<Integer> rowIndexes = head.listIndexes(Column.Role.ROW_INDEX);
    if (indexes.size() == 1
        && rowIndexes.size() == shape.getColumnCount() - 1
        && !rowIndexes.isEmpty()) {
      checkIndexHoldsIds(head, shape, rowIndexes.getFirst(), indexes.getFirst(), options);
      indexes.addAll(0, rowIndexes);
    }
    if (shape == RowShape.VERTEX
        && idType == IdType.INTEGER
        && indexes.size() > 1
        && indexes.stream().skip(1).allMatch(index -> getKind(head, index) == Column.Kind.TEXT)) {
      return indexes.subList(0, 1);
    }
    if (indexes.size() != shape.getColumnCount()) {
      throw head.createError(
          "expected %d columns (%s), but found %d%s%s"
              .formatted(
                  shape.getColumnCount(),
                  String.join(", ", shape.listRoles()),
                  indexes.size(),
                  head.hasNames()
                      ? " " + indexes.stream().limit(20).map(head::describeColumn).toList()
                      : "",
                  formatAdvice(head, shape, indexes, options)));
    }
    if (shape == RowShape.EDGE
        && findColumn(head, indexes, ColumnNames.VALUE) >= 0
        && head.header() == FileHead.Header.DECLARED) {
      throw head.createError(
          "one of the columns %s is named like a value, not like an id; pass %s if they are the source and the target"
              .formatted(
                  head.listNames(),
                  options.formatOption("columns", head.formatSelection(indexes))));
    }
    return indexes;
  }

  private static String formatAdvice(
      FileHead head, RowShape shape, List<Integer> indexes, ReadOptions options) {
    if (indexes.size() < shape.getColumnCount()) {
      return shape == RowShape.VERTEX_VALUE && indexes.size() == 1
          ? "; pass %s to give each id the value 1"
              .formatted(options.formatOption("columns", head.formatSelection(indexes)))
          : "";
    }
    int start = !head.hasNames() && head.columns().getFirst().role() == Column.Role.KEY ? 1 : 0;
    List<Integer> example =
        moveNamedIdsFirst(head, shape, indexes).subList(start, start + shape.getColumnCount());
    boolean isKnown = !head.hasNames() || (!shape.hasValue() && namesIds(head, shape, indexes));
    return "; select them, as in "
        + options.formatOption(
            "columns", isKnown ? head.formatSelection(example) : formatRoles(shape))
        + (shape == RowShape.EDGE ? ", or pass --weighted if the third column is a weight" : "");
  }

  /** The index of a pandas Series may hold ids, or may only number the rows of a list of ids. */
  private static void checkIndexHoldsIds(
      FileHead head, RowShape shape, int rowIndex, int dataIndex, ReadOptions options) {
    Column column = head.columns().get(dataIndex);
    boolean isSecondColumn =
        shape.hasValue()
            ? column.kind() == Column.Kind.REAL || ColumnNames.VALUE.matchesName(column.name())
            : ColumnNames.TARGET.matchesName(column.name());
    if (!isSecondColumn && getKind(head, rowIndex).isNumeric()) {
      throw head.createError(
          "the unnamed index beside column %s may hold ids or row numbers; pass %s if it holds ids%s"
              .formatted(
                  head.describeColumn(dataIndex),
                  options.formatOption(
                      "columns",
                      head.formatSelection(
                          head.listIndexes(
                              Column.Role.ROW_INDEX, Column.Role.KEY, Column.Role.DATA))),
                  formatAdvice(head, shape, List.of(dataIndex), options)
                      .replace("; pass", ", or else")));
    }
  }

  /** Reading a header such as {@code dst,src} by position would silently reverse every edge. */
  private static List<Integer> orderByName(
      FileHead head, RowShape shape, List<Integer> indexes, ReadOptions options) {
    if (!head.hasNames()) {
      return indexes;
    }
    List<Integer> valueLast = new ArrayList<>(indexes);
    int value = shape.hasValue() ? findColumn(head, indexes, ColumnNames.VALUE) : -1;
    valueLast.sort(Comparator.comparing(index -> index == value));
    List<Integer> ordered = moveNamedIdsFirst(head, shape, valueLast);
    int source = findColumn(head, ordered, ColumnNames.SOURCE);
    int target = findColumn(head, ordered, ColumnNames.TARGET);
    if (shape.getIdCount() == 2
        && (options.schema() == null || !options.schema().head().hasNames())
        && (source == target
            ? ColumnNames.isDescending(getName(head, ordered.get(0)), getName(head, ordered.get(1)))
            : (source == ordered.get(1) || target == ordered.get(0)))) {
      throw head.createError(
          "the column names %s contradict the order source, target; pass %s"
              .formatted(head.listNames(), options.formatOption("columns", formatRoles(shape))));
    }
    return ordered;
  }

  /** Throws if the last column of {@code selection} may hold ids, and an earlier one the values. */
  private static void checkValueIsLast(
      FileHead head,
      RowShape shape,
      List<Integer> selection,
      @Nullable IdType idType,
      ReadOptions options) {
    Column first = head.columns().get(selection.getFirst());
    if (namesIds(head, shape, selection)
        || findColumn(head, selection, ColumnNames.VALUE) >= 0
        || first.role() != Column.Role.DATA) {
      return;
    }
    List<Integer> reals =
        selection.stream().filter(index -> getKind(head, index) == Column.Kind.REAL).toList();
    if (reals.size() == 1
        && !reals.contains(selection.getLast())
        && (head.hasNames() || idType != IdType.STRING)) {
      throw head.createError(
          "the floating-point column %s precedes a column that may hold ids; pass %s if it holds values, or else %s"
              .formatted(
                  head.describeColumn(reals.getFirst()),
                  options.formatOption(
                      "columns",
                      head.formatSelection(
                          selection.stream()
                              .sorted(Comparator.comparing(reals::contains))
                              .toList())),
                  options.formatOption("columns", head.formatSelection(selection))));
    }
    if (shape == RowShape.VERTEX_VALUE
        && head.header() == FileHead.Header.DECLARED
        && reals.size() != 1
        && first.kind().isNumeric()) {
      throw head.createError(
          "either of the columns %s may hold the ids; pass %s if the first does, or else %s"
              .formatted(
                  selection.stream().map(head::describeColumn).toList(),
                  options.formatOption("columns", head.formatSelection(selection)),
                  options.formatOption("columns", head.formatSelection(selection.reversed()))));
    }
  }

  private static String formatRoles(RowShape shape) {
    return String.join(",", shape.listRoles()).toUpperCase(Locale.ROOT);
  }

  private static boolean namesIds(FileHead head, RowShape shape, List<Integer> indexes) {
    return !listNamedIds(head, shape, indexes).isEmpty();
  }

  private static List<Integer> moveNamedIdsFirst(
      FileHead head, RowShape shape, List<Integer> indexes) {
    return Stream.concat(listNamedIds(head, shape, indexes).stream(), indexes.stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the index of each id of {@code shape}, or an empty list unless the names identify all.
   */
  private static List<Integer> listNamedIds(FileHead head, RowShape shape, List<Integer> indexes) {
    if (shape.getIdCount() == 1) {
      int id = findColumn(head, indexes, ColumnNames.ID);
      return id >= 0 ? List.of(id) : List.of();
    }
    int source = findColumn(head, indexes, ColumnNames.SOURCE);
    int target = findColumn(head, indexes, ColumnNames.TARGET);
    return source >= 0 && target >= 0 && source != target ? List.of(source, target) : List.of();
  }

  /** Returns the only one of {@code indexes} that has such a name, or -1. */
  private static int findColumn(FileHead head, List<Integer> indexes, ColumnNames names) {
    List<Integer> matches =
        indexes.stream().filter(index -> names.matchesName(getName(head, index))).toList();
    return matches.size() == 1 ? matches.getFirst() : -1;
  }

  private static String getName(FileHead head, int index) {
    return head.columns().get(index).name();
  }

  private static Column.Kind getKind(FileHead head, int index) {
    return head.columns().get(index).kind();
  }
}
