package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the table {@code ranks} with the highest values. The order is total and a repeated
 * row counts once, so the result does not depend on how the rows are divided or repeated. It is an
 * external merge sort, whose heap does not grow with the count or the length of the rows.
 * Thread-safe.
 */
public final class TopRows implements AutoCloseable {
  public static final String FILE_NAME = "top.tsv";

  /** One process merges the rows of all others. */
  public static final int MAX_COUNT = 1_000_000;

  static final String TABLE_NAME = "ranks";

  private static final int MAX_BUFFER_BYTES = 4 << 20;

  /** The heap of a buffered row, apart from the content of its line. */
  private static final int ROW_OVERHEAD_BYTES = 56;

  /** This many runs of one level are merged into a run of the next level. */
  private static final int MERGE_FAN_IN = 12;

  /** A line of {@link #FILE_NAME}, with its terminator, and the value in it. */
  record Row(double value, byte[] line) {}

  private record LeveledRun(TopRun rows, int level) {}

  private record Cursor(Row row, TopRun.RowSource source) {}

  private static final Comparator<Row> ORDER =
      Comparator.comparingDouble(Row::value)
          .reversed()
          .thenComparing(Row::line, TsvWriter::compareLinesById);

  private final int maxCount;
  private final Path spillDirectory;
  private final List<Row> buffer = new ArrayList<>();
  private long bufferBytes;

  /** The oldest first. */
  private final List<LeveledRun> runs = new ArrayList<>();

  private @Nullable TopRun takenRun;
  private boolean isClosed;

  /** The last row of a run of {@link #maxCount} rows. No later row can enter. */
  private volatile @Nullable Row cutoff;

  /** Keeps as many rows as the option {@link ExportOptions#TOP} states, or none without it. */
  public TopRows(Map<String, String> exportOptions, Path spillDirectory) {
    maxCount = parseCount(exportOptions);
    this.spillDirectory = spillDirectory;
  }

