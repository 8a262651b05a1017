package io.stagger.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.OpenSplit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads rows of integer or string ids from Parquet. */
final class ParquetEdgeReader implements EdgeReader {
  private final OpenSplit split;
  private final RowShape shape;
  private final IdType idType;
  private final ParquetTable table;
  private final List<ParquetColumn> columns;

  ParquetEdgeReader(OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    this.split = split;
    this.shape = shape;
    this.idType = idType;
    table = new ParquetTable(split);
    List<String> names =
        options.columns().isEmpty() ? table.listDataColumnNames() : table.listColumnNames();
    // Beside one other column, the unnamed index of pandas holds the ids.
    if (names.size() == 1 && shape.getColumnCount() == 2) {
      names =
          table.listColumnNames().stream().sorted(Comparator.comparing(names::contains)).toList();
    }
    if (options.columns().isEmpty() && names.size() != shape.getColumnCount()) {
      throw split.createError(
          "expected %d columns, but found %s%s"
              .formatted(
                  shape.getColumnCount(),
                  names.stream().limit(20).toList(),
                  names.size() > shape.getColumnCount() ? shape.getExtraColumnAdvice() : ""));
    }
    columns =
        table.selectColumns(
            names, EdgeColumns.resolveIndexes(split, shape, options, names, names.size()));
    for (ParquetColumn column : columns.subList(0, shape.getIdCount())) {
      boolean isText = column.getKind() == ParquetColumn.Kind.TEXT;
      if (column.isList() || (!isText && column.getKind() != ParquetColumn.Kind.INTEGER)) {
        throw table.createTypeError(column, "integers or strings");
      }
      if (isText && idType == IdType.INTEGER) {
        throw table.createTypeError(column, "integers, unless --ids is string");
      }
    }
    if (shape.hasValue() && (columns.getLast().isList() || !columns.getLast().isNumeric())) {
      throw table.createTypeError(columns.getLast(), "numbers");
    }
  }

  @Override
  public boolean read(EdgeBatch batch) {
    return ParquetTable.translateErrors(split, () -> readRows(batch));
  }

  private boolean readRows(EdgeBatch batch) {
    for (batch.clear(); !batch.isFull() && table.startRow(); batch.count++) {
      for (int index = 0; index < columns.size(); index++) {
        ParquetColumn column = columns.get(index);
        if (column.isNull()) {
          throw table.createValueError(column, "null", "present");
        }
        if (index < shape.getIdCount()) {
          appendId(column, index, batch);
        } else if (shape.isValidValue(column.getDouble())) {
          batch.values[batch.count] = column.getDouble();
        } else {
          throw table.createValueError(column, column.getDouble(), shape.describeValidValue());
        }
        column.consumeValue();
      }
    }
    return batch.count > 0;
  }

  private void appendId(ParquetColumn column, int idIndex, EdgeBatch batch) {
    if (idType == IdType.INTEGER) {
      long id = column.getLong();
      if (id < 0) {
        throw table.createValueError(column, column.formatInteger(), EdgeColumns.VALID_INTEGER_ID);
      }
      batch.setId(idIndex, id);
      return;
    }
    byte[] id =
        column.getKind() == ParquetColumn.Kind.TEXT
            ? column.getBytes()
            : column.formatInteger().getBytes(UTF_8);
    if (id.length == 0 || id.length > FileSplit.MAX_ROW_BYTES) {
      throw table.createValueError(column, id.length + " bytes long", "1 byte to 1 MiB long");
    }
    batch.appendTextId(id, 0, id.length);
  }

  @Override
  public Optional<IdType> inferIdType() {
    boolean hasText =
        columns.stream().anyMatch(column -> column.getKind() == ParquetColumn.Kind.TEXT);
    return Optional.of(hasText ? IdType.STRING : IdType.INTEGER);
  }

  @Override
  public void close() {
    split.close();
  }
}
