package io.stagger.algorithms.kmeans.centroids;

import static io.stagger.api.StaggerException.invalidInput;

import io.stagger.api.points.PointPartition;
import io.stagger.api.points.ValueType;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;

/**
 * The rows of a partition under a {@link Metric}. Cosine rows are normalized whenever they are
 * read, which needs no second copy of the points. Not thread-safe.
 */
public final class PointRows {
  private static final int CACHE_LINE_BYTES = 64;

  /** Mapped rows that are nearer to each other are faster to read in sequence. */
  private static final int MIN_SPARSE_ROW_DISTANCE = 12;

  private static final int MAX_VIEW_BYTES = 1 << 30;
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final PointPartition partition;
  private final String sourceName;

  // Views of native values, or empty. In a worker, which uses several classes of MemorySegment,
  // each access to a segment would make virtual calls.
  private final ByteBuffer storedBytes;
  private final FloatBuffer storedFloats;

  /** The norm of each cosine row, or 0 before its first read. Empty for Euclidean rows. */
  private final double[] norms;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private int checksum;

  /** {@code sourceName} names the rows in the error message for a zero vector. */
  public PointRows(PointPartition partition, Metric metric, String sourceName) {
    this.partition = partition;
    this.sourceName = sourceName;
    MemorySegment values = partition.getStoredValues();
    storedBytes =
        values.isNative() && values.byteSize() <= MAX_VIEW_BYTES ? values.asByteBuffer() : NO_BYTES;
    storedFloats =
        (partition.getValueType() == ValueType.FLOAT32 ? storedBytes : NO_BYTES)
            .duplicate()
            .order(ByteOrder.LITTLE_ENDIAN)
            .asFloatBuffer();
    norms = new double[metric == Metric.COSINE ? partition.rowCount() : 0];
  }

  /** Wraps the row-major {@code values}. */
  public static PointRows of(float[] values, int dimensionCount, Metric metric, String sourceName) {
    return new PointRows(
        new PointPartition(
            0, values.length / dimensionCount, dimensionCount, MemorySegment.ofArray(values)),
        metric,
        sourceName);
  }

  public int getRowCount() {
    return partition.rowCount();
  }

  public int getDimensionCount() {
    return partition.dimensionCount();
  }

  /**
   * Loads the first {@code count} of {@code rows} into the CPU cache. Java has no prefetch
   * instruction, but a loop this short keeps dozens of cache misses in flight.
   */
  public void prefetchRows(int[] rows, int count) {
    if (count == 0) {
      return;
    }
    int rowBytes = storedBytes.capacity() / partition.rowCount();
    MemorySegment values = partition.getStoredValues();
    if (values.isMapped() && rows[count - 1] - rows[0] >= (count - 1) * MIN_SPARSE_ROW_DISTANCE) {
      // A page fault would also read megabytes around each row.
      for (int index = 0; index < count; index++) {
        values.asSlice((long) rows[index] * rowBytes, rowBytes).load();
      }
    }
    int sum = 0;
    for (int offset = 0; offset < rowBytes; offset += CACHE_LINE_BYTES) {
      for (int index = 0; index < count; index++) {
        sum += storedBytes.get(rows[index] * rowBytes + offset);
      }
    }
    checksum += sum;
  }

  /** Copies {@code row} to {@code target[offset...]}. */
  public void copyRow(int row, float[] target, int offset) {
    if (storedFloats.capacity() > 0) {
      storedFloats.get(row * getDimensionCount(), target, offset, getDimensionCount());
    } else {
      partition.copyRow(row, target, offset);
    }
    if (norms.length > 0) {
      normalizeRow(row, target, offset, offset + partition.dimensionCount());
    }
  }

  private void normalizeRow(int row, float[] values, int fromIndex, int toIndex) {
    if (norms[row] == 0) {
      norms[row] = computeNorm(row, values, fromIndex, toIndex);
    }
    double norm = norms[row];
    for (int index = fromIndex; index < toIndex; index++) {
      values[index] = (float) (values[index] / norm);
    }
  }

  private double computeNorm(int row, float[] values, int fromIndex, int toIndex) {
    double sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      sum += (double) values[index] * values[index];
    }
    if (sum == 0) {
      throw invalidInput(
          "row %d of %s (counted from 0) is a zero vector, which has no direction for metric cosine"
              .formatted(partition.firstRow() + row, sourceName));
    }
    return Math.sqrt(sum);
  }
}
