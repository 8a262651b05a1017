package io.stagger.api.points;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The little-endian encodings of a partition's values, narrowest first. Each decodes to float32
 * exactly. Blocks store the ordinal, so the order is fixed.
 */
public enum ValueType {
  INT8(Byte.BYTES) {
    @Override
    void decodeValues(MemorySegment source, long start, float[] target, int offset, int count) {
      for (int index = 0; index < count; index++) {
        target[offset + index] = source.get(ValueLayout.JAVA_BYTE, start + index);
      }
    }
  },
  UINT8(Byte.BYTES) {
    @Override
    void decodeValues(MemorySegment source, long start, float[] target, int offset, int count) {
      for (int index = 0; index < count; index++) {
        target[offset + index] =
            Byte.toUnsignedInt(source.get(ValueLayout.JAVA_BYTE, start + index));
      }
    }
  },
  FLOAT16(Short.BYTES) {
    @Override
    void decodeValues(MemorySegment source, long start, float[] target, int offset, int count) {
      for (int index = 0; index < count; index++) {
        target[offset + index] =
            Float.float16ToFloat(
                source.getAtIndex(ValueLayout.JAVA_SHORT_UNALIGNED, start + index));
      }
    }
  },
  FLOAT32(Float.BYTES) {
    @Override
    void decodeValues(MemorySegment source, long start, float[] target, int offset, int count) {
      MemorySegment.copy(
          source, ValueLayout.JAVA_FLOAT_UNALIGNED, start * Float.BYTES, target, offset, count);
    }
  };

  private final int byteSize;

  ValueType(int byteSize) {
    this.byteSize = byteSize;
  }

  public int getByteSize() {
    return byteSize;
  }

  /**
   * Decodes {@code count} values, from the index {@code start} on, to {@code target[offset...]}.
   */
  abstract void decodeValues(
      MemorySegment source, long start, float[] target, int offset, int count);
}
