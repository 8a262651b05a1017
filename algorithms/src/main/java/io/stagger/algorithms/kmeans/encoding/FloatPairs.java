package io.stagger.algorithms.kmeans.encoding;

/** Two float32 in each element of a long array, with the even index in the low half. */
public final class FloatPairs {
  private FloatPairs() {}

  public static long repeatValue(float value) {
    return Integer.toUnsignedLong(Float.floatToRawIntBits(value)) * 0x1_0000_0001L;
  }

  public static float getValue(long[] pairs, int index) {
    return Float.intBitsToFloat((int) (pairs[index >> 1] >>> getShift(index)));
  }

  public static void setValue(long[] pairs, int index, float value) {
    long mask = 0xffff_ffffL << getShift(index);
    pairs[index >> 1] = (pairs[index >> 1] & ~mask) | (repeatValue(value) & mask);
  }

  private static int getShift(int index) {
    return (index & 1) * Float.SIZE;
  }
}
