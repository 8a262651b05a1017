package io.stagger.formats.parquet;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.PointColumns;
import io.stagger.formats.point.RoundingCheck;
import io.stagger.formats.point.RowDecoder;
import io.stagger.formats.point.ZeroVectors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Decodes points from Parquet: the concatenation of numeric columns and lists of numbers. */
final class ParquetRowDecoder implements RowDecoder {
  private final OpenSplit split;
  private final ReadOptions options;
  private final RoundingCheck rounding;
  private final ParquetTable table;
  private final @Nullable ParquetIdColumn idColumn;
  private final CoordinateColumn[] columns;
  private final int[] lengths;
  private final int dimensionCount;
  private long badRowCount;

  ParquetRowDecoder(OpenSplit split, IdType idType, ReadOptions options) {
    this.split = split;
    this.options = options;
    rounding = new RoundingCheck(options);
    table = new ParquetTable(split);
    List<Integer> selection = PointColumns.matchColumns(table.createHead(options), options);
    PointColumns.checkSample(
        readHead(table, Set.copyOf(selection)::contains, options), selection, options);
    idColumn =
        options.idColumn() == null || selection.isEmpty()
            ? null
            : new ParquetIdColumn(
                table, selection.getFirst(), /* isTarget= */ false, idType, options);
    List<Integer> fields = options.listCoordinates(selection);
    columns =
        fields.stream()
            .map(field -> table.openNumbers(field, /* allowsLists= */ true))
            .map(CoordinateColumn::new)
            .toArray(CoordinateColumn[]::new);
    lengths = fields.stream().mapToInt(this::findLength).toArray();
    dimensionCount =
        table.getRowCount() == 0
            ? 0
            : RowDecoder.checkDimensionCount(split, IntStream.of(lengths).asLongStream().sum());
  }

  private int findLength(int field) {
    return table.listFields().get(field).kind() == Column.Kind.VECTOR && table.getRowCount() > 0
        ? CoordinateColumn.findValidLength(table, field, options.maxBadRowCount())
        : 1;
  }

  /** Returns the head with a sample of each selected column that is wider than float32. */
  static FileHead readHead(ParquetTable table, IntPredicate isSelected, ReadOptions options) {
    FileHead head = table.createHead(options);
    List<Column> columns = new ArrayList<>(head.columns());
    for (int index = 0; index < columns.size(); index++) {
      ParquetField field = table.listFields().get(index);
      if (isSelected.test(index)
          && (field.kind().isNumeric() || field.kind() == Column.Kind.VECTOR)
          && field.leaves().getLast().getType() != Type.FLOAT) {
        columns.set(
            index,
            CoordinateColumn.describeSample(field, CoordinateColumn.sampleRows(table, index)));
      }
    }
    return new FileHead(head.fileName(), head.evidence(), head.header(), columns);
  }

  @Override
  public int getDimensionCount() {
    return dimensionCount;
  }

  @Override
  public List<Integer> listColumnLengths() {
    return lengths.length > 1 && lengths.length < dimensionCount
        ? IntStream.of(lengths).boxed().toList()
        : List.of();
  }

  @Override
  public long getRowCount() {
    return options.maxBadRowCount() > 0 ? -1 : table.getRowCount();
  }

  @Override
  public long getBadRowCount() {
    return badRowCount;
  }

  @Override
  public int decodeRows(float[] target, int maxRowCount, IdSink ids) {
    return ParquetTable.translateErrors(split, () -> readRows(target, maxRowCount, ids));
  }

  private int readRows(float[] target, int maxRowCount, IdSink ids) {
    int rowCount = 0;
    while (rowCount < maxRowCount && table.startRow()) {
      try {
        String distortion = readCoordinates(target, rowCount * dimensionCount);
        if (options.rejectsZeroVectors()
            && distortion == null
            && ZeroVectors.isZeroVector(target, rowCount * dimensionCount, dimensionCount)) {
          throw new BadRowException(ZeroVectors.describeProblem(formatId()));
        }
        if (idColumn != null) {
          idColumn.readId(0, ids);
          idColumn.checkNotAmbiguous();
        }
        if (distortion != null) {
          throw split.createError(distortion);
        }
        rowCount++;
      } catch (BadRowException e) {
        table.checkBadRowCount(++badRowCount, e, options);
      }
      if (idColumn != null) {
        idColumn.getValues().consumeValue();
      }
    }
    return rowCount;
  }

  private @Nullable String formatId() {
    return idColumn == null || idColumn.getValues().isNull()
        ? null
        : StandardCharsets.UTF_8.decode(idColumn.getValues().formatId()).toString();
  }

  /**
   * Consumes the row in every column, even if it is bad. Returns an error message if float32
   * distorts a value.
   */
  private @Nullable String readCoordinates(float[] target, int offset) {
    String firstDistortion = null;
    BadRowException firstDefect = null;
    for (int index = 0; index < columns.length; offset += lengths[index++]) {
      BadRowException defect = columns[index].readRow(target, offset, lengths[index], rounding);
      firstDefect = firstDefect == null ? defect : firstDefect;
      String distortion = columns[index].getValues().takeDistortion();
      firstDistortion = firstDistortion == null ? distortion : firstDistortion;
    }
    if (firstDefect != null) {
      throw firstDefect;
    }
    return firstDistortion;
  }
}
