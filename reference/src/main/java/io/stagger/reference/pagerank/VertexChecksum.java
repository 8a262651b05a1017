package io.stagger.reference.pagerank;

import java.math.BigInteger;

/**
 * The checksum of a multiset of vertex numbers: the sum of {@code ROOT^vertex} modulo the prime
 * 2^61 - 1. It does not depend on the order or on the division into parts.
 *
 * <p>{@code ROOT} is a primitive root, so different vertices have different terms: one missing
 * vertex and one duplicate never cancel. Any other error is a nonzero polynomial of a degree below
 * the vertex count, which has fewer roots than that. With 5 billion vertices, under 2 in 10^8
 * primitive roots would hide it.
 */
final class VertexChecksum {
  private static final long MODULUS = (1L << 61) - 1;
  private static final long ROOT = 0x1e3779b97f4a7c1aL;
  private static final int DIGIT_BIT_COUNT = 12;
  private static final int DIGIT_MASK = (1 << DIGIT_BIT_COUNT) - 1;
  // Covers vertices below 2^60.
  private static final long[][] DIGIT_POWERS = new long[5][DIGIT_MASK + 1];

  static {
    long factor = ROOT;
    for (long[] powers : DIGIT_POWERS) {
      powers[0] = 1;
      for (int digit = 1; digit < powers.length; digit++) {
        powers[digit] = multiplyResidues(powers[digit - 1], factor);
      }
      factor = multiplyResidues(powers[DIGIT_MASK], factor);
    }
  }

  private VertexChecksum() {}

  static long computeTerm(long vertex) {
    long term = DIGIT_POWERS[0][(int) vertex & DIGIT_MASK];
    long digits = vertex >>> DIGIT_BIT_COUNT;
    for (int index = 1; digits != 0; index++, digits >>>= DIGIT_BIT_COUNT) {
      term = multiplyResidues(term, DIGIT_POWERS[index][(int) digits & DIGIT_MASK]);
    }
    return term;
  }

  /** Returns the checksum of the vertices in [0, vertexCount), as a geometric series. */
  static long sumRange(long vertexCount) {
    BigInteger modulus = BigInteger.valueOf(MODULUS);
    return BigInteger.valueOf(ROOT)
        .modPow(BigInteger.valueOf(vertexCount), modulus)
        .subtract(BigInteger.ONE)
        .multiply(BigInteger.valueOf(ROOT - 1).modInverse(modulus))
        .mod(modulus)
        .longValueExact();
  }

  static long addResidues(long left, long right) {
    long sum = left + right;
    return sum >= MODULUS ? sum - MODULUS : sum;
  }

  private static long multiplyResidues(long left, long right) {
    long low = left * right;
    return addResidues(low & MODULUS, Math.multiplyHigh(left, right) << 3 | low >>> 61);
  }
}
