package io.stagger.formats.parquet;

import java.nio.ByteBuffer;

/**
 * Consecutive entries of one primitive column. An entry below the maximum definition level is null,
 * and has no value.
 */
final class ValueBatch {
  static final int CAPACITY = 512;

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

  ByteBuffer wrapValue(int valueIndex) {
    return ByteBuffer.wrap(bytes, getStart(valueIndex), getLength(valueIndex));
  }
}
