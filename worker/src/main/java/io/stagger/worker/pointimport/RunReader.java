package io.stagger.worker.pointimport;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.api.points.ValueType;
import io.stagger.formats.IdSigns;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.SplitQuotes;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.point.EmptyRows;
import io.stagger.formats.point.PointReader;
import io.stagger.formats.point.PointSchema;
import io.stagger.storage.local.BlockFormat;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.input.RowChecksums;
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
  /** A partition whose description has no block id and no holders yet. */
  record Partition(ImportedPartition description, MemorySegment block) {}

  private record Rows(int rowCount, MemorySegment block) {}

  private final List<FileRange> run;
  private final List<FileSplit> splits;
  private final ReadOptions options;
  private float[] batch = new float[2 * PointDataset.MAX_DIMENSION_COUNT];
  private @Nullable PointReader reader;
  private int nextSplit;
  private int schemaSplitIndex;
  private PointSchema schema = PointSchema.EMPTY;
  private long nextRunRow;
  private long badRowCount;

  /** Of the rows that have been read for the current partition. */
  private long rowChecksum;

  private final DeclaredRowCounts rowCounts = new DeclaredRowCounts();
  private final SplitQuotes quotes = new SplitQuotes();
  private final EmptyRows emptyRows = new EmptyRows();

  /** The rows of {@link #batch} that are in no partition yet. */
  private int batchRowCount;

  /** The ids of those rows, if the input has an id column. */
  private @Nullable VertexIds batchIds;

  /** The rows that are in no partition yet; negative if the format does not tell. */
  private long remainingRowCount;

  private ExponentRange exponentRange = ExponentRange.EMPTY;
  private IdSigns idSigns = IdSigns.NONE;

  /** {@code splits} are the ranges of {@code run}, which are of consecutive files. */
  RunReader(List<FileRange> run, List<FileSplit> splits, ReadOptions options) {
    this.run = run;
    this.splits = new ArrayList<>(splits);
    this.options = options;
  }

  /** Reads the next partition of about {@code maxBytes} at most. Empty after the last one. */
  synchronized Optional<Partition> readPartition(long maxBytes) {
    if (nextSplit == 0) {
      remainingRowCount = countRows();
    }
    rowChecksum = 0;
    if (!readBatch(1)) {
      close();
      return Optional.empty();
    }
    int dimensionCount = schema.dimensionCount();
    int maxRowCount =
        Math.clamp(maxBytes / dimensionCount / Float.BYTES, 1, PointPartition.MAX_ROW_COUNT);
    int rowCount = maxRowCount;
    boolean isCounted = remainingRowCount >= 0;
    if (isCounted) {
      rowCount =
          (int) Math.ceilDiv(remainingRowCount, Math.ceilDiv(remainingRowCount, maxRowCount));
    }
    Rows rows =
        isCounted && batchIds == null
            ? readCountedRows(rowCount)
            : readBufferedRows(rowCount, maxBytes);
    remainingRowCount -= rows.rowCount();
    ImportedPartition.Builder description =
        ImportedPartition.newBuilder()
            .addAllRun(run)
            .setFirstRunRow(nextRunRow)
            .setBlock(BlockFormat.describeBlock(BlockId.getDefaultInstance(), rows.block()))
            .setFileIndex(run.getFirst().getFileIndex() + schemaSplitIndex)
            .setRowCount(rows.rowCount())
            .setRowChecksum(rowChecksum)
            .setDimensionCount(dimensionCount)
            .addAllColumnLengths(schema.columnLengths())
            .setMinExponent(exponentRange.minExponent())
            .setMaxExponent(exponentRange.maxExponent())
            .setEncodedIdBytes(PointBlock.parse(rows.block()).getEncodedIds().byteSize())
            .setIsFloat16(PointBlock.parse(rows.block()).getValueType() != ValueType.FLOAT32)
            .setIdSigns(idSigns.name());
    nextRunRow += rows.rowCount();
    return Optional.of(new Partition(description.build(), rows.block()));
  }

  /** Reads the block of {@code partition} again, with a new reader of its run. */
  synchronized MemorySegment rereadPartition(ImportedPartition partition) {
    while (nextRunRow < partition.getFirstRunRow()
        && readBatch((int) Math.min(batch.length, partition.getFirstRunRow() - nextRunRow))) {
      nextRunRow += batchRowCount;
    }
    MemorySegment block = MemorySegment.NULL;
    if (readBatch(1)) {
      int rowCount = partition.getRowCount();
      block =
          (batchIds == null
                  ? readCountedRows(rowCount)
                  : readBufferedRows(rowCount, Long.MAX_VALUE))
              .block();
    }
    closeReader();
    BlockRef expected = partition.getBlock().toBuilder().clearHolders().build();
    if (!BlockFormat.describeBlock(expected.getId(), block).equals(expected)) {
      throw StaggerException.invalidInput(
          splits.get(nextSplit - 1).file().name() + " changed during the import");
    }
    close();
    return block;
  }

  /**
   * Closes the file that an error or the end of the attempt left open. Waits for a running read.
   */
  @Override
  public synchronized void close() {
    closeReader();
    // The splits of an upload hold its fetched blocks, and the attempt holds this reader.
    splits.clear();
    batch = new float[0];
    batchIds = null;
  }

  /** Returns the skipped rows of the splits that have been read to their end. */
  synchronized long getBadRowCount() {
    return badRowCount;
  }

  /** Adds the rows of the splits that have been read to their end to {@code target}. */
  synchronized void addRowCounts(DeclaredRowCounts target) {
    rowCounts.getRowsByFile().forEach(target::addRows);
  }

  /** Adds the quotes of the splits that have been read to their end to {@code target}. */
  synchronized void addQuotes(SplitQuotes target) {
    target.addSplits(quotes.encodeSplits());
  }

  synchronized List<Long> encodeEmptyRows() {
    return emptyRows.encodePositions();
  }

  private void closeReader() {
    if (reader != null) {
      badRowCount += reader.getBadRowCount();
      rowCounts.addRows(splits.get(nextSplit - 1).file().name(), reader.getFileRows());
      FileRange range = run.get(nextSplit - 1);
      quotes.addSplit(range.getFileIndex(), range.getStart(), reader.getQuoteSummary());
      emptyRows.addSplit(range.getFileIndex(), range.getStart(), reader);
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
  private Rows readCountedRows(int rowCount) {
    int dimensionCount = schema.dimensionCount();
    PointBlockBuilder block = new PointBlockBuilder((long) rowCount * dimensionCount, null);
    int row = 0;
    do {
      block.addValues(batch, batchRowCount * dimensionCount);
      row += batchRowCount;
    } while (row < rowCount && readBatch(rowCount - row));
    if (row < rowCount) {
      throw StaggerException.invalidInput(
          splits.getLast().file().name() + " has fewer rows than its metadata stated");
    }
    return new Rows(rowCount, block.getContent());
  }

  /** Collects rows on the heap until the block's size is known. Ids get {@code maxIdBytes}. */
  private Rows readBufferedRows(int maxRowCount, long maxIdBytes) {
    int dimensionCount = schema.dimensionCount();
    List<float[]> batches = new ArrayList<>();
    List<VertexIds> ids = new ArrayList<>();
    int rowCount = 0;
    long idBytes = 0;
    do {
      batches.add(Arrays.copyOf(batch, batchRowCount * dimensionCount));
      rowCount += batchRowCount;
      if (batchIds != null) {
        ids.add(batchIds);
        idBytes += batchIds instanceof VertexIds.Text text ? text.utf8().length : 0;
      }
    } while (rowCount < maxRowCount && idBytes < maxIdBytes && readBatch(maxRowCount - rowCount));
    PointBlockBuilder block =
        new PointBlockBuilder(
            (long) rowCount * dimensionCount, ids.isEmpty() ? null : VertexIds.concatenate(ids));
    batches.forEach(values -> block.addValues(values, values.length));
    return new Rows(rowCount, block.getContent());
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
        if (options.idColumn() != null) {
          batchIds = reader.getIds();
          idSigns = idSigns.merge(reader.getIdSigns());
        }
        rowChecksum =
            RowChecksums.appendPoints(
                rowChecksum, batch, batchRowCount, schema.dimensionCount(), batchIds);
        return true;
      }
      closeReader();
    }
    return false;
  }

  private void checkSchema(PointSchema fileSchema) {
    fileSchema.checkCompatible(
        splits.get(nextSplit - 1).file().name(),
        schema,
        splits.get(schemaSplitIndex).file().name());
    if (fileSchema.isMoreSpecificThan(schema)) {
      schema = fileSchema;
      schemaSplitIndex = nextSplit - 1;
    }
  }
}
