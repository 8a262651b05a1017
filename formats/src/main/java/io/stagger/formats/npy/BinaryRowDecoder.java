package io.stagger.formats.npy;

import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdSink;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.RoundingCheck;
import io.stagger.formats.point.RowDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the fixed-size rows of a {@link BinaryLayout}. */
final class BinaryRowDecoder implements RowDecoder {
  private static final int SAMPLE_ROW_COUNT = 32;
  private static final int MAX_BUFFERED_BYTES = 256 << 20;

  private final OpenSplit split;
  private final BinaryLayout layout;
  private final NpyHeader array;
  private final int dimensionCount;
  private final long firstRow;
  private final long endRow;
  private final RoundingCheck rounding;
  private long nextRow;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  /** All elements of a compressed column-major array, whose stream cannot seek. */
  private byte @Nullable [] bufferedElements;

  BinaryRowDecoder(OpenSplit split, BinaryLayout layout, ReadOptions options) {
    if (!options.columns().isEmpty() || options.idColumn() != null) {
      throw split.createError("--columns and --id-column apply only to delimited text and Parquet");
    }
    this.split = split;
    this.layout = layout;
    array = layout.array();
    dimensionCount = layout.getDimensionCount();
    firstRow = layout.findRow(split.getStart());
    endRow = layout.findRow(split.getEnd());
    nextRow = firstRow;
    rounding = new RoundingCheck(options);
  }

  /** Describes the columns, from the first rows if the elements are wider than float32. */
  FileHead readHead() {
    int elementBytes = array.getElementBytes();
    boolean isExact = elementBytes < Float.BYTES || array.typeCode().equals("f4");
    int rowCount = isExact ? 0 : (int) Math.min(SAMPLE_ROW_COUNT, layout.getRowCount());
    double[] sample = new double[rowCount];
    List<Column> columns = new ArrayList<>();
    for (int column = 0; column < dimensionCount; column++) {
      if (rowCount > 0 && array.isFortranOrder()) {
        readColumn(column, rowCount);
      } else if (rowCount > 0 && column == 0) {
        decodeRowMajor(new float[rowCount * dimensionCount], rowCount);
      }
      for (int row = 0; row < rowCount; row++) {
        int element = array.isFortranOrder() ? row : row * dimensionCount + column;
        sample[row] =
            convertElement(
                buffer, element * elementBytes, array.typeCode().charAt(0), elementBytes);
      }
      columns.add(Column.of("", Column.Kind.REAL, Column.Role.DATA, sample));
    }
    return new FileHead(
        split.getName(),
        endRow == 0 || columns.isEmpty() ? FileHead.Evidence.NO_ROWS : FileHead.Evidence.ROWS,
        FileHead.Header.NONE,
        columns);
  }

  @Override
  public int getDimensionCount() {
    return dimensionCount;
  }

  @Override
  public long getRowCount() {
    return split.isCompressed() ? -1 : endRow - firstRow;
  }

  @Override
  public int decodeRows(float[] target, int maxRowCount, IdSink ids) {
    int rowCount = (int) Math.min(maxRowCount, endRow - nextRow);
    if (array.isFortranOrder()) {
      decodeColumnMajor(target, rowCount);
    } else {
      rowCount = decodeRowMajor(target, rowCount);
    }
    nextRow += rowCount;
    return rowCount;
  }

