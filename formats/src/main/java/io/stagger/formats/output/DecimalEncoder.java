package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;

/**
 * Writes numbers as ASCII that parses to the same value. Integers and the small positive doubles
 * that ranks are take a path without allocation; the JDK formats the rest.
 */
final class DecimalEncoder {
  /** The length of the longest encoding. */
  static final int MAX_BYTES = 24;

  private static final double MIN_FAST_VALUE = 1e-40;
  private static final double MAX_FAST_VALUE = 1e-3;
  private static final int FRACTION_DIGIT_COUNT = 16;
  private static final long LEADING_DIGIT_UNIT = 10_000_000_000_000_000L;
  private static final long IMPLICIT_BIT = 1L << 52;

  /** 10^k is {@code POWER_SIGNIFICANDS[k] * 2^POWER_EXPONENTS[k]}, truncated to 63 bits. */
  private static final long[] POWER_SIGNIFICANDS = new long[60];

  private static final int[] POWER_EXPONENTS = new int[POWER_SIGNIFICANDS.length];

  static {
    BigInteger power = BigInteger.ONE;
    for (int k = 0; k < POWER_SIGNIFICANDS.length; k++) {
      POWER_EXPONENTS[k] = power.bitLength() - 63;
      POWER_SIGNIFICANDS[k] = power.shiftRight(POWER_EXPONENTS[k]).longValueExact();
      power = power.multiply(BigInteger.TEN);
    }
  }

  private DecimalEncoder() {}

  /** Writes {@code value} at {@code position}, and returns the index after it. */
  static int encodeLong(long value, byte[] target, int position) {
    if (value < 0) {
      target[position] = '-';
      return encodeUnsignedLong(-value, target, position + 1);
    }
    return encodeUnsignedLong(value, target, position);
  }

  /** Writes the unsigned {@code value} at {@code position}, and returns the index after it. */
  static int encodeUnsignedLong(long value, byte[] target, int position) {
    if (value < 0) {
      long quotient = (value >>> 1) / 5;
      return encodeDigits(
          value - 10 * quotient, 1, target, encodeUnsignedLong(quotient, target, position));
    }
    int digitCount = 1;
    for (long limit = 10; digitCount < 19 && value >= limit; limit *= 10) {
      digitCount++;
    }
    return encodeDigits(value, digitCount, target, position);
  }

  /** Writes {@code value} at {@code position}, and returns the index after it. */
  static int encodeDouble(double value, byte[] target, int position) {
    if (!(value > MIN_FAST_VALUE && value < MAX_FAST_VALUE)) {
      return copyText(Double.toString(value), target, position);
    }
    // 78913 / 2^18 approximates log10(2), so this is the decimal exponent or one less.
    int exponent = (Math.getExponent(value) * 78_913) >> 18;
    long digits = scaleValue(value, FRACTION_DIGIT_COUNT - exponent);
    if (digits >= 10 * LEADING_DIGIT_UNIT) {
      digits = scaleValue(value, FRACTION_DIGIT_COUNT - ++exponent);
    }
    target[position++] = (byte) ('0' + digits / LEADING_DIGIT_UNIT);
    target[position++] = '.';
    position = encodeDigits(digits, FRACTION_DIGIT_COUNT, target, position);
    target[position++] = 'E';
    target[position++] = '-';
    return encodeLong(-exponent, target, position);
  }

  /**
   * Returns {@code value * 10^k}, rounded to an integer of at least 10^16.
   *
   * <p>The relative error is below 2^-62 from the power, 2^-60 from the product's low half and 0.5
   * / 10^16 from the rounding. Their sum, 5.11e-17, is below 2^-54 = 5.55e-17, the least relative
   * distance from a double to a midpoint between doubles. So the digits parse to {@code value}.
   */
  private static long scaleValue(double value, int k) {
    long significand = (Double.doubleToRawLongBits(value) & (IMPLICIT_BIT - 1)) | IMPLICIT_BIT;
    long product = Math.multiplyHigh(significand << 10, POWER_SIGNIFICANDS[k]);
    int fractionBitCount = -(Math.getExponent(value) + 2 + POWER_EXPONENTS[k]);
    return (product + (1L << (fractionBitCount - 1))) >>> fractionBitCount;
  }

  /** Writes the last {@code digitCount} digits of {@code value}. */
  private static int encodeDigits(long value, int digitCount, byte[] target, int position) {
    int index = position + digitCount;
    for (; index - position >= 2; value /= 100) {
      int pair = (int) (value % 100);
      target[--index] = (byte) ('0' + pair % 10);
      target[--index] = (byte) ('0' + pair / 10);
    }
    if (index > position) {
      target[position] = (byte) ('0' + value % 10);
    }
    return position + digitCount;
  }

  /** Writes the shortest text that reads back as the same float32. */
  static int encodeFloat(float value, byte[] target, int position) {
    return copyText(Float.toString(value), target, position);
  }

  private static int copyText(String text, byte[] target, int position) {
    System.arraycopy(text.getBytes(US_ASCII), 0, target, position, text.length());
    return position + text.length();
  }
}
