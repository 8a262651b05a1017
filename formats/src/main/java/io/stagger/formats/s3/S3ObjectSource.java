package io.stagger.formats.s3;

import io.stagger.formats.file.ByteSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reads an object through range requests. They are concurrent within a declared range, and
 * elsewhere grow while the reads are sequential. See journal/input-shapes.md.
 */
final class S3ObjectSource implements ByteSource {
  static final int MIN_REQUEST_BYTES = 256 * 1024;
  static final int MAX_REQUEST_BYTES = 4 << 20;

  /** A Parquet reader alternates between columns. Each range holds up to 16 MiB. */
  private static final int MAX_RANGE_COUNT = 4;

  @FunctionalInterface
  interface RangeReader {
    ByteBuffer readRange(long start, long end) throws IOException;
  }

  private final RangeReader reader;
  private final long size;

  /** The latest first. */
  private final Deque<PrefetchedRange> ranges = new ArrayDeque<>();

  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;

  S3ObjectSource(RangeReader reader, long size) {
    this.reader = reader;
    this.size = size;
  }

  @Override
  public void declareSequentialRange(long start, long end) {
    ranges.addFirst(new PrefetchedRange(reader, start, Math.min(end, size)));
    if (ranges.size() > MAX_RANGE_COUNT) {
      ranges.removeLast().cancelPrefetches();
    }
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    while (target.hasRemaining() && position < size) {
      ByteBuffer content = readWindow(position, target.remaining());
      int length = Math.min(target.remaining(), content.limit());
      target.put(content.limit(length));
      position += length;
    }
  }

  private ByteBuffer readWindow(long position, int minLength) throws IOException {
    if (position < windowStart || position >= windowStart + window.limit()) {
      for (PrefetchedRange range : ranges) {
        if (range.containsPosition(position)) {
          return range.readWindow(position);
        }
      }
      moveWindow(position, minLength);
    }
    int offset = (int) (position - windowStart);
    return window.slice(offset, window.limit() - offset);
  }

  private void moveWindow(long position, int minLength) throws IOException {
    long readAheadBytes = position == windowStart + window.limit() ? 4L * window.limit() : 0;
    int length =
        Math.max(minLength, Math.clamp(readAheadBytes, MIN_REQUEST_BYTES, MAX_REQUEST_BYTES));
    // The last bytes of a Parquet file locate its footer, which the same request then includes.
    long start = Math.clamp(size - MIN_REQUEST_BYTES, 0, position);
    window = reader.readRange(start, Math.min(size, position + length));
    windowStart = start;
  }

  @Override
  public void close() {
    ranges.forEach(PrefetchedRange::cancelPrefetches);
  }
}
