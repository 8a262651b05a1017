package io.stagger.worker.pointimport;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.PointPartition;
import io.stagger.api.points.ValueType;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fills a {@link PointBlock} in the narrowest {@link ValueType} that holds every value bit for bit.
 * The values decide, and not the input's format, so one rule serves all readers.
 */
final class PointBlockBuilder {
  private final long valueCount;
  private final ByteBuffer encodedIds;

  /** The types that hold all values so far, narrowest first. */
  private final Set<ValueType> exactTypes = EnumSet.allOf(ValueType.class);

  private @Nullable PointBlock block;
  private int addedCount;

  PointBlockBuilder(long valueCount, @Nullable VertexIds ids) {
    this.valueCount = valueCount;
    encodedIds = ids == null ? ByteBuffer.allocate(0) : new ColumnWriter().writeIds(ids).toBuffer();
  }

  /** Appends the first {@code count} of {@code values}. */
  void addValues(float[] values, int count) {
    exactTypes.removeIf(type -> !isExact(type, values, count));
    ValueType type = exactTypes.iterator().next();
    if (block == null || block.getValueType() != type) {
      PointBlock narrower = block;
      block = PointBlock.allocateBlock(type, valueCount, encodedIds);
      if (narrower != null) {
        encodeValues(decodeAddedValues(narrower), addedCount, block, 0);
      }
    }
    encodeValues(values, count, block, addedCount);
    addedCount += count;
  }

  MemorySegment getContent() {
    return Objects.requireNonNull(block, "a block needs at least one value").getContent();
  }

  private float[] decodeAddedValues(PointBlock source) {
    ValueType type = source.getValueType();
    MemorySegment added = source.getValues().asSlice(0, (long) addedCount * type.getByteSize());
    float[] values = new float[addedCount];
    new PointPartition(0, 1, addedCount, type, added, null).copyRow(0, values, 0);
    return values;
  }

  private static boolean isExact(ValueType type, float[] values, int count) {
    return switch (type) {
      case INT8 -> areBytes(values, count, Byte.MIN_VALUE);
      case UINT8 -> areBytes(values, count, 0);
      case FLOAT16 -> areFloat16(values, count);
      case FLOAT32 -> true;
    };
  }

  /** Compares bits, which excludes -0.0, and has no branch, so that the loop is vectorized. */
  private static boolean areBytes(float[] values, int count, int minValue) {
    int differingBits = 0;
    for (int index = 0; index < count; index++) {
      float decoded = (((int) values[index] - minValue) & 0xFF) + minValue;
      differingBits |= Float.floatToRawIntBits(values[index]) ^ Float.floatToRawIntBits(decoded);
    }
    return differingBits == 0;
  }

  private static boolean areFloat16(float[] values, int count) {
    int differingBits = 0;
    for (int index = 0; index < count; index++) {
      float decoded = Float.float16ToFloat(Float.floatToFloat16(values[index]));
      differingBits |= Float.floatToRawIntBits(values[index]) ^ Float.floatToRawIntBits(decoded);
    }
    return differingBits == 0;
  }

  private static void encodeValues(float[] values, int count, PointBlock target, long start) {
    MemorySegment encoded =
        switch (target.getValueType()) {
          case INT8, UINT8 -> MemorySegment.ofArray(encodeBytes(values, count));
          case FLOAT16 -> MemorySegment.ofArray(encodeFloat16(values, count));
          case FLOAT32 -> MemorySegment.ofArray(values);
        };
    long byteSize = target.getValueType().getByteSize();
    MemorySegment.copy(encoded, 0, target.getValues(), start * byteSize, count * byteSize);
  }

  private static byte[] encodeBytes(float[] values, int count) {
    byte[] encoded = new byte[count];
    for (int index = 0; index < count; index++) {
      encoded[index] = (byte) values[index];
    }
    return encoded;
  }

  private static short[] encodeFloat16(float[] values, int count) {
    short[] encoded = new short[count];
    for (int index = 0; index < count; index++) {
      encoded[index] = Float.floatToFloat16(values[index]);
    }
    return encoded;
  }
}
