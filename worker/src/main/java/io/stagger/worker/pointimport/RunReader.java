package io.stagger.worker.pointimport;

import io.stagger.api.StaggerException;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.point.PointReader;
import io.stagger.formats.point.PointSchema;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a run, which is a sequence of splits with consecutive rows, as partitions. */
final class RunReader implements AutoCloseable {
  /** A partition whose description has no block reference yet. */
  record Partition(ImportedPartition description, MemorySegment block) {}

  private final FileRange firstRange;
  private final List<FileSplit> splits;
  private final ReadOptions options;
  private final float[] batch = new float[2 * PointDataset.MAX_DIMENSION_COUNT];
  private @Nullable PointReader reader;
  private int nextSplit;
  private int firstSplitWithRows;
  private PointSchema schema = PointSchema.EMPTY;
  private int partitionCount;

  /** The rows of {@link #batch} that are in no partition yet. */
  private int batchRowCount;

  /** The rows that are in no partition yet; negative if the format does not tell. */
  private long remainingRowCount;

  private ExponentRange exponentRange = ExponentRange.EMPTY;

  /** {@code splits} are of consecutive files, and start at {@code firstRange}. */
  RunReader(FileRange firstRange, List<FileSplit> splits, ReadOptions options) {
    this.firstRange = firstRange;
    this.splits = splits;
    this.options = options;
  }

  /** Reads the next partition of about {@code maxBytes} at most. Empty after the last one. */
  synchronized Optional<Partition> readPartition(long maxBytes) {
    if (nextSplit == 0) {
      remainingRowCount = countRows();
    }
    if (!readBatch(1)) {
      return Optional.empty();
    }
    int dimensionCount = schema.dimensionCount();
    int maxRowCount =
        Math.clamp(maxBytes / dimensionCount / Float.BYTES, 1, PointPartition.MAX_ROW_COUNT);
    MemorySegment block =
        remainingRowCount < 0 ? readUncountedRows(maxRowCount) : readCountedRows(maxRowCount);
    long valueCount = PointBlock.getValues(block).byteSize() / Float.BYTES;
    ImportedPartition description =
        ImportedPartition.newBuilder()
            .setRunStart(firstRange)
            .setOrdinal(partitionCount++)
            .setFileIndex(firstRange.getFileIndex() + firstSplitWithRows)
            .setRowCount((int) (valueCount / dimensionCount))
            .setDimensionCount(dimensionCount)
            .setNameSetHash(schema.nameSetHash())
            .setNameOrderHash(schema.nameOrderHash())
            .setMinExponent(exponentRange.minExponent())
            .setMaxExponent(exponentRange.maxExponent())
            .build();
    return Optional.of(new Partition(description, block));
  }

  /**
   * Closes the file that an error or the end of the attempt left open. Waits for a running read.
   */
  @Override
  public synchronized void close() {
    nextSplit = splits.size();
    closeReader();
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private long countRows() {
    long rowCount = 0;
    for (FileSplit split : splits) {
      try (PointReader counter = PointReader.open(split, options)) {
        if (counter.getRowCount() < 0) {
          return -1;
        }
        rowCount += counter.getRowCount();
      }
    }
    return rowCount;
  }

  /** Copies rows straight into a block of their final size. */
  private MemorySegment readCountedRows(int maxRowCount) {
    int dimensionCount = schema.dimensionCount();
    int rowCount =
        (int) Math.ceilDiv(remainingRowCount, Math.ceilDiv(remainingRowCount, maxRowCount));
    remainingRowCount -= rowCount;
    MemorySegment block = PointBlock.allocateBlock((long) rowCount * dimensionCount);
    int row = 0;
    do {
      PointBlock.putValues(
          block, (long) row * dimensionCount, batch, batchRowCount * dimensionCount);
      row += batchRowCount;
    } while (row < rowCount && readBatch(rowCount - row));
    if (row < rowCount) {
      throw StaggerException.invalidInput(
          splits.getLast().file().name() + " has fewer rows than its metadata stated");
    }
    return block;
  }

  private MemorySegment readUncountedRows(int maxRowCount) {
    int dimensionCount = schema.dimensionCount();
    List<float[]> batches = new ArrayList<>();
    int rowCount = 0;
    do {
      batches.add(Arrays.copyOf(batch, batchRowCount * dimensionCount));
      rowCount += batchRowCount;
    } while (rowCount < maxRowCount && readBatch(maxRowCount - rowCount));
    MemorySegment block = PointBlock.allocateBlock((long) rowCount * dimensionCount);
    long index = 0;
    for (float[] values : batches) {
      PointBlock.putValues(block, index, values, values.length);
      index += values.length;
    }
    return block;
  }

  private boolean readBatch(int maxRowCount) {
    while (reader != null || nextSplit < splits.size()) {
      if (reader == null) {
        reader = PointReader.open(splits.get(nextSplit++), options);
      }
      int rowLength = reader.getDimensionCount();
      batchRowCount =
          reader.readRows(batch, Math.min(maxRowCount, batch.length / Math.max(1, rowLength)));
      if (batchRowCount > 0) {
        exponentRange = exponentRange.union(reader.getExponentRange());
        checkSchema(reader.getSchema());
        return true;
      }
      closeReader();
    }
    return false;
  }

  private void checkSchema(PointSchema fileSchema) {
    if (schema.dimensionCount() == 0) {
      schema = fileSchema;
      firstSplitWithRows = nextSplit - 1;
    }
    fileSchema.checkCompatible(
        splits.get(nextSplit - 1).file().name(),
        schema,
        splits.get(firstSplitWithRows).file().name());
  }
}
