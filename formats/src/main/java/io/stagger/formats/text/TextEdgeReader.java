package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import java.util.Arrays;

/** Reads delimited text. {@link IntegerPairParser} takes the lines of the most common form. */
final class TextEdgeReader implements EdgeReader {
  private final OpenSplit split;
  private final RowShape shape;
  private final int[] columns;
  private final TextIdColumn[] idColumns;
  private final RowCursor rows;
  private final byte separator;
  private final boolean hasIntegerPairs;

  /** The header's names of the id columns. */
  private final byte[][] idColumnNames;

  TextEdgeReader(OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    this.split = split;
    this.shape = shape;
    TextLayout layout = new TextLayout(split, shape, options);
    layout.checkFirstRow();
    FileHead head = layout.createHead();
    columns =
        EdgeColumns.matchColumns(head, shape, idType, options).stream()
            .mapToInt(index -> index)
            .toArray();
    Dialect dialect = layout.getDialect();
    separator = dialect.delimiter().getCharacter();
    boolean hasOnlyNumbers = idType == IdType.INTEGER && columns.length == head.columns().size();
    // No number contains a blank, so a file of numbers may mix tabs and spaces.
    if (hasOnlyNumbers && dialect.delimiter() == Delimiter.TAB) {
      dialect = new Dialect(Delimiter.SPACE, dialect.quoting(), false);
    }
    rows =
        new RowCursor(
            split, layout.getDataStart(), dialect, head.columns().size(), idType, options);
    idColumns = new TextIdColumn[Math.min(columns.length, shape.getIdCount())];
    idColumnNames = new byte[head.header() == FileHead.Header.DECLARED ? idColumns.length : 0][];
    Arrays.setAll(
        idColumns,
        index -> new TextIdColumn(rows, columns[index], layout.listDataRows(), idType, options));
    Arrays.setAll(
        idColumnNames, index -> head.columns().get(columns[index]).name().getBytes(UTF_8));
    hasIntegerPairs =
        shape == RowShape.EDGE
            && hasOnlyNumbers
            && columns.length == 2
            && idColumns[0].acceptsIntegers()
            && idColumns[1].acceptsIntegers();
  }

  @Override
  public boolean read(EdgeBatch batch) {
    batch.clear();
    LineBuffer lines = rows.getLines();
    while (!batch.isFull() && lines.hasLine()) {
      try {
        if (!(hasIntegerPairs
                && IntegerPairParser.parseLines(lines, separator, columns[0] > columns[1], batch))
            && rows.readLine()) {
          appendRow(rows.getFields(), batch);
        }
      } catch (BadRowException e) {
        batch.discardRow(shape);
        rows.checkBadRowCount(batch.badRowCount, e);
      }
    }
    return batch.count > 0;
  }

  /**
   * One name alone can be a real id, but a whole row of names means that files were concatenated.
   */
  private boolean repeatsHeader(Fields fields) {
    int last = idColumnNames.length - 1;
    return last >= 0
        && shape != RowShape.VERTEX_VALUE
        && fields.hasContent(columns[0], idColumnNames[0])
        && fields.hasContent(columns[last], idColumnNames[last]);
  }

  private void appendRow(Fields fields, EdgeBatch batch) {
    if (columns.length == 0) {
      throw rows.createError("the rows above are malformed, so the columns are unknown");
    }
    if (repeatsHeader(fields)) {
      throw new BadRowException(
          "the row repeats the header; remove it, or put '# ' before the header if the row is data");
    }
    for (int idIndex = 0; idIndex < idColumns.length; idIndex++) {
      idColumns[idIndex].readId(idIndex, batch);
    }
    if (columns.length > idColumns.length) {
      int column = columns[idColumns.length];
      double value = fields.parseDouble(column);
      if (!shape.isValidValue(value)) {
        throw rows.createFieldError(column, shape.describeValidValue());
      }
      batch.values[batch.count] = value;
    } else {
      batch.values[batch.count] = 1;
    }
    batch.count++;
  }

  @Override
  public void close() {
    split.close();
  }
}
