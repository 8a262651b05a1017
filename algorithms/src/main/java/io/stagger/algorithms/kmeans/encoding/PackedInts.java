package io.stagger.algorithms.kmeans.encoding;

import java.nio.ByteBuffer;

/** Stores signed integers of {@code bitCount} bits without gaps, in 32-bit words. */
public final class PackedInts {
  private PackedInts() {}

  public static void writeValues(int[] values, int bitCount, ByteBuffer target) {
    long pendingBits = 0;
    int pendingCount = 0;
    for (int value : values) {
      pendingBits |= (value & ((1L << bitCount) - 1)) << pendingCount;
      pendingCount += bitCount;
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

  public static void readValues(ByteBuffer source, int bitCount, int[] target) {
    long pendingBits = 0;
    int pendingCount = 0;
    for (int index = 0; index < target.length; index++) {
      if (pendingCount < bitCount) {
        pendingBits |= Integer.toUnsignedLong(source.getInt()) << pendingCount;
        pendingCount += Integer.SIZE;
      }
      target[index] = (int) ((pendingBits << (Long.SIZE - bitCount)) >> (Long.SIZE - bitCount));
      pendingBits >>>= bitCount;
      pendingCount -= bitCount;
    }
  }
}
