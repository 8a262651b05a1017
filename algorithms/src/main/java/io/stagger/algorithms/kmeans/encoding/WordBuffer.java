package io.stagger.algorithms.kmeans.encoding;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Bulk reads and writes of little-endian 32-bit words. */
public final class WordBuffer {
  private final ByteBuffer bytes;

  /** Wraps the remaining bytes of {@code content} without changing its position. */
  public WordBuffer(ByteBuffer content) {
    bytes = content.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  public static WordBuffer allocate(int wordCount) {
    return new WordBuffer(ByteBuffer.allocate(Math.multiplyExact(wordCount, Integer.BYTES)));
  }

  public void putInt(int value) {
    bytes.putInt(value);
  }

  public void putLong(long value) {
    bytes.putLong(value);
  }

  public void putDouble(double value) {
    bytes.putDouble(value);
  }

  /**
   * Writes {@code values}, which must be signed integers of {@code bitCount} bits, without gaps.
   */
  public void putPackedInts(int[] values, int bitCount) {
    long pendingBits = 0;
    int pendingCount = 0;
    for (int value : values) {
      pendingBits |= (value & ((1L << bitCount) - 1)) << pendingCount;
      pendingCount += bitCount;
      if (pendingCount >= Integer.SIZE) {
        putInt((int) pendingBits);
        pendingBits >>>= Integer.SIZE;
        pendingCount -= Integer.SIZE;
      }
    }
    if (pendingCount > 0) {
      putInt((int) pendingBits);
    }
  }

  public void putFloats(float[] values) {
    sliceWords(values.length).asFloatBuffer().put(values);
  }

  public int getInt() {
    return bytes.getInt();
  }

  public long getLong() {
    return bytes.getLong();
  }

  public double getDouble() {
    return bytes.getDouble();
  }

  public void skipWords(int count) {
    bytes.position(bytes.position() + count * Integer.BYTES);
  }

  public void getPackedInts(int[] target, int bitCount) {
    long pendingBits = 0;
    int pendingCount = 0;
    for (int index = 0; index < target.length; index++) {
      if (pendingCount < bitCount) {
        pendingBits |= Integer.toUnsignedLong(getInt()) << pendingCount;
        pendingCount += Integer.SIZE;
      }
      target[index] = (int) ((pendingBits << (Long.SIZE - bitCount)) >> (Long.SIZE - bitCount));
      pendingBits >>>= bitCount;
      pendingCount -= bitCount;
    }
  }

  public void getFloats(float[] target) {
    sliceWords(target.length).asFloatBuffer().get(target);
  }

  /** Returns the words written so far. */
  public ByteBuffer toBytes() {
    return bytes.slice(0, bytes.position());
  }

  private ByteBuffer sliceWords(int count) {
    ByteBuffer slice = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    skipWords(count);
    return slice;
  }
}
