package io.stagger.formats.parquet;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Consecutive entries of one primitive column. An entry below the maximum definition level is null,
 * and has no value.
 */
final class ValueBatch {
  static final int CAPACITY = 512;

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  final int[] repetitionLevels = new int[CAPACITY];
  final int[] definitionLevels = new int[CAPACITY];

  /** Each value: the sign-extended bits of a number, or a range of {@link #bytes}. */
  final long[] numbers = new long[CAPACITY];

  byte[] bytes = {};

  /** The number of entries; 0 after the last one of a row group. */
  int count;

  int nullCount;

  static long packRange(int start, int length) {
    return (long) start << Integer.SIZE | length;
  }

  int getStart(int valueIndex) {
    return (int) (numbers[valueIndex] >>> Integer.SIZE);
  }

  int getLength(int valueIndex) {
    return (int) numbers[valueIndex];
  }

  /** Returns a value of two little-endian bytes. */
  short getShort(int valueIndex) {
    return (short) SHORTS.get(bytes, getStart(valueIndex));
  }

  ByteBuffer wrapValue(int valueIndex) {
    return ByteBuffer.wrap(bytes, getStart(valueIndex), getLength(valueIndex));
  }
}
