package io.stagger.formats.parquet;

import io.stagger.formats.ColumnSelection;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.RowDecoder;
import java.util.List;
import java.util.stream.IntStream;

/** Decodes points from Parquet: the concatenation of numeric columns and lists of numbers. */
final class ParquetRowDecoder implements RowDecoder {
  private final OpenSplit split;
  private final ParquetTable table;
  private final List<ParquetColumn> columns;
  private final int[] valueCounts;
  private final int dimensionCount;

  ParquetRowDecoder(OpenSplit split, ReadOptions options) {
    this.split = split;
    table = new ParquetTable(split);
    boolean readsAllColumns = options.columns().isEmpty();
    List<String> names = readsAllColumns ? table.listDataColumnNames() : table.listColumnNames();
    if (readsAllColumns) {
      RowDecoder.checkNoKeyColumn(split, names, table::isPandasIndex);
    }
    columns =
        table.selectColumns(
            names,
            readsAllColumns
                ? IntStream.range(0, names.size()).toArray()
                : ColumnSelection.resolveIndexes(
                    options.columns(), split.getName(), names, names.size()));
    for (ParquetColumn column : columns) {
      if (!column.isNumeric()) {
        throw table.createTypeError(column, "numbers");
      }
      if (readsAllColumns && column.isList() && columns.size() > 1) {
        throw split.createError(
            "the file has other columns beside the list '%s'; select the coordinates with --columns"
                .formatted(column.getName()));
      }
    }
    valueCounts =
        columns.stream()
            .mapToInt(column -> Math.toIntExact(table.getValuesPerRow(column)))
            .toArray();
    dimensionCount =
        table.getRowCount() == 0
            ? 0
            : RowDecoder.checkDimensionCount(split, IntStream.of(valueCounts).asLongStream().sum());
  }

  @Override
  public int getDimensionCount() {
    return dimensionCount;
  }

  @Override
  public long getRowCount() {
    return table.getRowCount();
  }

  @Override
  public List<String> listColumnNames() {
    return columns.stream().map(ParquetColumn::getName).toList();
  }

  @Override
  public int decodeRows(float[] target, int maxRowCount) {
    return ParquetTable.translateErrors(split, () -> readRows(target, maxRowCount));
  }

  private int readRows(float[] target, int maxRowCount) {
    int rowCount = 0;
    for (int offset = 0; rowCount < maxRowCount && table.startRow(); rowCount++) {
      for (int index = 0; index < valueCounts.length; index++) {
        readValues(columns.get(index), valueCounts[index], target, offset);
        offset += valueCounts[index];
      }
    }
    return rowCount;
  }

  private void readValues(ParquetColumn column, int expectedCount, float[] target, int offset) {
    int count = 0;
    do {
      float value = column.isNull() ? Float.NaN : (float) column.getDouble();
      if (!Float.isFinite(value)) {
        throw table.createValueError(
            column,
            column.isNull() ? "null or empty" : column.getDouble(),
            "a finite float32 number");
      }
      target[offset + Math.min(count++, expectedCount - 1)] = value;
      column.consumeValue();
    } while (column.continuesRow());
    if (count != expectedCount) {
      throw table.createValueError(
          column,
          "a list of length " + count,
          "of one length in all rows (the mean is %d)".formatted(expectedCount));
    }
  }
}
