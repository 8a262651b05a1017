package io.stagger.algorithms.kmeans.encoding;

import java.nio.ByteBuffer;

/**
 * Encodes a row of finite float32 values exactly, for a reader that has its previous values.
 *
 * <p>The encoding starts with a bound on the change of any value. Both sides then know the interval
 * of each value, and it is stored as its rank among the float32 values of that interval. A
 * centroid's late moves take about 20 bits a value.
 */
public final class RowDifference {
  private RowDifference() {}

  public static int getMaxBytes(int length) {
    return (length + 1) * Float.BYTES;
  }

  /** Appends {@code row}, whose previous values start at {@code previous[offset]}. */
  public static void encodeRow(float[] row, float[] previous, int offset, ByteBuffer target) {
    float maxChange = 0;
    for (int index = 0; index < row.length; index++) {
      maxChange = Math.max(maxChange, Math.abs(row[index] - previous[offset + index]));
    }
    // Rounding is monotonic, so the rounded limits enclose each value that the exact ones do.
    float bound = Math.nextUp(maxChange);
    target.putFloat(bound);
    long pendingBits = 0;
    int pendingCount = 0;
    for (int index = 0; index < row.length; index++) {
      int minRank = getRank(previous[offset + index] - bound);
      pendingBits |= Integer.toUnsignedLong(getRank(row[index]) - minRank) << pendingCount;
      pendingCount += countBits(getRank(previous[offset + index] + bound) - minRank);
      if (pendingCount >= Integer.SIZE) {
        target.putInt((int) pendingBits);
        pendingBits >>>= Integer.SIZE;
        pendingCount -= Integer.SIZE;
      }
    }
    if (pendingCount > 0) {
      target.putInt((int) pendingBits);
    }
  }

  /**
   * Replaces {@code length} previous values from {@code values[offset]} on.
   *
   * @param words the encoding, from the index {@code start} on, and then at least two more words
   * @return the index of the word after the encoding
   */
  public static int decodeRow(int[] words, int start, float[] values, int offset, int length) {
    float bound = Float.intBitsToFloat(words[start]);
    int bitIndex = 0;
    for (int index = offset; index < offset + length; index++) {
      int minRank = getRank(values[index] - bound);
      int bitCount = countBits(getRank(values[index] + bound) - minRank);
      int word = start + 1 + (bitIndex >>> 5);
      long bits = Integer.toUnsignedLong(words[word]) | ((long) words[word + 1] << Integer.SIZE);
      int rank = minRank + (int) ((bits >>> (bitIndex & 31)) & ((1L << bitCount) - 1));
      values[index] = Float.intBitsToFloat(flipNegative(rank));
      bitIndex += bitCount;
    }
    return start + 1 + Math.ceilDiv(bitIndex, Integer.SIZE);
  }

  private static int getRank(float value) {
    return flipNegative(Float.floatToRawIntBits(value));
  }

  private static int flipNegative(int bits) {
    return bits ^ (bits >> 31 >>> 1);
  }

  private static int countBits(int unsignedValue) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(unsignedValue);
  }
}
