package io.stagger.formats.output;

import io.stagger.api.result.ElementType;
import io.stagger.api.result.ResultPart;
import io.stagger.formats.npy.NpyHeader;
import io.stagger.formats.store.PendingFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Assembles a {@code .npy} file from decoded slices that arrive in any order. Thread-safe. */
final class ArrayFile {
  private record RowRange(long start, long end) {}

  private final PendingFile file;
  private final String name;
  private final ElementType type;
  private final int columnCount;
  private final long firstRow;
  private final List<RowRange> ranges = new ArrayList<>();

  /** Creates the file of the rows from {@code firstRow} on of the array that has {@code sample}. */
  ArrayFile(PendingFile file, ResultPart.ArraySlice sample, long firstRow) {
    this.file = file;
    this.firstRow = firstRow;
    name = sample.name();
    type = sample.values().type();
    columnCount = sample.columnCount();
  }

  synchronized void writeSlice(ResultPart.ArraySlice slice) throws IOException {
    if (slice.values().type() != type || slice.columnCount() != columnCount) {
      throw new IllegalStateException(
          "the slices of array %s differ in type or columnCount".formatted(name));
    }
    long rowBytes = (long) Math.max(1, columnCount) * type.getByteSize();
    writeBytes(
        NpyHeader.ENCODED_BYTES + (slice.firstRow() - firstRow) * rowBytes,
        slice.values().content().asByteBuffer());
    ranges.add(new RowRange(slice.firstRow(), slice.firstRow() + slice.getRowCount()));
  }

  /** Returns whether {@code slice} starts where the last written one ends. */
  synchronized boolean isContinuedBy(ResultPart.ArraySlice slice) {
    return slice.name().equals(name) && slice.firstRow() == ranges.getLast().end();
  }

  synchronized void commit() throws IOException {
    ranges.sort(Comparator.comparingLong(RowRange::start).thenComparingLong(RowRange::end));
    long nextRow = firstRow;
    for (RowRange range : ranges) {
      if (range.start() != nextRow) {
        throw new IllegalStateException(
            "the slices of array %s must cover each row once, but row %d follows %d rows"
                .formatted(name, range.start(), nextRow));
      }
      nextRow = range.end();
    }
    long rowCount = nextRow - firstRow;
    long[] shape = columnCount == 0 ? new long[] {rowCount} : new long[] {rowCount, columnCount};
    writeBytes(0, ByteBuffer.wrap(NpyHeader.encode(type, shape)));
    file.commit();
  }

  /** Keeps no channel open between calls, so deleting the temporary file frees its space. */
  private void writeBytes(long position, ByteBuffer bytes) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file.getTemporaryPath(), StandardOpenOption.WRITE)) {
      while (bytes.hasRemaining()) {
        channel.write(bytes, position + bytes.position());
      }
    }
  }
}
