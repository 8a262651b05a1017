package io.stagger.formats.npy;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.RowDecoder;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;

/**
 * The {@code .fbin} family: a uint32 row count and dimension count, then values of the suffix's
 * type.
 */
public final class BigAnnFormat extends BinaryFormat {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final Map<String, String> TYPE_CODES =
      Map.of(
          ".fbin", "f4", ".f16bin", "f2", ".hbin", "f2", ".u8bin", "u1", ".i8bin", "i1", ".ibin",
          "i4");

  @Override
  public boolean matchesFile(String fileName, ByteBuffer head) {
    return predictsMagic(fileName);
  }

  @Override
  public boolean predictsMagic(String fileName) {
    return TYPE_CODES.containsKey(getSuffix(fileName));
  }

  @Override
  BinaryLayout readLayout(OpenSplit split) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(LITTLE_ENDIAN);
    split.read(0, header);
    if (header.hasRemaining()) {
      throw split.createError("the file is truncated inside its header of 8 bytes");
    }
    long[] shape = {
      Integer.toUnsignedLong(header.getInt(0)),
      RowDecoder.checkDimensionCount(split, Integer.toUnsignedLong(header.getInt(Integer.BYTES)))
    };
    String typeCode = Objects.requireNonNull(TYPE_CODES.get(getSuffix(split.getContentName())));
    var array = new NpyHeader(typeCode, LITTLE_ENDIAN, false, shape, HEADER_BYTES);
    array.checkFileSize(split, typeCode);
    return new BinaryLayout(array, 0);
  }
}
