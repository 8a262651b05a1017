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
import io.stagger.formats.edge.IdSample;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.edge.TargetList;
import io.stagger.formats.file.OpenSplit;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads delimited text. {@link IntegerPairParser} takes the lines of the most common form. */
final class TextEdgeReader implements EdgeReader {
  private final OpenSplit split;
  private final RowShape shape;
  private final int[] columns;
  private final TextIdColumn[] idColumns;
  private final RowCursor rows;
  private final byte separator;
  private final boolean hasIntegerPairs;
  private final @Nullable TargetList targets;

  private final int[] idIndexes;
  private final HeaderRowCheck headerRows;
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
    targets = TargetList.of(shape, options);
    boolean hasOnlyNumbers =
        idType == IdType.INTEGER && targets == null && columns.length == head.columns().size();
    // No number contains a blank, so a file of numbers may mix tabs and spaces.
    if (hasOnlyNumbers && dialect.delimiter() == Delimiter.TAB) {
      dialect = new Dialect(Delimiter.SPACE, dialect.quoting(), false);
    }
    rows = new RowCursor(split, layout, dialect, head, idType, options);
    idColumns = new TextIdColumn[Math.min(columns.length, shape.getIdCount())];
    idIndexes = Arrays.copyOf(columns, idColumns.length);
    headerRows = new HeaderRowCheck(head, idIndexes, shape, idType, options);
    Arrays.setAll(
        idColumns,
        index ->
            new TextIdColumn(
                rows,
                columns[index],
                /* isTarget= */ index == 1,
                layout.listDataRows(),
                idType,
                options));
    if (idType == IdType.STRING && options.checksTextIds()) {
      IdSample.checkPlainIds(
          head,
          idIndexes,
          IntStream.of(idIndexes)
              .mapToObj(column -> TextIdColumn.listIds(layout.listDataRows(), column))
              .toList(),
          options);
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
    while (!batch.isFull() && ((targets != null && targets.hasNext()) || rows.hasLine())) {
      try {
        if (targets != null) {
          readListElement(targets, batch);
        } else if (!(hasIntegerPairs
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

  /** Appends the edge to the next target of the current line, or else starts the next line. */
  private void readListElement(TargetList list, EdgeBatch batch) {
    Fields fields = rows.getFields();
    if (list.hasNext()) {
      list.advance();
      fields.selectElement(columns[1], list.getStart(), list.getLength());
      appendRow(fields, batch);
    } else if (rows.readLine()) {
      list.startField(fields.getBytes(), fields.getStart(columns[1]), fields.getLength(columns[1]));
    }
  }

  private void appendRow(Fields fields, EdgeBatch batch) {
    headerRows.checkRow(fields, idIndexes);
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
