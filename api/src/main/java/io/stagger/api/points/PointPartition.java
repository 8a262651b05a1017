package io.stagger.api.points;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a point dataset, whose values are all finite. Immutable. */
public final class PointPartition {
  /** Keeps per-row state of up to 1,024 elements within one Java array. */
  public static final int MAX_ROW_COUNT = 2_000_000;

  private final long firstRow;
  private final int rowCount;
  private final int dimensionCount;
  private final ValueType valueType;
  private final MemorySegment storedValues;
  private final @Nullable Supplier<VertexIds> ids;

  /** Creates a partition of float32 {@code values}, without ids. */
  public PointPartition(long firstRow, int rowCount, int dimensionCount, MemorySegment values) {
    this(firstRow, rowCount, dimensionCount, ValueType.FLOAT32, values, null);
  }

  /**
   * Creates a view of {@code storedValues}.
   *
   * @param storedValues row-major, in a heap, native or mapped segment of any alignment
   * @param ids decodes one id for each row; null if the dataset has no id column
   */
  public PointPartition(
      long firstRow,
      int rowCount,
      int dimensionCount,
      ValueType valueType,
      MemorySegment storedValues,
      @Nullable Supplier<VertexIds> ids) {
    if (rowCount > MAX_ROW_COUNT
        || storedValues.byteSize() != (long) rowCount * dimensionCount * valueType.getByteSize()) {
      throw new IllegalArgumentException(
          "invalid partition: rowCount %d (limit %d), dimensionCount %d, %d bytes of %s values"
              .formatted(
                  rowCount, MAX_ROW_COUNT, dimensionCount, storedValues.byteSize(), valueType));
    }
    this.firstRow = firstRow;
    this.rowCount = rowCount;
    this.dimensionCount = dimensionCount;
    this.valueType = valueType;
    this.storedValues = storedValues;
    this.ids = ids;
  }

  /** Returns the index of the first row in the whole input. */
  public long firstRow() {
    return firstRow;
  }

  public int rowCount() {
    return rowCount;
  }

  public int dimensionCount() {
    return dimensionCount;
  }

  /** Returns row-major float32 values: a new copy, unless they are stored as float32. */
  public MemorySegment values() {
    if (valueType == ValueType.FLOAT32) {
      return storedValues;
    }
    float[] values = new float[rowCount * dimensionCount];
    copyRows(0, rowCount, values, 0);
    return MemorySegment.ofArray(values);
  }

  public ValueType getValueType() {
    return valueType;
  }

  /** Returns the row-major values as {@link #getValueType}, without a copy. */
  public MemorySegment getStoredValues() {
    return storedValues;
  }

  /** Copies the row with the partition-local index {@code row} to {@code target[offset...]}. */
  public void copyRow(int row, float[] target, int offset) {
    copyRows(row, 1, target, offset);
  }

  /** Copies {@code count} rows, from the index {@code row} on, to {@code target[offset...]}. */
  public void copyRows(int row, int count, float[] target, int offset) {
    valueType.decodeValues(
        storedValues, (long) row * dimensionCount, target, offset, count * dimensionCount);
  }

  /** Returns a view of {@code count} rows, from the partition-local index {@code row} on. */
  public PointPartition selectRows(int row, int count) {
    long rowBytes = (long) dimensionCount * valueType.getByteSize();
    Supplier<VertexIds> allIds = ids;
    return new PointPartition(
        firstRow + row,
        count,
        dimensionCount,
        valueType,
        storedValues.asSlice(row * rowBytes, count * rowBytes),
        allIds == null ? null : () -> allIds.get().copyRange(row, row + count));
  }

  /** Decodes the rows' values of the input's id column. Empty if it was imported without one. */
  public Optional<VertexIds> findIds() {
    return Optional.ofNullable(ids).map(Supplier::get);
  }

  /**
   * Returns a copy of {@code labels}, one for each row, as this partition's part of the output
   * {@code name}: a table by id if the rows have ids, and else an array in input row order.
   */
  public ResultPart createResultPart(String name, int[] labels) {
    return ids == null
        ? new ResultPart.ArraySlice(name, firstRow, 0, ResultValues.of(labels.clone()))
        : new ResultPart.Table(
            name, ids.get(), ResultValues.of(Arrays.stream(labels).asLongStream().toArray()));
  }

  /**
   * Returns {@link #createResultPart} with a further value for each row: as a third column if the
   * rows have ids, and else as the array {@code column.name() + "s"}.
   */
  public List<ResultPart> createResultParts(
      String name, int[] labels, ResultPart.FloatColumn column) {
    ResultPart part = createResultPart(name, labels);
    return part instanceof ResultPart.Table table
        ? List.of(new ResultPart.Table(name, table.ids(), table.values(), column))
        : List.of(
            part,
            new ResultPart.ArraySlice(
                column.name() + "s", firstRow, 0, ResultValues.of(column.values())));
  }
}
