package io.stagger.formats.store;

import io.stagger.files.DirectIo;
import io.stagger.formats.file.ByteSource;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** An open local file. A sequential scan reads its uncached parts with {@link DirectIo}. */
final class LocalFileSource implements ByteSource {
  private static final int WINDOW_BYTES = 2 << 20;

  /** Headers and samples are shorter. */
  private static final int MIN_SCAN_BYTES = 100 << 10;

  /** One window for each file that was scanned at the same time. */
  private static final Queue<MemorySegment> FREE_WINDOWS = new ConcurrentLinkedQueue<>();

  private final Path file;
  private final FileChannel channel;
  private final long expectedSize;
  private boolean hasOpenedDirect;
  private @Nullable FileChannel directChannel;
  private MemorySegment window = MemorySegment.NULL;
  private long windowStart = -WINDOW_BYTES;

  /** The rest of the window is read through the page cache. */
  private int windowLength;

  private long scanStart;
  private long scanEnd;

  LocalFileSource(Path file, long expectedSize) throws IOException {
    this.file = file;
    this.expectedSize = expectedSize;
    channel = FileChannel.open(file);
  }

  @Override
  public synchronized void read(long position, ByteBuffer target) throws IOException {
    long origin = position - target.position();
    scanStart = position == scanEnd ? scanStart : position;
    if (position - scanStart >= MIN_SCAN_BYTES) {
      while (target.hasRemaining() && copyFromWindow(origin + target.position(), target)) {}
    }
    while (target.hasRemaining() && channel.read(target, origin + target.position()) >= 0) {}
    scanEnd = origin + target.position();
    if (channel.size() != expectedSize) {
      throw new IOException(
          "its size changed from %d to %d bytes during the import"
              .formatted(expectedSize, channel.size()));
    }
  }

  /** Moves the window to {@code position} if needed, and returns whether it had any byte. */
  private boolean copyFromWindow(long position, ByteBuffer target) {
    FileChannel direct = openDirectOnce();
    if (direct == null) {
      return false;
    }
    if (position < windowStart || position >= windowStart + WINDOW_BYTES) {
      windowStart = position / DirectIo.ALIGNMENT * DirectIo.ALIGNMENT;
      windowLength = DirectIo.readUncachedRange(direct, windowStart, window);
    }
    long length = Math.min(target.remaining(), windowStart + windowLength - position);
    if (length > 0) {
      target.put(window.asSlice(position - windowStart, length).asByteBuffer());
    }
    return length > 0;
  }

  private @Nullable FileChannel openDirectOnce() {
    if (!hasOpenedDirect) {
      hasOpenedDirect = true;
      directChannel = DirectIo.openForReading(file).orElse(null);
      if (directChannel != null) {
        MemorySegment free = FREE_WINDOWS.poll();
        window = free == null ? Arena.ofAuto().allocate(WINDOW_BYTES, DirectIo.ALIGNMENT) : free;
      }
    }
    return directChannel;
  }

  @Override
  public synchronized void close() throws IOException {
    hasOpenedDirect = true;
    try (channel;
        FileChannel direct = directChannel) {
      if (direct != null) {
        directChannel = null;
        FREE_WINDOWS.add(window);
      }
    }
  }
}
