package io.stagger.formats.s3;

import io.stagger.formats.file.ByteSource;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Reads an object through range requests. They are concurrent within a declared range, and
 * elsewhere grow while the reads are sequential. See journal/input-shapes.md.
 */
final class S3ObjectSource implements ByteSource {
  static final int MIN_REQUEST_BYTES = 256 * 1024;
  private static final int MAX_READ_AHEAD_BYTES = 4 << 20;
  private static final int MAX_PREFETCH_COUNT = 3;

  @FunctionalInterface
  interface RangeReader {
    ByteBuffer readRange(long start, long end) throws IOException;
  }

  private record Prefetch(long start, long end, FutureTask<ByteBuffer> content) {}

  private final RangeReader reader;
  private final long size;

  /** Consecutive ranges. */
  private final Deque<Prefetch> prefetches = new ArrayDeque<>();

  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;
  private long declaredStart;
  private long declaredEnd;

  S3ObjectSource(RangeReader reader, long size) {
    this.reader = reader;
    this.size = size;
  }

  @Override
  public void declareSequentialRange(long start, long end) {
    declaredStart = start;
    declaredEnd = Math.min(end, size);
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    while (target.hasRemaining() && position < size) {
      if (position < windowStart || position >= windowStart + window.limit()) {
        if (position >= declaredStart && position < declaredEnd) {
          window = readDeclaredWindow(position);
          windowStart = position;
        } else {
          moveWindow(position, target.remaining());
        }
      }
      int offset = (int) (position - windowStart);
      int length = Math.min(target.remaining(), window.limit() - offset);
      target.put(window.slice(offset, length));
      position += length;
    }
  }

  private void moveWindow(long position, int minLength) throws IOException {
    long readAheadBytes = position == windowStart + window.limit() ? 4L * window.limit() : 0;
    int length =
        Math.max(minLength, Math.clamp(readAheadBytes, MIN_REQUEST_BYTES, MAX_READ_AHEAD_BYTES));
    // The last bytes of a Parquet file locate its footer, which the same request then includes.
    long start = Math.clamp(size - MIN_REQUEST_BYTES, 0, position);
    window = reader.readRange(start, Math.min(size, position + length));
    windowStart = start;
  }

  private ByteBuffer readDeclaredWindow(long position) throws IOException {
    if (prefetches.isEmpty() || prefetches.getFirst().start() != position) {
      cancelPrefetches();
      startPrefetch(position);
    }
    while (prefetches.size() < MAX_PREFETCH_COUNT && prefetches.getLast().end() < declaredEnd) {
      startPrefetch(prefetches.getLast().end());
    }
    try {
      return prefetches.removeFirst().content().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw (IOException) new InterruptedIOException("the read was interrupted").initCause(e);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw new IOException(e);
      }
    }
  }

  private void startPrefetch(long start) {
    long end = Math.min(declaredEnd, start + MAX_READ_AHEAD_BYTES);
    FutureTask<ByteBuffer> content = new FutureTask<>(() -> reader.readRange(start, end));
    prefetches.add(new Prefetch(start, end, content));
    Thread.startVirtualThread(content);
  }

  private void cancelPrefetches() {
    prefetches.forEach(prefetch -> prefetch.content().cancel(true));
    prefetches.clear();
  }

  @Override
  public void close() {
    cancelPrefetches();
  }
}
