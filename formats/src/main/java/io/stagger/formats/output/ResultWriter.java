package io.stagger.formats.output;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ElementType;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes result parts into the staging location of a {@link StagedOutput}. Thread-safe.
 *
 * <p>A file's content depends only on its name and appears atomically, so several processes may
 * write the same file. A writer that outlives the publication can no longer reach the output.
 */
public final class ResultWriter implements AutoCloseable {
  private final FileAccess files;
  private final String stagingLocation;
  private final OutputFormat format;
  private final double scale;
  private final Map<String, ArrayFile> arrays = new LinkedHashMap<>();
  private final Queue<Path> temporaryPaths = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> committedSizes = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  /**
   * {@code resultScale} is the factor for every float64 value of a table; 0.0 means none, and -0.0
   * means 0.
   */
  public ResultWriter(
      FileAccess files, String stagingLocation, OutputFormat format, double resultScale) {
    this.files = files;
    this.stagingLocation = stagingLocation;
    this.format = format;
    // The addition turns -0.0 into 0.0.
    scale = Double.compare(resultScale, 0.0) == 0 ? 1 : resultScale + 0.0;
  }

  /** Writes all parts of one block, for a process that writes the whole result by itself. */
  public void writeBlock(int blockIndex, MemorySegment block) {
    writeBlock(blockIndex, block, new TopRows(Map.of()));
  }

  /** Also offers the block's ranks to {@code top}. */
  public void writeBlock(int blockIndex, MemorySegment block, TopRows top) {
    List<ResultPart> parts = ResultCodec.decode(block);
    addTopRows(top, parts, 0, 1);
    commitFiles(writeTables(parts, blockIndex, 0, 1));
    writeArraySlices(parts);
  }

  /**
   * Writes one of {@code chunkCount} equal row ranges of each table in {@code parts} as the part
   * file {@code fileIndex}, and returns the files for {@link #commitFiles}.
   */
  public List<PendingFile> writeTables(
      List<ResultPart> parts, int fileIndex, int chunk, int chunkCount) {
    Map<String, List<ResultPart.Table>> tablesByName = new LinkedHashMap<>();
    for (ResultPart part : parts) {
      if (part instanceof ResultPart.Table table) {
        tablesByName.computeIfAbsent(table.name(), _ -> new ArrayList<>()).add(table);
      } else if (format == OutputFormat.PARQUET
          && part instanceof ResultPart.ArraySlice slice
          && isIntegerVector(slice)) {
        tablesByName
            .computeIfAbsent(slice.name(), _ -> new ArrayList<>())
            .add(convertToTable(slice));
      }
    }
    List<PendingFile> written = new ArrayList<>();
    try {
      for (Map.Entry<String, List<ResultPart.Table>> entry : tablesByName.entrySet()) {
        PendingFile file =
            createFile(
                String.format(
                    Locale.ROOT,
                    "%s/part-%05d.%s",
                    entry.getKey(),
                    fileIndex,
                    format.getExtension()));
        List<TableRows> rows = selectRows(entry.getValue(), chunk, chunkCount);
        switch (format) {
          case TSV -> TsvWriter.writeTable(file.getTemporaryPath(), rows);
          case PARQUET -> ParquetTableWriter.writeTable(file.getTemporaryPath(), rows);
        }
        written.add(file);
      }
    } catch (IOException e) {
      throw createWriteError(stagingLocation, e);
    }
    // Writing a table creates its file again if close has just deleted it.
    checkOpen();
    return written;
  }

  /** Offers to {@code top} the ranks in one chunk of {@code parts}. */
  public void addTopRows(TopRows top, List<ResultPart> parts, int chunk, int chunkCount) {
    List<ResultPart.Table> tables =
        parts.stream()
            .filter(part ->
                top.isEnabled()
                    && part instanceof ResultPart.Table
                    && part.name().equals(TopRows.TABLE_NAME))
            .map(ResultPart.Table.class::cast)
            .toList();
    selectRows(tables, chunk, chunkCount).forEach(top::addTable);
  }

  /** Writes {@link TopRows#FILE_NAME} durably, if the export has that file. */
  public void writeTopRows(TopRows top) {
    if (top.isEnabled()) {
      writeTopRows(top.takeRows());
    }
  }

  /** Writes {@link TopRows#FILE_NAME} durably. */
  public void writeTopRows(TopRun top) {
    try {
      PendingFile file = createFile(TopRows.FILE_NAME);
      try (OutputStream output =
          new BufferedOutputStream(Files.newOutputStream(file.getTemporaryPath()))) {
        TopRun.RowSource rows = top.openRows();
        for (TopRows.Row row = rows.readRow(); row != null; row = rows.readRow()) {
          output.write(row.line());
        }
      }
      checkOpen();
      file.commit();
    } catch (IOException e) {
      throw createWriteError(stagingLocation, e);
    }
  }

  private static boolean isIntegerVector(ResultPart.ArraySlice slice) {
    ElementType type = slice.values().type();
    return slice.columnCount() == 0 && (type == ElementType.INT32 || type == ElementType.INT64);
  }

