package io.stagger.worker.fixedpoint.unit;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;

/** Encodes arrays of float64 values. */
enum FloatFormat {
  EXACT {
    @Override
    int computeByteCount(int count) {
      return Math.multiplyExact(count, Double.BYTES);
    }

    @Override
    double writeValues(double[] values, int count, byte[] output, int offset) {
      wrapBytes(output, offset).asDoubleBuffer().put(values, 0, count);
      return 0;
    }

    @Override
    void readValues(byte[] input, int offset, double[] values, int count) {
      wrapBytes(input, offset).asDoubleBuffer().get(values, 0, count);
    }
  },

  /**
   * An int16 base exponent, then 32 bits for each value: a sign, 6 bits of exponent above the base
   * and 25 bits of fraction. The relative error is at most 2^-26, but a value below 2^-62 of the
   * greatest one may become 0.
   */
  COMPACT {
    @Override
    int computeByteCount(int count) {
      return Math.addExact(Math.multiplyExact(count, Integer.BYTES), Short.BYTES);
    }

    @Override
    double writeValues(double[] values, int count, byte[] output, int offset) {
      int baseExponent = Math.max(0, findMaxExponent(values, count) - MAX_RELATIVE_EXPONENT);
      int[] codes = Scratch.getInts(count);
      double error = encodeValues(values, count, (long) baseExponent << FRACTION_BITS, codes);
      wrapBytes(output, offset).putShort((short) baseExponent).asIntBuffer().put(codes, 0, count);
      return error;
    }

    @Override
    void readValues(byte[] input, int offset, double[] values, int count) {
      ByteBuffer buffer = wrapBytes(input, offset);
      long base = (long) buffer.getShort() << FRACTION_BITS;
      int[] codes = Scratch.getInts(count);
      buffer.asIntBuffer().get(codes, 0, count);
      for (int index = 0; index < count; index++) {
        values[index] = decodeValue(codes[index], base);
      }
    }
  };

  /** The mean relative error of {@link #COMPACT}. */
  static final double MEAN_COMPACT_ERROR = 5.4e-9;

  private static final int FRACTION_BITS = 25;
  private static final int DROPPED_BITS = 52 - FRACTION_BITS;
  private static final int MAX_RELATIVE_EXPONENT = 63;

  abstract int computeByteCount(int count);

  /** Writes the first {@code count} values, and returns the L1 norm of their rounding errors. */
  abstract double writeValues(double[] values, int count, byte[] output, int offset);

  abstract void readValues(byte[] input, int offset, double[] values, int count);

  private static ByteBuffer wrapBytes(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).position(offset).order(LITTLE_ENDIAN);
  }

  /** Returns the exponent and the rounded fraction. */
  private static long roundMagnitude(double value) {
    return ((Double.doubleToRawLongBits(value) & Long.MAX_VALUE) + (1L << (DROPPED_BITS - 1)))
        >>> DROPPED_BITS;
  }

  private static int findMaxExponent(double[] values, int count) {
    int maxExponent = 0;
    for (int index = 0; index < count; index++) {
      maxExponent = Math.max(maxExponent, (int) (roundMagnitude(values[index]) >>> FRACTION_BITS));
    }
    return maxExponent;
  }

  private static double encodeValues(double[] values, int count, long base, int[] codes) {
    double error = 0;
    for (int index = 0; index < count; index++) {
      long magnitude = roundMagnitude(values[index]) - base;
      int sign = (int) (Double.doubleToRawLongBits(values[index]) >>> 32) & Integer.MIN_VALUE;
      codes[index] = sign | (int) (magnitude & ~(magnitude >> 63));
      error += Math.abs(decodeValue(codes[index], base) - values[index]);
    }
    return error;
  }

  private static double decodeValue(int code, long base) {
    long magnitude = code & Integer.MAX_VALUE;
    long bits = ((magnitude + base) << DROPPED_BITS) & (-magnitude >> 63);
    return Double.longBitsToDouble(bits | (code & Long.MIN_VALUE));
  }
}
