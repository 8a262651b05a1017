package io.stagger.formats.point;

import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.npy.NpyHeader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The arrangement of the fixed-size rows of a {@code .npy} or {@code .fvecs} file.
 *
 * @param array the elements as a 2-D array, whose row count may be {@link #UNKNOWN_ROW_COUNT}
 * @param rowPrefixBytes the size of the dimension count that starts each row of an fvecs file
 */
record BinaryLayout(NpyHeader array, int rowPrefixBytes) {
  static final long UNKNOWN_ROW_COUNT = Long.MAX_VALUE;

  static BinaryLayout read(OpenSplit file) {
    return file.getFormat() == FileFormat.NPY ? readNpy(file) : readFvecs(file);
  }

  private static BinaryLayout readNpy(OpenSplit file) {
    NpyHeader header = NpyHeader.read(file);
    if (header.shape().length != 2) {
      throw file.createError(
          "expected a 2-D array of points, but the shape is " + Arrays.toString(header.shape()));
    }
    RowDecoder.checkDimensionCount(file, header.shape()[1]);
    if (header.isFortranOrder() && file.isCompressed()) {
      throw file.createError("an array with fortran_order must not be compressed");
    }
    return new BinaryLayout(header, 0);
  }

  private static BinaryLayout readFvecs(OpenSplit file) {
    ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    file.read(0, prefix);
    int dimensionCount =
        prefix.position() == 0 ? 0 : RowDecoder.checkDimensionCount(file, prefix.getInt(0));
    long rowCount =
        file.isCompressed()
            ? UNKNOWN_ROW_COUNT
            : Math.ceilDiv(file.getStoredSize(), Float.BYTES * (dimensionCount + 1));
    long[] shape = {rowCount, dimensionCount};
    return new BinaryLayout(
        new NpyHeader("f4", ByteOrder.LITTLE_ENDIAN, false, shape, 0), Integer.BYTES);
  }

  long getRowCount() {
    return array.shape()[0];
  }

  int getDimensionCount() {
    return (int) array.shape()[1];
  }

  int getRowBytes() {
    return rowPrefixBytes + getDimensionCount() * array.getElementBytes();
  }

  /** Returns the first row that starts at or after {@code position}, as if in row-major order. */
  long findRow(long position) {
    return Math.clamp(Math.ceilDiv(position - array.dataStart(), getRowBytes()), 0, getRowCount());
  }
}
