package io.stagger.worker.fixedpoint.unit;

/** The upper 16 bits of a float64: its sign, its exponent and four bits of its fraction. */
final class ShortFloats {
  static final double MEAN_RELATIVE_ERROR = 0.011;

  private static final int SHIFT = Long.SIZE - Short.SIZE;

  private ShortFloats() {}

  /** Rounds to nearest, with a relative error of at most 1/32. */
  static short encodeNearest(double value) {
    return (short) ((Double.doubleToRawLongBits(value) + (1L << (SHIFT - 1))) >>> SHIFT);
  }

  static short encodeTowardZero(double value) {
    return (short) (Double.doubleToRawLongBits(value) >>> SHIFT);
  }

  static double decodeValue(short code) {
    return Double.longBitsToDouble((long) code << SHIFT);
  }
}
