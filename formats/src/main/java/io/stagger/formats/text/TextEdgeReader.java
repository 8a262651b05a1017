package io.stagger.formats.text;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.QuoteSummary;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.UnmatchedIdException;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import java.util.Arrays;
import java.util.List;

/** Reads delimited text. {@link IntegerPairParser} takes the lines of the most common form. */
final class TextEdgeReader implements EdgeReader {
  private static final HeaderNames SHORT_NAMES = new HeaderNames(List.of("src", "dst"));
  private static final HeaderNames LONG_NAMES = new HeaderNames(List.of("source", "target"));

  private final OpenSplit split;
  private final RowShape shape;
  private final int[] columns;
  private final TextIdColumn[] idColumns;
  private final RowCursor rows;
  private final byte separator;
  private final boolean hasIntegerPairs;

  private final int[] idIndexes;
  private final HeaderNames idNames;
  private final boolean checksUsualNames;
  private final long declaredRowCount;
  private final long declaredMaxId;

  TextEdgeReader(OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    this.split = split;
    this.shape = shape;
    TextLayout layout = new TextLayout(split, shape, options);
    layout.checkFirstRows();
    FileHead head = layout.createHead();
    declaredRowCount = layout.findDeclaredRowCount();
    declaredMaxId = head.declaredSize().isEmpty() ? Long.MAX_VALUE : head.declaredSize().getFirst();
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
    rows = new RowCursor(split, layout, dialect, head, idType, options);
    idColumns = new TextIdColumn[Math.min(columns.length, shape.getIdCount())];
    idIndexes = Arrays.copyOf(columns, idColumns.length);
    // Any other row with names fails as a malformed number.
    boolean hasOnlyText = idType == IdType.STRING && !shape.hasValue();
    idNames = new HeaderNames(hasOnlyText ? HeaderNames.listNames(head, idIndexes) : List.of());
    checksUsualNames = hasOnlyText && options.checksTextIds();
    Arrays.setAll(
        idColumns,
        index -> new TextIdColumn(rows, columns[index], layout.listDataRows(), idType, options));
    if (idType == IdType.STRING && options.checksTextIds()) {
      for (int index = 0; index < idIndexes.length; index++) {
        TextIdColumn.checkPlainIds(
            head, layout.listDataRows(), idIndexes[index], idIndexes[idIndexes.length - 1 - index]);
      }
    }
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
    while (!batch.isFull() && rows.hasLine()) {
      try {
        if (!(hasIntegerPairs
                && IntegerPairParser.parseLines(lines, separator, columns[0] > columns[1], batch))
            && rows.readLine()) {
          appendRow(rows.getFields(), batch);
        }
      } catch (UnmatchedIdException _) {
        batch.unmatchedRowCount++;
      } catch (BadRowException e) {
        batch.discardRow(shape);
        rows.checkBadRowCount(batch.badRowCount, e);
      }
    }
    return batch.count > 0;
  }

  private void appendRow(Fields fields, EdgeBatch batch) {
    idNames.checkNotRepeated(fields, idIndexes);
    if (checksUsualNames
        && (SHORT_NAMES.matchesRow(fields, idIndexes)
            || LONG_NAMES.matchesRow(fields, idIndexes))) {
      throw new BadRowException(
          "the row looks like a header; move it to the first line, or pass --ids string if it is an edge");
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
    rows.checkNotAmbiguous();
    batch.completeRow();
  }

  @Override
  public QuoteSummary getQuoteSummary() {
    return rows.getQuoteSummary();
  }

  @Override
  public long getDeclaredMaxId() {
    return declaredMaxId;
  }

  @Override
  public long getDeclaredRowCount() {
    return declaredRowCount;
  }

  @Override
  public void close() {
    split.close();
  }
}
