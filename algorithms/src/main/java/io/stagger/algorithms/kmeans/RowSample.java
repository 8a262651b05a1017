package io.stagger.algorithms.kmeans;

import java.math.BigInteger;
import java.util.SplittableRandom;

/**
 * The rows on which the rounds run. The input is cut into {@code sampleCount} runs whose lengths
 * differ by at most one, and the seed selects one row of each. Runs are single rows without
 * sampling.
 */
record RowSample(long pointCount, long sampleCount, long seed) {
  /** Separates these random numbers from those of seeding. */
  private static final long STREAM = 0x73616d706c65L;

  /** The sampled rows of a partition, and the index of the first among all sampled rows. */
  record Selection(long firstIndex, int[] rows) {}

  boolean isComplete() {
    return sampleCount == pointCount;
  }

  /** Returns the sampled rows of a partition, counted from {@code firstRow}. */
  Selection selectRows(long firstRow, int rowCount) {
    long firstIndex = findFirstIndex(firstRow);
    int[] rows = new int[(int) (findFirstIndex(firstRow + rowCount) - firstIndex)];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = (int) (getRow(firstIndex + index) - firstRow);
    }
    return new Selection(firstIndex, rows);
  }

  /** Returns the number of sampled rows before {@code row}. */
  private long findFirstIndex(long row) {
    long index = Math.max(0, multiplyAndDivide(row, sampleCount, pointCount) - 1);
    while (index < sampleCount && getRow(index) < row) {
      index++;
    }
    return index;
  }

  private long getRow(long index) {
    long stream = new SplittableRandom(seed ^ STREAM).nextLong();
    return new SplittableRandom(stream + index)
        .nextLong(
            multiplyAndDivide(index, pointCount, sampleCount),
            multiplyAndDivide(index + 1, pointCount, sampleCount));
  }

  private static long multiplyAndDivide(long value, long factor, long divisor) {
    return Math.multiplyHigh(value, factor) == 0 && value * factor >= 0
        ? value * factor / divisor
        : BigInteger.valueOf(value)
            .multiply(BigInteger.valueOf(factor))
            .divide(BigInteger.valueOf(divisor))
            .longValueExact();
  }
}
