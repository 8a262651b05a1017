package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.Delimiter;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads delimited text. {@link IntegerPairParser} takes the lines of the most common form. */
final class TextEdgeReader implements EdgeReader {
  private final OpenSplit split;
  private final RowShape shape;
  private final IdType idType;
  private final TextLayout layout;
  private final int[] columns;
  private final RowCursor rows;
  private final boolean hasIntegerPairs;

  /** The header's names of the id columns, if ids are strings. */
  private final byte[][] idColumnNames;

  TextEdgeReader(OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    this.split = split;
    this.shape = shape;
    this.idType = idType;
    layout = TextLayout.detect(split, options, shape.getIdCount(), shape.getColumnCount());
    boolean readsAllColumns = options.columns().isEmpty();
    // In two columns, the index of a pandas Series holds the ids.
    int indexColumnCount =
        readsAllColumns
                && layout.hasIndexColumn()
                && layout.columnCount() > Math.min(2, shape.getColumnCount())
            ? 1
            : 0;
    List<String> names =
        layout.columnNames().subList(indexColumnCount, layout.columnNames().size());
    columns =
        IntStream.of(EdgeColumns.resolveIndexes(split, shape, options, names, layout.columnCount()))
            .map(column -> indexColumnCount + column)
            .toArray();
    int columnCount = readsAllColumns ? indexColumnCount + columns.length : layout.columnCount();
    // No number contains a blank, so a file of numbers may mix tabs and spaces.
    Delimiter delimiter =
        layout.delimiter() == Delimiter.TAB && idType == IdType.INTEGER && readsAllColumns
            ? Delimiter.SPACE
            : layout.delimiter();
    rows =
        new RowCursor(
            split,
            layout.dataStart(),
            delimiter,
            columnCount,
            idType == IdType.STRING,
            shape.getExtraColumnAdvice());
    hasIntegerPairs =
        shape == RowShape.EDGE
            && idType == IdType.INTEGER
            && columnCount == 2
            && columns[0] < columns[1];
    idColumnNames =
        IntStream.of(columns)
            .limit(idType == IdType.STRING ? shape.getIdCount() : 0)
            .filter(column -> column < layout.columnNames().size())
            .mapToObj(column -> layout.columnNames().get(column).getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  @Override
  public boolean read(EdgeBatch batch) {
    batch.clear();
    LineBuffer lines = rows.getLines();
    byte separator = layout.delimiter().getCharacter();
    while (!batch.isFull() && lines.hasLine()) {
      if (!(hasIntegerPairs && IntegerPairParser.parseLines(lines, separator, batch))
          && rows.readLine()) {
        appendRow(rows.getFields(), batch);
      }
    }
    return batch.count > 0;
  }

  /** One name alone can be a real id, but both mean that files were concatenated. */
  private boolean repeatsHeader(Fields fields) {
    return idColumnNames.length == 2
        && fields.hasContent(columns[0], idColumnNames[0])
        && fields.hasContent(columns[1], idColumnNames[1]);
  }

  private void appendRow(Fields fields, EdgeBatch batch) {
    if (repeatsHeader(fields)) {
      throw rows.createError(
          "the row repeats the header; remove it, or put '# ' before the header if the row is an edge");
    }
    for (int idIndex = 0; idIndex < shape.getIdCount(); idIndex++) {
      int column = columns[idIndex];
      if (idType == IdType.INTEGER) {
        long plainId = fields.parseId(column);
        long id = plainId >= 0 ? plainId : fields.parseFloatId(column);
        if (id < 0) {
          throw rows.createFieldError(column, EdgeColumns.VALID_INTEGER_ID);
        }
        batch.setId(idIndex, id);
      } else if (fields.getLength(column) > 0) {
        batch.appendTextId(fields.getBytes(), fields.getStart(column), fields.getLength(column));
      } else {
        throw rows.createFieldError(column, "a non-empty id");
      }
    }
    if (shape.hasValue()) {
      int column = columns[shape.getIdCount()];
      double value = fields.parseDouble(column);
      if (!shape.isValidValue(value)) {
        throw rows.createFieldError(column, shape.describeValidValue());
      }
      batch.values[batch.count] = value;
    }
    batch.count++;
  }

  /** A majority decides, so that one malformed line of integers is an error and not a string id. */
  @Override
  public Optional<IdType> inferIdType() {
    int numericMargin = 0;
    for (Fields row : layout.sampleRows()) {
      for (int idIndex = 0; idIndex < shape.getIdCount(); idIndex++) {
        if (columns[idIndex] < row.getCount()) {
          numericMargin += row.isNumeric(columns[idIndex]) ? 1 : -1;
        }
      }
    }
    return layout.sampleRows().isEmpty()
        ? Optional.empty()
        : Optional.of(numericMargin >= 0 ? IdType.INTEGER : IdType.STRING);
  }

  @Override
  public void close() {
    split.close();
  }
}
