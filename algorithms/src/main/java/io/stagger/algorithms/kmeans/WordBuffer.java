package io.stagger.algorithms.kmeans;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Bulk reads and writes of little-endian 32-bit words. */
final class WordBuffer {
  private final ByteBuffer bytes;

  /** Wraps the remaining bytes of {@code content} without changing its position. */
  WordBuffer(ByteBuffer content) {
    bytes = content.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  static WordBuffer allocate(int wordCount) {
    return new WordBuffer(ByteBuffer.allocate(Math.multiplyExact(wordCount, Integer.BYTES)));
  }

  void putInt(int value) {
    bytes.putInt(value);
  }

  void putLong(long value) {
    bytes.putLong(value);
  }

  void putDouble(double value) {
    bytes.putDouble(value);
  }

  void putInts(int[] values) {
    sliceWords(values.length).asIntBuffer().put(values);
  }

  void putFloats(float[] values) {
    sliceWords(values.length).asFloatBuffer().put(values);
  }

  int getInt() {
    return bytes.getInt();
  }

  long getLong() {
    return bytes.getLong();
  }

  double getDouble() {
    return bytes.getDouble();
  }

  void getInts(int[] target) {
    sliceWords(target.length).asIntBuffer().get(target);
  }

  void getFloats(float[] target) {
    sliceWords(target.length).asFloatBuffer().get(target);
  }

  /** Returns the words written so far. */
  ByteBuffer toBytes() {
    return bytes.slice(0, bytes.position());
  }

  private ByteBuffer sliceWords(int count) {
    ByteBuffer slice = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    bytes.position(bytes.position() + count * Integer.BYTES);
    return slice;
  }
}
