package io.stagger.formats.s3;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.store.StoreRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an object through range requests. They are concurrent within a declared range, and
 * elsewhere grow while the reads are sequential. See journal/input-shapes.md.
 */
final class S3ObjectSource implements ByteSource {
  static final int MIN_REQUEST_BYTES = 256 * 1024;
  static final int MAX_REQUEST_BYTES = 4 << 20;

  /** A Parquet reader alternates between columns. Each range holds up to 16 MiB. */
  private static final int MAX_RANGE_COUNT = 4;

  private static final int MAX_RECORD_COUNT = 16_384;

  @FunctionalInterface
  interface RangeReader {
    ByteBuffer readRange(long start, long end) throws IOException;
  }

  private final RangeReader reader;
  private final long size;
  private final ConcurrentMap<Long, Long> recordEnds;

  /** The latest first. */
  private final Deque<PrefetchedRange> ranges = new ArrayDeque<>();

  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;

  S3ObjectSource(RangeReader reader, long size) {
    this(reader, size, new ConcurrentHashMap<>());
  }

  /** All readers of the object share {@code recordEnds}, whose keys are the records' starts. */
  S3ObjectSource(RangeReader reader, long size, ConcurrentMap<Long, Long> recordEnds) {
    this.recordEnds = recordEnds;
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

  @Override
  public void readSlices(long position, long stride, List<ByteBuffer> targets) throws IOException {
    if (targets.stream().allMatch(target -> target.remaining() == stride)) {
      ByteSource.super.readSlices(position, stride, targets);
      return;
    }
    StoreRequest.sendConcurrently(
        IntStream.range(0, targets.size()).boxed().toList(),
        index -> {
          long start = position + index * stride;
          long end = Math.min(size, start + targets.get(index).remaining());
          if (start < end) {
            targets.get(index).put(reader.readRange(start, end).duplicate());
          }
        });
  }

  /** Concurrent readers wait for one request. */
  @Override
  public @Nullable Long findRecordEnd(long start, Supplier<@Nullable Long> endReader) {
    return recordEnds.size() < MAX_RECORD_COUNT || recordEnds.containsKey(start)
        ? recordEnds.computeIfAbsent(start, _ -> endReader.get())
        : endReader.get();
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
