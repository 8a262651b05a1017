package io.stagger.formats.row;

import io.stagger.api.points.ExponentRange;
import io.stagger.formats.BadRowException;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.PointColumns;
import io.stagger.formats.point.RoundingCheck;
import io.stagger.formats.point.RowDecoder;
import io.stagger.formats.point.ZeroVectors;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads points from a {@link RowSource}. Each selected column has a number or a list of numbers.
 */
final class RowPointDecoder implements RowDecoder {
  private static final int MIN_SAMPLE_COUNT = 32;
  private static final int MAX_SAMPLE_COUNT = 1024;

  private final RowSource source;
  private final ReadOptions options;
  private final RoundingCheck rounding;
  private final int[] columns;
  private final int[] lengths;
  private final int dimensionCount;
  private final int idIndex;
  private final @Nullable RowIdColumn idColumn;
  private long badRowCount;

  RowPointDecoder(OpenSplit split, RowSource source, IdType idType, ReadOptions options) {
    this.source = source;
    this.options = options;
    rounding = new RoundingCheck(options);
    List<Integer> selection = PointColumns.matchColumns(source.getHead(), options);
    PointColumns.checkSample(source.getHead(), selection, options);
    idIndex = options.idColumn() == null || selection.isEmpty() ? -1 : selection.getFirst();
    idColumn = idIndex < 0 ? null : new RowIdColumn(source, idIndex, idType, options);
    columns = options.listCoordinates(selection).stream().mapToInt(index -> index).toArray();
    lengths = IntStream.of(columns).map(this::findLength).toArray();
    dimensionCount =
        columns.length == 0
            ? 0
            : RowDecoder.checkDimensionCount(split, IntStream.of(lengths).asLongStream().sum());
    source.checkPositions(options);
    source.selectColumns(selection);
  }

  /** Returns the median length of the column's first lists, or 1 for numbers. */
  private int findLength(int column) {
    // The rows that may be skipped are a minority of the sample.
    int sampleCount =
        2 * Math.clamp(options.maxBadRowCount(), MIN_SAMPLE_COUNT / 2, MAX_SAMPLE_COUNT / 2) + 1;
    int[] sample =
        source.mapFirstValues(column, sampleCount, RowPointDecoder::findPositiveLength).stream()
            .mapToInt(length -> length)
            .sorted()
            .toArray();
    if (sample.length == 0) {
      throw source
          .getHead()
          .createError(
              "column %s has no values in the first rows"
                  .formatted(source.getHead().describeColumn(column)));
    }
    return sample[sample.length / 2];
  }

  private static @Nullable Integer findPositiveLength(Object value) {
    int length = RowValues.countElements(value);
    return length > 0 ? length : null;
  }

  @Override
  public int getDimensionCount() {
    return dimensionCount;
  }

  @Override
  public List<Integer> listColumnLengths() {
    return columns.length > 1 && dimensionCount > columns.length
        ? IntStream.of(lengths).boxed().toList()
        : List.of();
  }

  @Override
  public long getBadRowCount() {
    return badRowCount;
  }

  @Override
  public int decodeRows(float[] target, int maxRowCount, IdSink ids) {
    int rowCount = 0;
    while (rowCount < maxRowCount) {
      try {
        if (!source.readRow()) {
          break;
        }
        decodeRow(target, rowCount * dimensionCount);
        if (idColumn != null) {
          idColumn.readId(source.getValue(idIndex), 0, ids);
        }
        rowCount++;
      } catch (BadRowException e) {
        if (++badRowCount > options.maxBadRowCount()) {
          throw source.createRowError(e.describeProblem(options));
        }
      }
    }
    return rowCount;
  }

  private void decodeRow(float[] target, int offset) {
    for (int index = 0, start = offset; index < columns.length; start += lengths[index++]) {
      int column = columns[index];
      Object value = source.getValue(column);
      if (RowValues.countElements(value) != lengths[index]) {
        throw RowValues.createValueError(
            source.getHead(),
            column,
            value,
            lengths[index] == 1 ? "one number" : "a list of %d numbers".formatted(lengths[index]));
      }
      if (value instanceof float[] floats && isFinite(floats)) {
        System.arraycopy(floats, 0, target, start, floats.length);
      } else {
        int position = start;
        for (Object element : RowValues.listElements(value)) {
          target[position++] = convertCoordinate(column, element);
        }
      }
    }
    if (options.rejectsZeroVectors() && ZeroVectors.isZeroVector(target, offset, dimensionCount)) {
      throw new BadRowException(ZeroVectors.describeProblem(null));
    }
  }

  private static boolean isFinite(float[] values) {
    return ExponentRange.of(values, 0, values.length).maxExponent()
        <= ExponentRange.FLOAT32.maxExponent();
  }

  private float convertCoordinate(int column, @Nullable Object element) {
    double value = RowValues.convertToDouble(element);
    if (!Float.isFinite((float) value)) {
      throw RowValues.createValueError(
          source.getHead(), column, element, "a finite float32 number");
    }
    if (element instanceof Double
        ? rounding.isDistortedFloat64(value)
        : rounding.isDistorted(value, true)) {
      throw source.createRowError(
          RoundingCheck.describeDistortion(source.getHead().describeColumn(column), (float) value));
    }
    return (float) value;
  }
}
