package io.stagger.api.exact;

import io.stagger.api.points.ExponentRange;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Stores sums of floating-point vectors without rounding, in a row of a {@link RowTable}.
 *
 * <p>Each sum is a fixed-point number of several signed limbs, with enough spare bits that no carry
 * is ever needed. Limb {@code l} of sum {@code i} is at index {@code l * sumCount + i}, and limb 0
 * is the most significant. A row may be longer than {@link #getRowLength}, to hold counters.
 */
public final class ExactSumFormat {
  /** Adding this rounds a magnitude below 2^51 to an integer, stored in the low mantissa bits. */
  private static final double ROUNDING_OFFSET = 0x1.8p52;

  private static final int MAX_LIMB_BITS = 50;
  private static final int MAX_EXPONENT = 900;

  private final int sumCount;
  private final int limbBits;
  private final int maxExponent;
  private final double magnitudeLimit;
  private final double[] roundingOffsets;
  private final double highUnit;
  private final double lowUnit;

  /**
   * Creates a format for {@code sumCount} sums of up to {@code maxTermCount} terms each. A term
   * that is no multiple of {@code 2^range.minExponent()} is rounded on its own, which keeps the sum
   * independent of the order.
   */
  public ExactSumFormat(int sumCount, ExponentRange range, long maxTermCount) {
    ExponentRange bounds = range.equals(ExponentRange.EMPTY) ? new ExponentRange(0, 1) : range;
    if (bounds.minExponent() < -MAX_EXPONENT
        || bounds.maxExponent() > MAX_EXPONENT
        || bounds.minExponent() >= bounds.maxExponent()) {
      throw new IllegalArgumentException(
          "range must be increasing and within +-%d, but is %s".formatted(MAX_EXPONENT, range));
    }
    this.sumCount = sumCount;
    limbBits = Math.clamp(Long.numberOfLeadingZeros(maxTermCount) - 1L, 1, MAX_LIMB_BITS);
    maxExponent = bounds.maxExponent();
    magnitudeLimit = Math.scalb(1.0, maxExponent);
    highUnit = Math.scalb(1.0, getUnitExponent(0));
    lowUnit = Math.scalb(1.0, getUnitExponent(1));
    roundingOffsets = new double[Math.ceilDiv(maxExponent - bounds.minExponent(), limbBits)];
    for (int limb = 0; limb < roundingOffsets.length; limb++) {
      roundingOffsets[limb] = Math.scalb(ROUNDING_OFFSET, getUnitExponent(limb));
    }
  }

  public int getRowLength() {
    return roundingOffsets.length * sumCount;
  }

  /** Returns the value of one unit of each limb. */
  public double[] listLimbUnits() {
    return Arrays.stream(roundingOffsets).map(offset -> offset / ROUNDING_OFFSET).toArray();
  }

  /**
   * Adds {@code term} to the sum {@code index} in {@code row}.
   *
   * @throws ArithmeticException if {@code term} is NaN or outside the range
   */
  public void addTerm(long[] row, int index, double term) {
    if (!(Math.abs(term) < magnitudeLimit)) {
      throw new ArithmeticException(
          "term %s of sum %d is not below 2^%d in magnitude".formatted(term, index, maxExponent));
    }
    double remainder = term;
    for (int limb = 0; limb < roundingOffsets.length; limb++) {
      remainder = addToLimb(row, limb * sumCount + index, remainder, roundingOffsets[limb]);
    }
  }

  /**
   * Adds one term to each sum in {@code row}, and overwrites {@code terms}. For speed, it does not
   * check that the terms are within the range.
   */
  public void addTermsUnchecked(long[] row, double[] terms) {
    for (int limb = 0; limb < roundingOffsets.length; limb++) {
      double offset = roundingOffsets[limb];
      int base = limb * sumCount;
      for (int index = 0; index < sumCount; index++) {
        terms[index] = addToLimb(row, base + index, terms[index], offset);
      }
    }
  }

  /** Returns the sum {@code index} of {@code row}, correctly rounded to float64. */
  public double getSum(long[] row, int index) {
    for (int limb = 2; limb < roundingOffsets.length; limb++) {
      if (row[limb * sumCount + index] != 0) {
        return getWideSum(row, index);
      }
    }
    return getNarrowSum(row, index);
  }

  /** Rounds one or two limbs without allocation, which is the common case. */
  private double getNarrowSum(long[] row, int index) {
    long low = roundingOffsets.length == 1 ? 0 : row[sumCount + index];
    if (isExactDouble(row[index]) && isExactDouble(low)) {
      return (double) row[index] * highUnit + (double) low * lowUnit;
    }
    long high = row[index] + (low >> limbBits);
    low &= (1L << limbBits) - 1;
    int shift = Math.min(limbBits, Long.numberOfLeadingZeros(high ^ (high >> 63)) - 1);
    int excessBits = limbBits - shift;
    long sticky = (low & ((1L << excessBits) - 1)) == 0 ? 0 : 1;
    return Math.scalb(
        (double) ((high << shift) | (low >> excessBits) | sticky), getUnitExponent(0) - shift);
  }

  private double getWideSum(long[] row, int index) {
    BigInteger sum = BigInteger.ZERO;
    for (int limb = 0; limb < roundingOffsets.length; limb++) {
      sum = sum.shiftLeft(limbBits).add(BigInteger.valueOf(row[limb * sumCount + index]));
    }
    // Truncating to 62 bits and setting the lowest one if inexact preserves the rounding.
    int excessBits = Math.max(0, sum.bitLength() - 62);
    long sticky = excessBits > 0 && sum.getLowestSetBit() < excessBits ? 1 : 0;
    return Math.scalb(
        (double) (sum.shiftRight(excessBits).longValue() | sticky),
        excessBits + getUnitExponent(roundingOffsets.length - 1));
  }

  private static boolean isExactDouble(long limb) {
    return (limb + (1L << Double.PRECISION)) >>> (Double.PRECISION + 1) == 0;
  }

  private int getUnitExponent(int limb) {
    return maxExponent - (limb + 1) * limbBits;
  }

  /** Adds {@code term}, rounded to the limb's unit, and returns the exact remainder. */
  private static double addToLimb(long[] row, int limbIndex, double term, double offset) {
    double shifted = term + offset;
    row[limbIndex] += Double.doubleToRawLongBits(shifted) - Double.doubleToRawLongBits(offset);
    return term - (shifted - offset);
  }
}
