package io.stagger.formats.npy;

import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.RowDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.Objects;

/**
 * Rows of an int32 length and values of the suffix's type, little-endian, without a magic number.
 */
public final class VecsFormat extends BinaryFormat {
  private static final Map<String, String> TYPE_CODES =
      Map.of(".fvecs", "f4", ".bvecs", "u1", ".ivecs", "i4");

  @Override
  public boolean matchesFile(String fileName, ByteBuffer head) {
    return TYPE_CODES.containsKey(getSuffix(fileName));
  }

  @Override
  BinaryLayout readLayout(OpenSplit split) {
    ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    split.read(0, prefix);
    int dimensionCount =
        prefix.position() == 0 ? 0 : RowDecoder.checkDimensionCount(split, prefix.getInt(0));
    String typeCode = Objects.requireNonNull(TYPE_CODES.get(getSuffix(split.getContentName())));
    int rowBytes = Integer.BYTES + dimensionCount * (typeCode.charAt(1) - '0');
    long rowCount =
        split.isCompressed()
            ? BinaryLayout.UNKNOWN_ROW_COUNT
            : Math.ceilDiv(split.getStoredSize(), rowBytes);
    long[] shape = {rowCount, dimensionCount};
    var array = new NpyHeader(typeCode, ByteOrder.LITTLE_ENDIAN, false, shape, 0);
    return new BinaryLayout(array, Integer.BYTES);
  }
}
