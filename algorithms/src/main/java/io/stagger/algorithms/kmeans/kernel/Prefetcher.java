package io.stagger.algorithms.kmeans.kernel;

/**
 * Loads data into the CPU cache by reading one element of each cache line. Java has no prefetch
 * instruction, but a loop this short keeps dozens of cache misses in flight, where the loop that
 * uses the data would wait for them in turn. Not thread-safe.
 */
public final class Prefetcher {
  private static final int LINE_BYTES = 64;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
  private long checksum;

  /** Prefetches the rows of {@code rowLength} values that the first {@code count} indexes name. */
  public void prefetchRows(float[] values, int rowLength, int[] indexes, int count) {
    int lineLength = LINE_BYTES / Float.BYTES;
    int sum = 0;
    for (int line = 0; line < rowLength + lineLength - 1; line += lineLength) {
      int dimension = Math.min(line, rowLength - 1);
      for (int position = 0; position < count; position++) {
        sum += Float.floatToRawIntBits(values[indexes[position] * rowLength + dimension]);
      }
    }
    checksum += sum;
  }

  /** Prefetches the first {@code length} elements and the last element of {@code values}. */
  public void prefetchSums(long[] values, int length) {
    long sum = values[values.length - 1];
    for (int index = 0; index < length; index += LINE_BYTES / Long.BYTES) {
      sum += values[index];
    }
    checksum += sum;
  }
}
