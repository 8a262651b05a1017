package io.stagger.formats.edge;

import io.stagger.api.StaggerException;
import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import java.util.List;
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
        && !ColumnOrder.namesIds(
            head, shape, head.listIndexes(Column.Role.KEY, Column.Role.DATA))) {
      PartitionKeys.checkNoIdInPath(head, shape, options);
    }
    List<Integer> selection =
        options.columns().isEmpty()
            ? ColumnOrder.orderByName(
                head, shape, listDefaultColumns(head, shape, idType, options), options)
            : ColumnSelection.resolveIndexes("--columns", options.columns(), head);
    if (options.columns().isEmpty() && shape.hasValue() && ColumnOrder.definesOrder(options)) {
      ColumnOrder.checkValueIsLast(head, shape, selection, idType, options);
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

  /**
   * Throws if the ids of a vertex list have another form than the string ids of the edges. Each
   * would become a further vertex.
   */
  public static void checkVertexIds(InputSchema vertices, InputSchema edges, ReadOptions options) {
    if (edges.idType() != IdType.STRING || !options.checksTextIds() || vertices.head().isEmpty()) {
      return;
    }
    int index = vertices.selection().getFirst();
    Column ids = vertices.head().columns().get(index);
    List<Column> edgeIds =
        edges.selection().stream().limit(2).map(edges.head().columns()::get).toList();
    boolean hasOnlyPadding =
        ids.paddedLength() > 0
            && edgeIds.stream()
                .allMatch(
                    column -> column.paddedLength() == 0 && column.kind() != Column.Kind.DIGITS);
    // A string column of Parquet may hold numbers.
    boolean hasOnlyNumbers =
        ids.kind().isNumeric()
            && edges.head().delimiter() != null
            && edgeIds.stream().allMatch(column -> column.kind() == Column.Kind.TEXT);
    if (hasOnlyPadding || hasOnlyNumbers) {
      throw vertices
          .head()
          .createError(
              "column %s holds numbers%s, unlike the first ids of %s; spell the ids as the edges do, or pass --ids string if they are different vertices"
                  .formatted(
                      vertices.head().describeColumn(index),
                      hasOnlyPadding ? " with leading zeros" : "",
                      edges.head().fileName()));
    }
  }

  /** Returns the index in {@code file} of each id of {@code shape}, and then of its value. */
  public static List<Integer> matchColumns(
      FileHead file, RowShape shape, IdType idType, ReadOptions options) {
    List<Integer> indexes = file.listIndexes(Column.Role.DATA);
    InputSchema schema = options.schema();
    if (schema != null
        && options.columns().isEmpty()
        && ColumnOrder.namesIds(file, shape, indexes)
        && ColumnOrder.namesIds(schema.head(), shape, schema.selection())) {
      return resolveSchema(file, shape, idType, options).selection();
    }
    if (!ColumnOrder.namesIds(file, shape, indexes)
        || !ColumnOrder.moveNamedIdsFirst(file, shape, indexes).equals(indexes)) {
      InputSchema.checkSchemaHasNames(file, options);
    }
    return InputSchema.matchColumns(
        file, options, head -> resolveSchema(head, shape, idType, options));
  }

  private static List<Integer> listDefaultColumns(
      FileHead head, RowShape shape, @Nullable IdType idType, ReadOptions options) {
    if (hasOnlyLabelsInIndex(head, shape)) {
      return head.listIndexes(Column.Role.DATA);
    }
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
    if (shape == RowShape.VERTEX
        && !rowIndexes.isEmpty()
        && (!getKind(head, rowIndexes.getFirst()).isNumeric()
            || ColumnOrder.findColumn(head, indexes, ColumnNames.VALUE) >= 0)) {
      throw head.createError(
          "the ids may be in the unnamed index (column %d) or in column %s; select them with %s"
              .formatted(
                  rowIndexes.getFirst() + 1,
                  head.describeColumn(indexes.getFirst()),
                  options.formatOption("columns", ColumnOrder.formatRoles(shape))));
    }
    if (shape == RowShape.EDGE
        && ColumnOrder.findColumn(head, indexes, ColumnNames.VALUE) >= 0
        && head.header() == FileHead.Header.DECLARED) {
      throw head.createError(
          "one of the columns %s is named like a value, not like an id; pass %s if they are the source and the target"
              .formatted(
                  head.listNames(),
                  options.formatOption("columns", head.formatSelection(indexes))));
    }
    return indexes;
  }

  /**
   * Returns whether a declared index, such as {@code edge_id}, is beside all columns of an edge.
   */
  private static boolean hasOnlyLabelsInIndex(FileHead head, RowShape shape) {
    List<Integer> keys = head.listIndexes(Column.Role.KEY);
    List<Integer> data = head.listIndexes(Column.Role.DATA);
    return head.delimiter() == null
        && !keys.isEmpty()
        && shape.getIdCount() == 2
        && data.size() == shape.getColumnCount()
        && ColumnOrder.namesIds(head, shape, data)
        && Stream.of(ColumnNames.SOURCE, ColumnNames.TARGET, ColumnNames.VALUE)
            .allMatch(names -> ColumnOrder.findColumn(head, keys, names) < 0);
  }

  private static String formatAdvice(
      FileHead head, RowShape shape, List<Integer> indexes, ReadOptions options) {
    if (indexes.size() < shape.getColumnCount()) {
      return shape == RowShape.VERTEX_VALUE && indexes.size() == 1
          ? "; pass %s to give each id the value 1"
              .formatted(options.formatOption("columns", head.formatSelection(indexes)))
          : "";
    }
    if (shape == RowShape.VERTEX && head.delimiter() == Delimiter.SPACE) {
      return "; pass %s if each line is one id with spaces, or else select a column with %s"
          .formatted(
              options.formatOption("delimiter", "tab"),
              options.formatOption("columns", ColumnOrder.formatRoles(shape)));
    }
    List<Integer> example =
        ColumnOrder.moveNamedIdsFirst(head, shape, indexes).subList(0, shape.getColumnCount());
    // Users copy an example, so only names may supply one: any position may hold a row index.
    boolean isKnown =
        head.hasNames() && !shape.hasValue() && ColumnOrder.namesIds(head, shape, indexes);
    return (isKnown ? "; select them, as in " : "; select them by name or 1-based index, as in ")
        + options.formatOption(
            "columns", isKnown ? head.formatSelection(example) : ColumnOrder.formatRoles(shape))
        + (shape == RowShape.EDGE ? ", or pass --weighted if the third column is a weight" : "")
        + (shape == RowShape.EDGE && head.delimiter() != null && !head.hasNames()
            ? ", or --adjacency-list if each line is a source and its targets"
            : "");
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

  private static Column.Kind getKind(FileHead head, int index) {
    return head.columns().get(index).kind();
  }
}
