package io.stagger.formats.row;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.UnmatchedIdException;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.IdSample;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.edge.TargetList;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.text.Numbers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a graph input from a {@link RowSource}. A list of targets gives one edge for each. */
public final class RowEdgeReader implements EdgeReader {
  private final OpenSplit split;
  private final RowSource source;
  private final RowShape shape;
  private final ReadOptions options;
  private final int[] columns;
  private final RowIdColumn[] idColumns;
  private final @Nullable TargetList targetList;
  private final boolean hasListColumn;

  /** Whether the first rows have no target, so that each value shows whether it is a list. */
  private final boolean mayHaveLists;

  private Iterator<? extends @Nullable Object> targets = Collections.emptyIterator();

  public RowEdgeReader(
      OpenSplit split, RowSource source, RowShape shape, IdType idType, ReadOptions options) {
    this.split = split;
    this.source = source;
    this.shape = shape;
    this.options = options;
    FileHead head = source.getHead();
    List<Integer> selection = EdgeColumns.matchColumns(head, shape, idType, options);
    columns = selection.stream().mapToInt(index -> index).toArray();
    int[] idIndexes = Arrays.copyOf(columns, Math.min(columns.length, shape.getIdCount()));
    idColumns =
        IntStream.of(idIndexes)
            .mapToObj(column -> new RowIdColumn(source, column, idType, options))
            .toArray(RowIdColumn[]::new);
    IdSample.checkPlainIds(
        head, idIndexes, Stream.of(idColumns).map(RowIdColumn::listSampleIds).toList(), options);
    targetList = TargetList.of(shape, options);
    hasListColumn =
        idColumns.length == 2 && (targetList != null || holdsLists(source, columns[1], options));
    mayHaveLists =
        idColumns.length == 2 && head.columns().get(columns[1]).kind() == Column.Kind.EMPTY;
    source.checkPositions(options);
    source.selectColumns(selection);
  }

  /** If the first rows have only nulls, the schema decides, or else the first value. */
  private static boolean holdsLists(RowSource source, int column, ReadOptions options) {
    Column.Kind kind = source.getHead().columns().get(column).kind();
    if (kind != Column.Kind.EMPTY) {
      return kind.isList();
    }
    InputSchema schema = options.schema();
    return (schema != null
            && schema.selection().size() > 1
            && schema.head().columns().get(schema.selection().get(1)).kind().isList())
        || source.mapFirstValues(column, 1, value -> value instanceof List).contains(true);
  }

  @Override
  public boolean read(EdgeBatch batch) {
    batch.clear();
    while (!batch.isFull()) {
      try {
        if (targets.hasNext()) {
          appendRow(targets.next(), batch);
        } else if (!source.readRow()) {
          break;
        } else if (hasListColumn || (mayHaveLists && source.getValue(columns[1]) instanceof List)) {
          targets = listTargets(source.getValue(columns[1])).iterator();
          if (!targets.hasNext() && source.declaresSources()) {
            appendLoneSource(batch);
          }
        } else {
          appendRow(idColumns.length == 2 ? source.getValue(columns[1]) : null, batch);
        }
      } catch (UnmatchedIdException _) {
        batch.unmatchedRowCount++;
      } catch (BadRowException e) {
        batch.discardRow(shape);
        if (batch.badRowCount > options.maxBadRowCount()) {
          throw source.createRowError(e.describeProblem(options));
        }
      }
    }
    return batch.count > 0 || batch.findLoneSources() != null;
  }

  private void appendLoneSource(EdgeBatch batch) {
    idColumns[0].readId(source.getValue(columns[0]), 0, batch.getOrCreateLoneSources());
    batch.completeLoneSource();
  }

  private List<? extends @Nullable Object> listTargets(@Nullable Object value) {
    if (value == null) {
      return List.of();
    }
    if (targetList == null) {
      return RowValues.listElements(value);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    for (Object element : RowValues.listElements(value)) {
      if (element instanceof byte[] text) {
        for (targetList.startField(text, 0, text.length); targetList.hasNext(); ) {
          targetList.advance();
          elements.add(
              Arrays.copyOfRange(
                  text, targetList.getStart(), targetList.getStart() + targetList.getLength()));
        }
      } else {
        elements.add(element);
      }
    }
    return Collections.unmodifiableList(elements);
  }

  private void appendRow(@Nullable Object target, EdgeBatch batch) {
    idColumns[0].readId(source.getValue(columns[0]), 0, batch);
    if (idColumns.length == 2) {
      idColumns[1].readId(target, 1, batch);
    }
    batch.values[batch.count] =
        columns.length > idColumns.length ? readValue(columns[idColumns.length]) : 1;
    batch.completeRow();
  }

  private double readValue(int column) {
    Object value = source.getValue(column);
    double number =
        value instanceof byte[] text && source.mayQuoteNumbers()
            ? Numbers.parseDouble(text, 0, text.length)
            : RowValues.convertToDouble(value);
    if (!shape.isValidValue(number)) {
      throw RowValues.createValueError(source.getHead(), column, value, shape.describeValidValue());
    }
    return number;
  }

  @Override
  public void close() {
    split.close();
  }
}