  private int decodeRowMajor(float[] target, int expectedRowCount) {
    int rowBytes = layout.getRowBytes();
    long position = array.dataStart() + nextRow * rowBytes;
    // Reading past the last row also makes the decompressor verify its checksum.
    if (expectedRowCount == 0 && split.isCompressed() && readBytes(position, 1) > 0) {
      throw split.createError("the file is longer than its array of %d rows".formatted(nextRow));
    }
    int byteCount = readBytes(position, expectedRowCount * rowBytes);
    int rowCount = byteCount / rowBytes;
    if (byteCount % rowBytes != 0
        || (rowCount < expectedRowCount
            && layout.getRowCount() != BinaryLayout.UNKNOWN_ROW_COUNT)) {
      throw split.createError("the file is truncated in row index " + (nextRow + rowCount));
    }
    if (layout.rowPrefixBytes() == 0) {
      convertElements(target, 0, 1, rowCount * dimensionCount);
      return rowCount;
    }
    for (int row = 0; row < rowCount; row++) {
      int rowLength = buffer.getInt();
      if (rowLength != dimensionCount) {
        throw split.createError(
            "row index %d has %d dimensions, but the first row has %d"
                .formatted(nextRow + row, rowLength, dimensionCount));
      }
      convertElements(target, row * dimensionCount, 1, dimensionCount);
    }
    return rowCount;
  }

  private void decodeColumnMajor(float[] target, int rowCount) {
    for (int column = 0; column < dimensionCount; column++) {
      readColumn(column, rowCount);
      convertElements(target, column, dimensionCount, rowCount);
    }
  }

  private void readColumn(int column, int rowCount) {
    long offset = (column * layout.getRowCount() + nextRow) * array.getElementBytes();
    int byteCount = rowCount * array.getElementBytes();
    if (split.isCompressed()) {
      bufferedElements = bufferedElements == null ? readAllElements() : bufferedElements;
      buffer =
          ByteBuffer.wrap(bufferedElements).slice((int) offset, byteCount).order(array.byteOrder());
    } else if (readBytes(array.dataStart() + offset, byteCount) < byteCount) {
      throw split.createError("the file is truncated in column index " + column);
    }
  }

  private byte[] readAllElements() {
    long byteCount = layout.getRowCount() * layout.getRowBytes();
    if (byteCount > MAX_BUFFERED_BYTES) {
      throw split.createError(
          "an array with fortran_order of more than %d bytes must not be compressed"
              .formatted(MAX_BUFFERED_BYTES));
    }
    if (readBytes(array.dataStart(), (int) byteCount + 1) != byteCount) {
      throw split.createError("the file is truncated or longer than its array");
    }
    return buffer.array();
  }

  private int readBytes(long position, int byteCount) {
    if (buffer.capacity() < byteCount) {
      buffer = ByteBuffer.allocate(byteCount).order(array.byteOrder());
    }
    split.read(position, buffer.clear().limit(byteCount));
    return buffer.flip().remaining();
  }

  private void convertElements(float[] target, int start, int stride, int count) {
    ByteBuffer source = buffer;
    int offset = source.position();
    int elementBytes = array.getElementBytes();
    char kind = array.typeCode().charAt(0);
    if (kind == 'f' && elementBytes == Float.BYTES && stride == 1) {
      source.asFloatBuffer().get(target, start, count);
    } else {
      for (int index = 0; index < count; index++) {
        double value = convertElement(source, offset + index * elementBytes, kind, elementBytes);
        int element = start + index * stride;
        target[element] = (float) value;
        if (kind == 'f' ? rounding.isDistortedFloat64(value) : rounding.isDistorted(value, true)) {
          throw split.createError(
              RoundingCheck.describeDistortion(
                  "index " + element % dimensionCount, target[element]));
        }
      }
    }
    source.position(offset + count * elementBytes);
  }

  private static double convertElement(ByteBuffer source, int offset, char kind, int elementBytes) {
    long bits =
        switch (elementBytes) {
          case 1 -> source.get(offset);
          case 2 -> source.getShort(offset);
          case 4 -> source.getInt(offset);
          default -> source.getLong(offset);
        };
    if (kind != 'f') {
      return (double) bits
          + (kind == 'u' ? (bits >>> 63) * Math.scalb(1.0, Byte.SIZE * elementBytes) : 0);
    }
    return switch (elementBytes) {
      case 2 -> Float.float16ToFloat((short) bits);
      case 4 -> Float.intBitsToFloat((int) bits);
      default -> Double.longBitsToDouble(bits);
    };
  }

  @Override
  public long getNextRowIndex() {
    return nextRow;
  }
}
