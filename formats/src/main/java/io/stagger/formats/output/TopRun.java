package io.stagger.formats.output;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stagger.formats.output.TopRows.Row;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the order of {@link TopRows}, in pages that can be sent as they are. A long run is in a
 * file without a name. Thread-safe once it is complete.
 */
public final class TopRun {
  /** A page ends with the row that reaches this size. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int MAX_HEAP_PAGE_COUNT = 4;

  private final Path spillDirectory;

  /** All pages, or none if {@link #file} has them. */
  private final List<byte[]> heapPages = new ArrayList<>();

  private final List<Long> pageOffsets = new ArrayList<>(List.of(0L));
  private @Nullable FileChannel file;
  private int rowCount;

  /** Supplies the rows of a run. */
  interface RowSource {
    /** Returns null after the last row. */
    @Nullable Row readRow() throws IOException;
  }

  TopRun(RowSource rows, Path spillDirectory) throws IOException {
    this.spillDirectory = spillDirectory;
    var page = new ByteArrayOutputStream();
    var output = new DataOutputStream(page);
    try {
      for (Row row = rows.readRow(); row != null; row = rows.readRow()) {
        output.writeDouble(row.value());
        output.writeInt(row.line().length);
        output.write(row.line());
        rowCount++;
        if (page.size() >= PAGE_BYTES) {
          appendPage(page);
        }
      }
      if (page.size() > 0) {
        appendPage(page);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public int getPageCount() {
    return pageOffsets.size() - 1;
  }

  /** Returns an argument for {@link TopRows#addPage}. */
  public synchronized ByteBuffer readPage(int index) throws IOException {
    if (file == null) {
      return ByteBuffer.wrap(heapPages.get(index));
    }
    long offset = pageOffsets.get(index);
    int length = Math.toIntExact(pageOffsets.get(index + 1) - offset);
    return ByteBuffer.wrap(Channels.newInputStream(file.position(offset)).readNBytes(length));
  }

  int getRowCount() {
    return rowCount;
  }

  /** Holds one page at a time. */
  RowSource openRows() {
    return new RowSource() {
      private ByteBuffer page = ByteBuffer.allocate(0);
      private int nextPageIndex;

      @Override
      public @Nullable Row readRow() throws IOException {
        if (!page.hasRemaining() && nextPageIndex < getPageCount()) {
          page = readPage(nextPageIndex++);
        }
        return page.hasRemaining() ? decodeRow(page) : null;
      }
    };
  }

  /** Advances the position of {@code page}. */
  static Row decodeRow(ByteBuffer page) {
    double value = page.order(ByteOrder.BIG_ENDIAN).getDouble();
    byte[] line = new byte[page.getInt()];
    page.get(line);
    return new Row(value, line);
  }

  synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void appendPage(ByteArrayOutputStream page) throws IOException {
    heapPages.add(page.toByteArray());
    pageOffsets.add(pageOffsets.getLast() + page.size());
    page.reset();
    if (file == null && heapPages.size() > MAX_HEAP_PAGE_COUNT) {
      file =
          FileChannel.open(
              Files.createTempFile(spillDirectory, "spill-", ""), READ, WRITE, DELETE_ON_CLOSE);
    }
    while (file != null && !heapPages.isEmpty()) {
      Channels.newOutputStream(file).write(heapPages.removeFirst());
    }
  }
}
