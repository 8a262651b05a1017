package io.stagger.api.result;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A sequence of numbers of one type. The factories wrap their array without copying it.
 *
 * @param content little-endian values of any alignment
 */
public record ResultValues(ElementType type, MemorySegment content) {
  public static ResultValues of(int[] values) {
    return new ResultValues(ElementType.INT32, MemorySegment.ofArray(values));
  }

  public static ResultValues of(long[] values) {
    return new ResultValues(ElementType.INT64, MemorySegment.ofArray(values));
  }

  public static ResultValues of(float[] values) {
    return new ResultValues(ElementType.FLOAT32, MemorySegment.ofArray(values));
  }

  public static ResultValues of(double[] values) {
    return new ResultValues(ElementType.FLOAT64, MemorySegment.ofArray(values));
  }

  public int getCount() {
    return Math.toIntExact(content.byteSize() / type.getByteSize());
  }

  public int[] toIntArray() {
    return getContent(ElementType.INT32).toArray(ValueLayout.JAVA_INT_UNALIGNED);
  }

  public long[] toLongArray() {
    return getContent(ElementType.INT64).toArray(ValueLayout.JAVA_LONG_UNALIGNED);
  }

  public float[] toFloatArray() {
    return getContent(ElementType.FLOAT32).toArray(ValueLayout.JAVA_FLOAT_UNALIGNED);
  }

  public double[] toDoubleArray() {
    return getContent(ElementType.FLOAT64).toArray(ValueLayout.JAVA_DOUBLE_UNALIGNED);
  }

  private MemorySegment getContent(ElementType expectedType) {
    if (type != expectedType) {
      throw new IllegalStateException("values have type %s, not %s".formatted(type, expectedType));
    }
    return content;
  }
}
