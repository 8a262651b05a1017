package io.stagger.api.points;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The binary exponents that a set of numbers occupies. It sizes exact sums.
 *
 * @param minExponent every value is an integer multiple of {@code 2^minExponent}
 * @param maxExponent every magnitude is below {@code 2^maxExponent}
 */
public record ExponentRange(int minExponent, int maxExponent) {
  /** The range of a set with no value other than zero; the identity of {@link #union}. */
  public static final ExponentRange EMPTY = new ExponentRange(2048, -2048);

  /** The range of all finite float32 values. */
  public static final ExponentRange FLOAT32 = new ExponentRange(-149, 128);

  /**
   * Returns the range of {@code values[fromIndex, toIndex)}. If one is NaN or infinite, {@code
   * maxExponent} exceeds that of {@link #FLOAT32}.
   */
  public static ExponentRange of(float[] values, int fromIndex, int toIndex) {
    // C2 vectorizes loads from a segment, but not Float.floatToRawIntBits.
    MemorySegment segment = MemorySegment.ofArray(values);
    int maxBits = 0;
    int minBits = Integer.MAX_VALUE;
    for (int index = fromIndex; index < toIndex; index++) {
      int bits = segment.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, index) & Integer.MAX_VALUE;
      maxBits = Math.max(maxBits, bits);
      // Zero wraps to the largest value, which excludes it without a branch.
      minBits = Math.min(minBits, (bits - 1) & Integer.MAX_VALUE);
    }
    return maxBits == 0
        ? EMPTY
        : new ExponentRange(Math.max(1, (minBits + 1) >>> 23) - 150, (maxBits >>> 23) - 126);
  }

  public ExponentRange union(ExponentRange other) {
    return new ExponentRange(
        Math.min(minExponent, other.minExponent), Math.max(maxExponent, other.maxExponent));
  }
}
