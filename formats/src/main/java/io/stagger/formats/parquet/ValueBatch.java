package io.stagger.formats.parquet;

import org.apache.parquet.io.api.Binary;

/**
 * Consecutive entries of one primitive column. An entry below the maximum definition level has no
 * value.
 */
final class ValueBatch {
  static final int CAPACITY = 512;

  final int[] repetitionLevels = new int[CAPACITY];
  final int[] definitionLevels = new int[CAPACITY];

  /** The bits of each value of a fixed-size type. Those of a 32-bit type are sign-extended. */
  final long[] numbers = new long[CAPACITY];

  final Binary[] binaries = new Binary[CAPACITY];

  /** The number of entries; 0 after the last one of a row group. */
  int count;
}