  /** Returns a table whose ids are the row indexes. */
  private static ResultPart.Table convertToTable(ResultPart.ArraySlice slice) {
    long[] rowIndexes =
        LongStream.range(slice.firstRow(), slice.firstRow() + slice.getRowCount()).toArray();
    ResultValues values =
        slice.values().type() == ElementType.INT64
            ? slice.values()
            : ResultValues.of(IntStream.of(slice.values().toIntArray()).asLongStream().toArray());
    return new ResultPart.Table(slice.name(), new VertexIds.Numeric(rowIndexes), values);
  }

  private List<TableRows> selectRows(List<ResultPart.Table> tables, int chunk, int chunkCount) {
    long totalCount = tables.stream().mapToLong(table -> table.ids().getCount()).sum();
    long from = totalCount * chunk / chunkCount;
    long to = totalCount * (chunk + 1) / chunkCount;
    List<TableRows> batches = new ArrayList<>();
    for (ResultPart.Table table : tables) {
      int count = table.ids().getCount();
      batches.add(
          TableRows.copyRange(table, Math.clamp(from, 0, count), Math.clamp(to, 0, count), scale));
      from -= count;
      to -= count;
    }
    return batches;
  }

  /** Makes {@code written} durable. Mostly waits for the disk or the object store. */
  public void commitFiles(List<PendingFile> written) {
    try {
      for (PendingFile file : written) {
        file.commit();
      }
    } catch (IOException e) {
      throw createWriteError(stagingLocation, e);
    }
  }

  /** Adds the array slices among the decoded {@code parts}. This writer must get all slices. */
  public void writeArraySlices(List<ResultPart> parts) {
    try {
      for (ResultPart part : parts) {
        if (part instanceof ResultPart.ArraySlice slice) {
          getArrayFile(slice).writeSlice(slice);
        }
      }
    } catch (IOException e) {
      throw createWriteError(stagingLocation, e);
    }
  }

  /** Writes each run of consecutive rows of an array as {@code name/part-<first row>.npy}. */
  public void writeArrayParts(List<ResultPart> parts) {
    List<ResultPart.ArraySlice> slices =
        parts.stream()
            .filter(ResultPart.ArraySlice.class::isInstance)
            .map(ResultPart.ArraySlice.class::cast)
            .filter(slice -> slice.getRowCount() > 0)
            // The Parquet table of such an array has the same directory.
            .filter(slice -> format != OutputFormat.PARQUET || !isIntegerVector(slice))
            .sorted(
                Comparator.comparing(ResultPart.ArraySlice::name)
                    .thenComparingLong(ResultPart.ArraySlice::firstRow))
            .toList();
    List<ArrayFile> runs = new ArrayList<>();
    try {
      for (ResultPart.ArraySlice slice : slices) {
        if (runs.isEmpty() || !runs.getLast().isContinuedBy(slice)) {
          String name =
              String.format(Locale.ROOT, "%s/part-%012d.npy", slice.name(), slice.firstRow());
          runs.add(new ArrayFile(createFile(name), slice, slice.firstRow()));
        }
        runs.getLast().writeSlice(slice);
      }
      for (ArrayFile run : runs) {
        run.commit();
      }
    } catch (IOException e) {
      throw createWriteError(stagingLocation, e);
    }
  }

  /** Checks that each array is complete, and makes it durable. */
  public synchronized void finish() {
    try {
      for (ArrayFile array : arrays.values()) {
        array.commit();
      }
    } catch (IOException e) {
      throw createWriteError(stagingLocation, e);
    }
  }

  /** Returns the lines of {@link OutputParts#FILE_NAME} for the parts that were committed here. */
  public List<String> formatPartLines(String host) {
    return committedSizes.entrySet().stream()
        .filter(file -> StagingArea.PART_NAME.matcher(file.getKey()).matches())
        .map(file -> OutputParts.formatLine(file.getKey(), host, file.getValue()))
        .toList();
  }

  private synchronized ArrayFile getArrayFile(ResultPart.ArraySlice slice) throws IOException {
    ArrayFile array = arrays.get(slice.name());
    if (array == null) {
      array = new ArrayFile(createFile(slice.name() + ".npy"), slice, 0);
      arrays.put(slice.name(), array);
    }
    return array;
  }

  private PendingFile createFile(String name) throws IOException {
    PendingFile file = files.createFile(stagingLocation, name);
    temporaryPaths.add(file.getTemporaryPath());
    checkOpen();
    return new PendingFile() {
      @Override
      public Path getTemporaryPath() {
        return file.getTemporaryPath();
      }

      @Override
      public void commit() throws IOException {
        long size = Files.size(file.getTemporaryPath());
        file.commit();
        committedSizes.put(name, size);
      }
    };
  }

  private void checkOpen() {
    if (isClosed) {
      close();
      throw createWriteError(stagingLocation, new IOException("the export has ended"));
    }
  }

  /**
   * Deletes the temporary files that were not committed, and makes later writes fail. Idempotent.
   */
  @Override
  public void close() {
    isClosed = true;
    temporaryPaths.forEach(path -> path.toFile().delete());
  }

  static StaggerException createWriteError(String location, IOException cause) {
    return new StaggerException(
        ErrorCode.JOB_FAILED, "cannot write to %s: %s".formatted(location, cause), cause);
  }
}
