package io.stagger.formats.parquet;

import io.stagger.formats.BadRowException;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.RowText;
import io.stagger.formats.UnmatchedIdException;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.IdSample;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.edge.TargetList;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.text.HeaderRowCheck;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads rows of integer or string ids from Parquet. */
final class ParquetEdgeReader implements EdgeReader {
  private final OpenSplit split;
  private final RowShape shape;
  private final IdType idType;
  private final ParquetTable table;
  private final ReadOptions options;
  private final ParquetColumn[] columns;
  private final ParquetIdColumn[] idColumns;
  private final int[] idIndexes;
  private final HeaderRowCheck headerRows;
  private final @Nullable TargetList targets;
  private final boolean hasListColumn;

  /** Whether the list column has a further element in the current row. */
  private boolean isInList;

  ParquetEdgeReader(OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    this.split = split;
    this.shape = shape;
    this.idType = idType;
    this.options = options;
    table = new ParquetTable(split);
    FileHead head = table.createHead(options);
    int[] fields =
        EdgeColumns.matchColumns(head, shape, idType, options).stream()
            .mapToInt(field -> field)
            .toArray();
    int[] idFields = Arrays.copyOf(fields, Math.min(fields.length, shape.getIdCount()));
    idColumns = new ParquetIdColumn[idFields.length];
    Arrays.setAll(
        idColumns,
        index ->
            new ParquetIdColumn(table, fields[index], /* isTarget= */ index == 1, idType, options));
    IdSample.checkPlainIds(
        head, idFields, Stream.of(idColumns).map(ParquetIdColumn::listSampleIds).toList(), options);
    columns = new ParquetColumn[fields.length];
    Arrays.setAll(
        columns,
        index ->
            index < idColumns.length
                ? idColumns[index].getValues()
                : table.openNumbers(fields[index], /* allowsLists= */ false).getFirst());
    idIndexes = IntStream.range(0, idFields.length).toArray();
    headerRows = new HeaderRowCheck(head, idFields, shape, idType, options);
    targets = TargetList.of(shape, options);
    hasListColumn = idColumns.length == 2 && columns[1].getLeaf().maxRepetitionLevel() > 0;
  }

  @Override
  public boolean read(EdgeBatch batch) {
    return ParquetTable.translateErrors(split, () -> readRows(batch));
  }

  private boolean readRows(EdgeBatch batch) {
    batch.clear();
    while (!batch.isFull() && (hasTargets() || table.startRow())) {
      if (targets == null && !hasListColumn && copyIntegerPairs(batch)) {
        continue;
      }
      try {
        if (hasListColumn
            ? !columns[1].isEmptyList()
            : (targets == null || selectTarget(targets))) {
          appendRow(batch);
        }
      } catch (UnmatchedIdException _) {
        batch.unmatchedRowCount++;
      } catch (BadRowException e) {
        batch.discardRow(shape);
        table.checkBadRowCount(batch.badRowCount, e, options);
      }
      isInList = hasListColumn && columns[1].consumeValue();
      if (!hasTargets()) {
        for (int index = 0; index < columns.length; index++) {
          if (index != 1 || !hasListColumn) {
            columns[index].consumeValue();
          }
        }
      }
    }
    return batch.count > 0;
  }

  private boolean hasTargets() {
    return isInList || (targets != null && targets.hasNext());
  }

  /**
   * Makes the next target of the current row current. Returns false if its list is empty or null.
   */
  private boolean selectTarget(TargetList list) {
    if (!list.hasNext() && !columns[1].isNull()) {
      ByteBuffer text = columns[1].formatId();
      list.startField(text.array(), text.arrayOffset() + text.position(), text.remaining());
    }
    boolean hasTarget = list.hasNext();
    if (hasTarget) {
      list.advance();
    }
    return hasTarget;
  }

  /** Copies the decoded rows from the current one on, and returns whether there was any. */
  private boolean copyIntegerPairs(EdgeBatch batch) {
    int count =
        shape == RowShape.EDGE && idType == IdType.INTEGER
            ? Math.min(columns[0].countDecodedIds(), columns[1].countDecodedIds())
            : 0;
    if (count > 0) {
      count = table.extendRow(Math.min(count, EdgeBatch.CAPACITY - batch.count));
      batch.idSigns =
          batch
              .idSigns
              .merge(columns[0].copyIds(batch.sources, batch.count, count))
              .merge(columns[1].copyIds(batch.targets, batch.count, count));
      batch.count += count;
    }
    return count > 0;
  }

  private void appendRow(EdgeBatch batch) {
    int idCount = shape.getIdCount();
    for (int idIndex = 0; idIndex < idCount; idIndex++) {
      if (idIndex == 1 && targets != null) {
        idColumns[1].readText(
            1, targets.getBytes(), targets.getStart(), targets.getLength(), batch);
      } else {
        idColumns[idIndex].readId(idIndex, batch);
      }
    }
    if (idType == IdType.STRING) {
      headerRows.checkRow(new RowIds(batch, batch.count * idCount), idIndexes);
    }
    if (shape.hasValue()) {
      double value = columns.length > idCount ? columns[idCount].getDouble() : 1;
      if (!shape.isValidValue(value)) {
        throw columns[idCount].createValueError(
            columns[idCount].isNull() ? "null" : value, shape.describeValidValue());
      }
      batch.values[batch.count] = value;
    }
    for (ParquetIdColumn column : idColumns) {
      column.checkNotAmbiguous();
    }
    batch.completeRow();
  }

  /** The string ids of the incomplete row of a batch. */
  private record RowIds(EdgeBatch batch, int firstId) implements RowText {
    @Override
    public byte[] getBytes() {
      return batch.text;
    }

    @Override
    public int getStart(int field) {
      return batch.textOffsets[firstId + field];
    }

    @Override
    public int getLength(int field) {
      return getStart(field + 1) - getStart(field);
    }
  }

  @Override
  public void close() {
    split.close();
  }
}
