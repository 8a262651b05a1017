package io.stagger.algorithms.kmeans.centroids;

import static io.stagger.api.StaggerException.invalidInput;

import io.stagger.algorithms.kmeans.kernel.VectorDistance;
import io.stagger.api.points.PointPartition;
import io.stagger.api.points.ValueType;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.ShortBuffer;
import org.jspecify.annotations.Nullable;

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

  /** The partition's row of each row, or null if they are the same. */
  private final int @Nullable [] selectedRows;

  // Views of native values, or empty. In a worker, which uses several classes of MemorySegment,
  // each access to a segment would make virtual calls.
  private final ByteBuffer storedBytes;
  private final FloatBuffer storedFloats;
  private final ShortBuffer storedHalves;
  private final short[] halves;

  /**
   * The norm of each cosine row of the partition, or 0 before its first read. Views share it. Empty
   * for Euclidean rows.
   */
  private final double[] norms;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private int checksum;

  /** {@code sourceName} names the rows in the error message for a zero vector. */
  public PointRows(PointPartition partition, Metric metric, String sourceName) {
    this(
        partition,
        sourceName,
        null,
        new double[metric == Metric.COSINE ? partition.rowCount() : 0]);
  }

  private PointRows(
      PointPartition partition, String sourceName, int @Nullable [] selectedRows, double[] norms) {
    this.partition = partition;
    this.selectedRows = selectedRows;
    this.sourceName = sourceName;
    MemorySegment values = partition.getStoredValues();
    storedBytes =
        values.isNative() && values.byteSize() <= MAX_VIEW_BYTES ? values.asByteBuffer() : NO_BYTES;
    storedFloats = viewBytes(ValueType.FLOAT32).asFloatBuffer();
    storedHalves = viewBytes(ValueType.FLOAT16).asShortBuffer();
    halves = new short[storedHalves.hasRemaining() ? partition.dimensionCount() : 0];
    this.norms = norms;
  }

  /** Wraps the row-major {@code values}. */
  public static PointRows of(float[] values, int dimensionCount, Metric metric, String sourceName) {
    return new PointRows(
        new PointPartition(
            0, values.length / dimensionCount, dimensionCount, MemorySegment.ofArray(values)),
        metric,
        sourceName);
  }

  /** Returns a view of the ascending {@code rows} of the partition. */
  public PointRows selectRows(int[] rows) {
    return new PointRows(partition, sourceName, rows, norms);
  }

  public int getRowCount() {
    return selectedRows == null ? partition.rowCount() : selectedRows.length;
  }

  public int getDimensionCount() {
    return partition.dimensionCount();
  }

  /** Returns whether all rows can probably be read without the disk. */
  public boolean isResident() {
    MemorySegment values = partition.getStoredValues();
    return !values.isMapped() || values.isLoaded();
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
    int rowSpan = getStoredRow(rows[count - 1]) - getStoredRow(rows[0]);
    if (values.isMapped() && rowSpan >= (count - 1) * MIN_SPARSE_ROW_DISTANCE) {
      // A page fault would also read megabytes around each row.
      for (int index = 0; index < count; index++) {
        values.asSlice((long) getStoredRow(rows[index]) * rowBytes, rowBytes).load();
      }
    }
    int sum = 0;
    for (int offset = 0; offset < rowBytes; offset += CACHE_LINE_BYTES) {
      for (int index = 0; index < count; index++) {
        sum += storedBytes.get(getStoredRow(rows[index]) * rowBytes + offset);
      }
    }
    checksum += sum;
  }

  /** Copies {@code row} to {@code target[offset...]}. */
  public void copyRow(int row, float[] target, int offset) {
    copyStoredRow(row, target, offset);
    if (norms.length > 0) {
      normalizeRow(row, target, offset, offset + partition.dimensionCount());
    }
  }

  /** Copies {@code row} without normalizing it. */
  public void copyStoredRow(int row, float[] target, int offset) {
    int storedRow = getStoredRow(row);
    if (storedFloats.capacity() > 0) {
      storedFloats.get(storedRow * getDimensionCount(), target, offset, getDimensionCount());
    } else if (halves.length > 0) {
      storedHalves.get(storedRow * halves.length, halves);
      VectorDistance.widenHalves(halves, target, offset);
    } else {
      partition.copyRow(storedRow, target, offset);
    }
  }

  private int getStoredRow(int row) {
    return selectedRows == null ? row : selectedRows[row];
  }

  private ByteBuffer viewBytes(ValueType type) {
    return (partition.getValueType() == type ? storedBytes : NO_BYTES)
        .duplicate()
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private void normalizeRow(int row, float[] values, int fromIndex, int toIndex) {
    int storedRow = getStoredRow(row);
    if (norms[storedRow] == 0) {
      norms[storedRow] = computeNorm(row, values, fromIndex, toIndex);
    }
    double norm = norms[storedRow];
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
              .formatted(partition.firstRow() + getStoredRow(row), sourceName));
    }
    return Math.sqrt(sum);
  }
}
