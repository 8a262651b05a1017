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
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Decodes the fixed-size rows of a {@link BinaryLayout}. */
final class BinaryRowDecoder implements RowDecoder {
  private static final int SAMPLE_ROW_COUNT = 32;
  private static final int MAX_BUFFERED_BYTES = 256 << 20;

  /** Each column of a band is one request to an object store. */
  private static final int BAND_BYTES = 8 << 20;

  private final OpenSplit split;
  private final BinaryLayout layout;
  private final NpyHeader array;
  private final int dimensionCount;
  private final long firstRow;
  private final long endRow;
  private final RoundingCheck rounding;
  private final IntPredicate isSelected;
  private long nextRow;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private short[] halves = new short[0];

  /** Consecutive rows of a column-major array, in that order. */
  private byte[] band = new byte[0];

  private long bandStartRow;
  private int bandRowCount;

  /** Decodes all columns, but checks the rounding only of those that are selected. */
  BinaryRowDecoder(
      OpenSplit split, BinaryLayout layout, IntPredicate isSelected, ReadOptions options) {
    if (options.idColumn() != null) {
      throw split.createError("--id-column does not apply to an array, which has no column of ids");
    }
    this.split = split;
    this.layout = layout;
    this.isSelected = isSelected;
    array = layout.array();
    dimensionCount = layout.getDimensionCount();
    firstRow = layout.findRow(split.getStart());
    endRow = layout.findRow(split.getEnd());
    nextRow = firstRow;
    rounding = new RoundingCheck(options);
  }

  /** Describes the columns, with a sample only if the elements are wider than float32. */
  FileHead readHead() {
    int elementBytes = array.getElementBytes();
    boolean isExact = elementBytes < Float.BYTES || array.typeCode().equals("f4");
    int rowCount = (int) Math.min(SAMPLE_ROW_COUNT, layout.getRowCount());
    if (rowCount > 0 && dimensionCount > 0 && !array.isFortranOrder()) {
      rowCount = decodeRowMajor(new float[rowCount * dimensionCount], rowCount);
    }
    int counter = findRowCounter(rowCount);
    List<Column> columns = new ArrayList<>();
    for (int column = 0; column < dimensionCount; column++) {
      columns.add(
          Column.of(
              "",
              Column.Kind.REAL,
              column == counter ? Column.Role.KEY : Column.Role.DATA,
              sampleColumn(column, isExact ? 0 : rowCount)));
    }
    return new FileHead(
        split.getName(),
        endRow == 0 || columns.isEmpty() ? FileHead.Evidence.NO_ROWS : FileHead.Evidence.ROWS,
        FileHead.Header.NONE,
        columns);
  }

  /** Returns the index of an outer column that counts the rows, unlike its neighbor, or -1. */
  private int findRowCounter(int rowCount) {
    for (int column : dimensionCount > 1 ? List.of(0, dimensionCount - 1) : List.<Integer>of()) {
      if (Column.countsRows(sampleColumn(column, rowCount))
          && !Column.countsRows(sampleColumn(column == 0 ? 1 : column - 1, rowCount))) {
        return column;
      }
    }
    return -1;
  }