  /** Spills to the system's directory for temporary files. */
  public TopRows(Map<String, String> exportOptions) {
    this(exportOptions, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Returns the option {@link ExportOptions#TOP}, or 0. */
  public static int parseCount(Map<String, String> exportOptions) {
    String text = exportOptions.get(ExportOptions.TOP);
    if (text == null) {
      return 0;
    }
    if (!text.matches("[1-9]\\d{0,8}") || Integer.parseInt(text) > MAX_COUNT) {
      throw StaggerException.invalidInput(
          "--top must be from 1 to %d, but is '%s'".formatted(MAX_COUNT, text));
    }
    return Integer.parseInt(text);
  }

  public boolean isEnabled() {
    return maxCount > 0;
  }

  /** Offers the rows of a table. */
  void addTable(TableRows table) {
    double[] values =
        LongStream.of(table.values())
            .mapToDouble(bits -> table.isFloat() ? Double.longBitsToDouble(bits) : (double) bits)
            .toArray();
    Row lastRow = cutoff;
    double minValue = lastRow == null ? Double.NEGATIVE_INFINITY : lastRow.value();
    double[] candidates =
        Arrays.stream(values).filter(value -> value >= minValue).sorted().toArray();
    double threshold =
        candidates.length > maxCount ? candidates[candidates.length - maxCount] : minValue;
    IntFunction<byte[]> encoder = TsvWriter.createLineEncoder(table);
    for (int index = 0; index < values.length; index++) {
      if (values[index] >= threshold) {
        addRow(new Row(values[index], encoder.apply(index)));
      }
    }
  }

  /** Offers the rows of a page of a {@link TopRun}. */
  public void addPage(ByteBuffer page) {
    ByteBuffer remaining = page.slice();
    while (remaining.hasRemaining()) {
      addRow(TopRun.decodeRow(remaining));
    }
  }

  /**
   * Removes and returns the highest rows, which stay readable until the next call or {@link
   * #close}. Afterward, a row may be dropped because these rows already displace it.
   */
  public synchronized TopRun takeRows() {
    try {
      sortBuffer();
      mergeRuns(0);
      if (takenRun != null) {
        takenRun.close();
      }
      takenRun = runs.removeLast().rows();
      return takenRun;
    } catch (IOException e) {
      throw ResultWriter.createWriteError(spillDirectory.toString(), e);
    }
  }

  /** Frees the disk space, and makes later spills fail. Idempotent. */
  @Override
  public synchronized void close() {
    isClosed = true;
    buffer.clear();
    try {
      closeRuns(runs);
      if (takenRun != null) {
        takenRun.close();
      }
    } catch (IOException e) {
      throw ResultWriter.createWriteError(spillDirectory.toString(), e);
    }
  }

  private void addRow(Row row) {
    Row lastRow = cutoff;
    if (lastRow == null || ORDER.compare(row, lastRow) <= 0) {
      bufferRow(row);
    }
  }

  private synchronized void bufferRow(Row row) {
    buffer.add(row);
    bufferBytes += ROW_OVERHEAD_BYTES + row.line().length;
    if (bufferBytes < MAX_BUFFER_BYTES) {
      return;
    }
    try {
      sortBuffer();
      if (runs.stream().mapToLong(run -> run.rows().getRowCount()).sum() >= 2L * maxCount) {
        mergeRuns(0);
      }
      while (runs.size() >= MERGE_FAN_IN
          && runs.get(runs.size() - MERGE_FAN_IN).level() == runs.getLast().level()) {
        mergeRuns(runs.size() - MERGE_FAN_IN);
      }
    } catch (IOException e) {
      throw ResultWriter.createWriteError(spillDirectory.toString(), e);
    }
  }

  private void sortBuffer() throws IOException {
    if (isClosed) {
      throw new IOException("the export has ended");
    }
    buffer.sort(ORDER);
    Iterator<Row> rows = buffer.iterator();
    runs.add(new LeveledRun(writeRun(List.of(() -> rows.hasNext() ? rows.next() : null)), 0));
    buffer.clear();
    bufferBytes = 0;
  }

  /** Replaces the runs from {@code firstIndex} on with one. */
  private void mergeRuns(int firstIndex) throws IOException {
    List<LeveledRun> inputs = runs.subList(firstIndex, runs.size());
    if (inputs.size() > 1) {
      TopRun merged = writeRun(inputs.stream().map(run -> run.rows().openRows()).toList());
      int level = inputs.getFirst().level() + 1;
      closeRuns(inputs);
      runs.add(new LeveledRun(merged, level));
    }
  }

  /** Writes the first {@link #maxCount} distinct rows of the sorted {@code sources}. */
  private TopRun writeRun(List<TopRun.RowSource> sources) throws IOException {
    var cursors = new PriorityQueue<Cursor>(Comparator.comparing(Cursor::row, ORDER));
    for (TopRun.RowSource source : sources) {
      advanceSource(source, cursors);
    }
    return new TopRun(
        new TopRun.RowSource() {
          private int rowCount;

          @Override
          public @Nullable Row readRow() throws IOException {
            if (cursors.isEmpty() || rowCount == maxCount) {
              return null;
            }
            Row row = cursors.element().row();
            while (!cursors.isEmpty()
                && Arrays.equals(cursors.element().row().line(), row.line())) {
              advanceSource(cursors.remove().source(), cursors);
            }
            if (++rowCount == maxCount && (cutoff == null || ORDER.compare(row, cutoff) < 0)) {
              cutoff = row;
            }
            return row;
          }
        },
        spillDirectory);
  }

  private static void advanceSource(TopRun.RowSource source, Queue<Cursor> cursors)
      throws IOException {
    Row row = source.readRow();
    if (row != null) {
      cursors.add(new Cursor(row, source));
    }
  }

  private static void closeRuns(List<LeveledRun> closedRuns) throws IOException {
    while (!closedRuns.isEmpty()) {
      closedRuns.removeLast().rows().close();
    }
  }
}
