package io.stagger.formats.text;

import io.stagger.formats.ColumnSelection;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.RowDecoder;
import java.util.List;
import java.util.stream.IntStream;

/** Decodes one point a line. A value is rounded to float64 and then to float32, as NumPy does. */
final class TextRowDecoder implements RowDecoder {
  private final int[] columns;
  private final List<String> headerNames;
  private final RowCursor rows;

  TextRowDecoder(OpenSplit split, ReadOptions options) {
    TextLayout layout = TextLayout.detect(split, options, 0, 2);
    if (options.columns().isEmpty() || layout.columnCount() == 0) {
      int firstColumn = layout.hasIndexColumn() ? 1 : 0;
      RowDecoder.checkNoKeyColumn(
          split,
          layout.columnNames().subList(firstColumn, layout.columnNames().size()),
          _ -> false);
      columns = IntStream.range(firstColumn, layout.columnCount()).toArray();
    } else {
      columns =
          ColumnSelection.resolveIndexes(
              options.columns(), split.getName(), layout.columnNames(), layout.columnCount());
    }
    headerNames = layout.columnNames();
    if (columns.length > 0) {
      RowDecoder.checkDimensionCount(split, columns.length);
    }
    rows =
        new RowCursor(
            split, layout.dataStart(), layout.delimiter(), layout.columnCount(), false, "");
  }

  @Override
  public int getDimensionCount() {
    return columns.length;
  }

  @Override
  public List<String> listColumnNames() {
    return IntStream.of(columns)
        .filter(column -> column < headerNames.size())
        .mapToObj(headerNames::get)
        .toList();
  }

  @Override
  public int decodeRows(float[] target, int maxRowCount) {
    int rowCount = 0;
    while (rowCount < maxRowCount && rows.getLines().hasLine()) {
      if (rows.readLine()) {
        decodeRow(rows.getFields(), target, rowCount++ * columns.length);
      }
    }
    return rowCount;
  }

  private void decodeRow(Fields fields, float[] target, int offset) {
    for (int dimension = 0; dimension < columns.length; dimension++) {
      float value = (float) fields.parseDouble(columns[dimension]);
      if (!Float.isFinite(value)) {
        throw rows.createFieldError(columns[dimension], "a finite float32 number");
      }
      target[offset + dimension] = value;
    }
  }
}