  /**
   * Returns the first values of {@code column}. The first rows of a row-major file must be in
   * {@link #buffer}.
   */
  private double[] sampleColumn(int column, int rowCount) {
    if (rowCount > 0 && array.isFortranOrder()) {
      if (bandRowCount == 0) {
        readBand(rowCount);
      }
      selectColumn(column, rowCount);
    }
    int elementBytes = array.getElementBytes();
    double[] sample = new double[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int offset =
          array.isFortranOrder()
              ? row * elementBytes
              : row * layout.getRowBytes() + layout.rowPrefixBytes() + column * elementBytes;
      sample[row] = convertElement(buffer, offset, array.typeCode().charAt(0), elementBytes);
    }
    return sample;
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
      if (rowCount > 0 && nextRow + rowCount > bandStartRow + bandRowCount) {
        int batchCount = Math.max(1, BAND_BYTES / Math.max(1, rowCount * layout.getRowBytes()));
        readBand((int) Math.min((long) batchCount * rowCount, endRow - nextRow));
      }
      decodeColumnMajor(target, rowCount);
    } else {
      if (nextRow == firstRow) {
        split.declareSequentialRange(getRowPosition(firstRow), getRowPosition(endRow));
      }
      rowCount = decodeRowMajor(target, rowCount);
    }
    nextRow += rowCount;
    return rowCount;
  }

  private long getRowPosition(long row) {
    return array.dataStart() + row * layout.getRowBytes();
  }

  private int decodeRowMajor(float[] target, int expectedRowCount) {
    int rowBytes = layout.getRowBytes();
    long position = getRowPosition(nextRow);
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
    for (int column = 0; column < dimensionCount && rowCount > 0; column++) {
      selectColumn(column, rowCount);
      convertElements(target, column, dimensionCount, rowCount);
    }
  }

  /** Points {@link #buffer} at the next rows of {@code column}, which the band must have. */
  private void selectColumn(int column, int rowCount) {
    int elementBytes = array.getElementBytes();
    int offset = (column * bandRowCount + (int) (nextRow - bandStartRow)) * elementBytes;
    buffer = ByteBuffer.wrap(band).slice(offset, rowCount * elementBytes).order(array.byteOrder());
  }

  /** Reads the next {@code rowCount} rows, or all rows of a compressed file, which cannot seek. */
  private void readBand(int rowCount) {
    if (split.isCompressed()) {
      band = readAllElements();
      bandRowCount = (int) layout.getRowCount();
      return;
    }
    int columnBytes = rowCount * array.getElementBytes();
    if (band.length < columnBytes * dimensionCount) {
      band = new byte[columnBytes * dimensionCount];
    }
    bandStartRow = nextRow;
    bandRowCount = rowCount;
    List<ByteBuffer> columns =
        IntStream.range(0, dimensionCount)
            .mapToObj(column -> ByteBuffer.wrap(band, column * columnBytes, columnBytes))
            .toList();
    split.readSlices(
        array.dataStart() + nextRow * array.getElementBytes(),
        layout.getRowCount() * array.getElementBytes(),
        columns);
    for (int column = 0; column < dimensionCount; column++) {
      if (columns.get(column).hasRemaining()) {
        throw split.createError("the file is truncated in column index " + column);
      }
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
    } else if ((kind == 'f' || kind == 'V') && elementBytes == Short.BYTES && stride == 1) {
      halves = halves.length < count ? new short[count] : halves;
      source.asShortBuffer().get(halves, 0, count);
      if (kind == 'f') {
        widenHalves(halves, target, start, count);
      } else {
        widenBfloats(halves, target, start, count);
      }
    } else {
      for (int index = 0; index < count; index++) {
        double value = convertElement(source, offset + index * elementBytes, kind, elementBytes);
        int element = start + index * stride;
        target[element] = (float) value;
        if ((kind == 'f' ? rounding.isDistortedFloat64(value) : rounding.isDistorted(value, true))
            && isSelected.test(element % dimensionCount)) {
          throw split.createError(
              RoundingCheck.describeDistortion(
                  "index " + element % dimensionCount, target[element]));
        }
      }
    }
    source.position(offset + count * elementBytes);
  }

  /** C2 vectorizes this loop. */
  private static void widenHalves(short[] source, float[] target, int start, int count) {
    for (int index = 0; index < count; index++) {
      target[start + index] = Float.float16ToFloat(source[index]);
    }
  }

  private static void widenBfloats(short[] source, float[] target, int start, int count) {
    for (int index = 0; index < count; index++) {
      target[start + index] = Float.intBitsToFloat(source[index] << Short.SIZE);
    }
  }

  static double convertElement(ByteBuffer source, int offset, char kind, int elementBytes) {
    long bits =
        switch (elementBytes) {
          case 1 -> source.get(offset);
          case 2 -> source.getShort(offset);
          case 4 -> source.getInt(offset);
          default -> source.getLong(offset);
        };
    if (kind == 'V') {
      return Float.intBitsToFloat((int) bits << Short.SIZE);
    }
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
