package io.stagger.generator.graph;

/** Stateless pseudo-random functions, which let any edge be computed without the others. */
final class Hashing {
  private static final long MULTIPLIER = 0xbf58476d1ce4e5b9L;
  private static final long INVERSE_MULTIPLIER = 0x96de1b173f119089L;

  private Hashing() {}

  static long hashPair(long key, long value) {
    return permuteBits(key + value * 0x9e3779b97f4a7c15L, 64, key);
  }

  /** Returns a value that is uniform in [0, 1). */
  static double hashToUnit(long key, long value) {
    return (hashPair(key, value) >>> 11) * 0x1p-53;
  }

  /** A bijection on {@code bitCount}-bit values: each step is invertible modulo 2^bitCount. */
  static long permuteBits(long value, int bitCount, long key) {
    long mask = -1L >>> (64 - bitCount);
    long result = value;
    for (int round = 0; round < 3; round++) {
      result = ((result + key + round) * MULTIPLIER) & mask;
      result ^= result >>> ((bitCount + 1) / 2);
    }
    return result;
  }

  /** The inverse of {@link #permuteBits}. */
  static long restoreBits(long value, int bitCount, long key) {
    long mask = -1L >>> (64 - bitCount);
    long result = value;
    for (int round = 2; round >= 0; round--) {
      result ^= result >>> ((bitCount + 1) / 2);
      result = (result * INVERSE_MULTIPLIER - key - round) & mask;
    }
    return result;
  }

  /** A bijection on [0, count), by cycle walking. */
  static long permuteIndex(long index, long count, long key) {
    int bitCount = 64 - Long.numberOfLeadingZeros(count);
    long result = index;
    do {
      result = permuteBits(result, bitCount, key);
    } while (result >= count);
    return result;
  }
}
