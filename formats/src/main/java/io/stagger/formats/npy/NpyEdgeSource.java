package io.stagger.formats.npy;

import io.stagger.api.StaggerException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.row.RowSource;
import io.stagger.formats.row.RowValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a graph input in a {@code .npy} array. An array of 2 or 3 rows and more columns, such
 * as PyTorch Geometric's {@code edge_index}, is transposed.
 */
final class NpyEdgeSource implements RowSource {
  private static final int MAX_COLUMN_COUNT = 3;
  private static final int BUFFER_ROW_COUNT = 1 << 17;

  private final OpenSplit split;
  private final NpyHeader array;
  private final long rowCount;
  private final int columnCount;
  private final boolean isColumnMajor;
  private final long endRow;
  private final FileHead head;
  private final ByteBuffer buffer;
  private long rowIndex;
  private long bufferStartRow;
  private int bufferRowCount;

  NpyEdgeSource(OpenSplit split, RowShape rowShape, ReadOptions options) {
    if (!options.columnNames().isEmpty()) {
      throw split.createError(
          "%s applies only to text; select the columns of an array with %s"
              .formatted(
                  options.formatOption("column-names", "NAMES"),
                  options.formatOption("columns", "INDEXES")));
    }
    this.split = split;
    array = NpyHeader.read(split);
    long[] shape = array.shape().length == 1 ? new long[] {array.shape()[0], 1} : array.shape();
    boolean isTransposed = isTransposed(shape, rowShape, !options.columns().isEmpty());
    rowCount = shape[isTransposed ? 1 : 0];
    columnCount = (int) shape[isTransposed ? 0 : 1];
    isColumnMajor = columnCount > 1 && isTransposed != array.isFortranOrder();
    if (isColumnMajor && split.isCompressed() && rowCount > BUFFER_ROW_COUNT) {
      throw split.createError(
          "an array that stores all sources before the targets must not be compressed if it has more than %d edges"
              .formatted(BUFFER_ROW_COUNT));
    }
    var layout =
        new BinaryLayout(
            new NpyHeader(
                array.typeCode(),
                array.byteOrder(),
                isColumnMajor,
                new long[] {rowCount, columnCount},
                array.dataStart()),
            0);
    rowIndex = layout.findRow(split.getStart()) - 1;
    endRow = layout.findRow(split.getEnd());
    buffer =
        ByteBuffer.allocate(
                (int) Math.min(BUFFER_ROW_COUNT, endRow - rowIndex) * layout.getRowBytes())
            .order(array.byteOrder());
    head =
        new FileHead(
            split.getName(),
            rowCount == 0 ? FileHead.Evidence.NO_ROWS : FileHead.Evidence.ROWS,
            FileHead.Header.NONE,
            Collections.nCopies(
                columnCount,
                Column.of(
                    "", hasIntegers() ? Column.Kind.INTEGER : Column.Kind.REAL, Column.Role.DATA)));
  }

  /** Only an array of edges has two orientations, and only the shape tells which applies. */
  private boolean isTransposed(long[] shape, RowShape rowShape, boolean selectsColumns) {
    int width = rowShape.getColumnCount();
    boolean holdsEdges = rowShape.getIdCount() == 2;
    if (shape.length == 2
        && holdsEdges
        && (shape[0] == width || (shape[0] == MAX_COLUMN_COUNT && selectsColumns))
        && shape[1] > 1
        && shape[1] <= MAX_COLUMN_COUNT
        && array.shape().length == 2) {
      throw split.createError(
          "an array of shape %s may have an edge in each row or in each column; write so few edges as text"
              .formatted(Arrays.toString(shape)));
    }
    if (shape.length == 2
        && holdsEdges
        && array.shape().length == 2
        && (shape[0] == width
            || (shape[0] >= 2 && shape[0] <= MAX_COLUMN_COUNT && shape[1] > MAX_COLUMN_COUNT))) {
      return true;
    }
    if (shape.length != 2 || shape[1] < 1 || shape[1] > MAX_COLUMN_COUNT) {
      throw split.createError(
          "expected an array of shape (n, %d)%s, but the shape is %s"
              .formatted(
                  width,
                  holdsEdges ? " or (%d, n)".formatted(width) : "",
                  Arrays.toString(array.shape())));
    }
    return false;
  }

  private boolean hasIntegers() {
    return "iub".indexOf(array.typeCode().charAt(0)) >= 0;
  }

  @Override
  public FileHead getHead() {
    return head;
  }

  /** Numbers need no sample, because no rule of string ids applies to them. */
  @Override
  public List<@Nullable Object> sampleColumn(int column) {
    return List.of();
  }

  @Override
  public boolean readRow() {
    if (rowIndex + 1 >= endRow) {
      return false;
    }
    if (++rowIndex >= bufferStartRow + bufferRowCount) {
      fillBuffer();
    }
    return true;
  }

  private void fillBuffer() {
    bufferStartRow = rowIndex;
    bufferRowCount = (int) Math.min(BUFFER_ROW_COUNT, endRow - rowIndex);
    int runCount = isColumnMajor ? columnCount : 1;
    int elementBytes = array.getElementBytes();
    int rowBytes = columnCount / runCount * elementBytes;
    buffer.clear();
    for (int run = 0; run < runCount; run++) {
      split.read(
          array.dataStart() + (run * rowCount + rowIndex) * rowBytes,
          buffer.limit((run + 1) * bufferRowCount * rowBytes));
      if (buffer.hasRemaining()) {
        throw split.createError("the file is truncated after row index " + rowIndex);
      }
    }
    // Reading past the last row also makes the decompressor verify its checksum.
    if (split.isCompressed() && rowIndex + bufferRowCount == rowCount) {
      ByteBuffer excess = ByteBuffer.allocate(1);
      split.read(array.dataStart() + rowCount * columnCount * elementBytes, excess);
      if (!excess.hasRemaining()) {
        throw split.createError("the file is longer than its array of %d rows".formatted(rowCount));
      }
    }
  }

  @Override
  public Object getValue(int column) {
    int row = (int) (rowIndex - bufferStartRow);
    int elementBytes = array.getElementBytes();
    int offset =
        (isColumnMajor ? column * bufferRowCount + row : row * columnCount + column) * elementBytes;
    char kind = array.typeCode().charAt(0);
    if (hasIntegers() && elementBytes == Long.BYTES) {
      return RowValues.convertInteger(buffer.getLong(offset), kind == 'u');
    }
    double value = BinaryRowDecoder.convertElement(buffer, offset, kind, elementBytes);
    if (hasIntegers()) {
      return (long) value;
    }
    return switch (elementBytes) {
      case Double.BYTES -> (Object) value;
      case Float.BYTES -> (Object) (float) value;
      default -> UNSUPPORTED_VALUE;
    };
  }

  @Override
  public StaggerException createRowError(String problem) {
    return split.createError("row index %d, %s".formatted(rowIndex, problem));
  }
}
