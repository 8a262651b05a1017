package io.stagger.formats.s3;

import io.stagger.formats.s3.S3ObjectSource.RangeReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A range of an object that is read in order, with several requests in flight. */
final class PrefetchedRange {
  private static final int MAX_PREFETCH_COUNT = 3;

  private record Prefetch(long start, long end, FutureTask<ByteBuffer> content) {}

  private final RangeReader reader;
  private final long start;
  private final long end;

  /** Consecutive ranges. */
  private final Deque<Prefetch> prefetches = new ArrayDeque<>();

  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;

  PrefetchedRange(RangeReader reader, long start, long end) {
    this.reader = reader;
    this.start = start;
    this.end = end;
  }

  boolean containsPosition(long position) {
    return position >= start && position < end;
  }

  /** Returns at least one byte, from {@code position} on. */
  ByteBuffer readWindow(long position) throws IOException {
    if (position < windowStart || position >= windowStart + window.limit()) {
      window = awaitWindow(position);
      windowStart = position;
    }
    int offset = (int) (position - windowStart);
    return window.slice(offset, window.limit() - offset);
  }

  private ByteBuffer awaitWindow(long position) throws IOException {
    if (prefetches.isEmpty() || prefetches.getFirst().start() != position) {
      cancelPrefetches();
      startPrefetch(position);
    }
    while (prefetches.size() < MAX_PREFETCH_COUNT && prefetches.getLast().end() < end) {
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

  private void startPrefetch(long position) {
    long requestEnd = Math.min(end, position + S3ObjectSource.MAX_REQUEST_BYTES);
    FutureTask<ByteBuffer> content = new FutureTask<>(() -> reader.readRange(position, requestEnd));
    prefetches.add(new Prefetch(position, requestEnd, content));
    Thread.startVirtualThread(content);
  }

  void cancelPrefetches() {
    prefetches.forEach(prefetch -> prefetch.content().cancel(true));
    prefetches.clear();
  }
}
