package io.stagger.formats.npy;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.RowDecoder;
import java.nio.ByteBuffer;

/** Decodes the fixed-size rows of a {@link BinaryLayout}. */
final class BinaryRowDecoder implements RowDecoder {
  private final OpenSplit split;
  private final BinaryLayout layout;
  private final NpyHeader array;
  private final int dimensionCount;
  private final long firstRow;
  private final long endRow;
  private long nextRow;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  BinaryRowDecoder(OpenSplit split, BinaryLayout layout, ReadOptions options) {
    if (!options.columns().isEmpty()) {
      throw split.createError("--columns applies only to delimited text and Parquet");
    }
    this.split = split;
    this.layout = layout;
    array = layout.array();
    dimensionCount = layout.getDimensionCount();
    firstRow = layout.findRow(split.getStart());
    endRow = layout.findRow(split.getEnd());
    nextRow = firstRow;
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
  public int decodeRows(float[] target, int maxRowCount) {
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
    int elementBytes = array.getElementBytes();
    for (int column = 0; column < dimensionCount; column++) {
      long element = column * layout.getRowCount() + nextRow;
      int byteCount = rowCount * elementBytes;
      if (readBytes(array.dataStart() + element * elementBytes, byteCount) < byteCount) {
        throw split.createError("the file is truncated in column index " + column);
      }
      convertElements(target, column, dimensionCount, rowCount);
    }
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
        target[start + index * stride] =
            convertElement(source, offset + index * elementBytes, kind, elementBytes);
      }
    }
    source.position(offset + count * elementBytes);
  }

  private static float convertElement(ByteBuffer source, int offset, char kind, int elementBytes) {
    return switch (elementBytes) {
      case 1 -> kind == 'u' ? Byte.toUnsignedInt(source.get(offset)) : source.get(offset);
      case 2 ->
          kind == 'f' ? Float.float16ToFloat(source.getShort(offset)) : source.getShort(offset);
      case 4 -> kind == 'f' ? source.getFloat(offset) : (float) source.getInt(offset);
      default -> kind == 'f' ? (float) source.getDouble(offset) : (float) source.getLong(offset);
    };
  }

  @Override
  public long getNextRowIndex() {
    return nextRow;
  }
}
