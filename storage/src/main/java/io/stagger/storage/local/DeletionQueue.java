package io.stagger.storage.local;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files one at a time, with pauses.
 *
 * <p>On a file system that discards freed extents, a deletion occupies the device. Deleting a
 * dataset at once delayed the next job's commits by seconds; see journal/block-writes.md.
 */
final class DeletionQueue {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionQueue.class);

  /** Keeps the device's queue short when many workers share it. */
  private static final int PAUSE_TO_DURATION_RATIO = 4;

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A longer queue has no pauses, so that deletion keeps up with the creation of files. */
  private static final int MAX_PAUSING_FILE_COUNT = 128;

  private final EventLoop eventLoop;
  private final TaskPool ioPool;
  private final Disk disk;
  private final LongConsumer onFreeBytes;

  /** The first name stays until the pause after its deletion has ended. */
  private final Deque<String> fileNames = new ArrayDeque<>();

  DeletionQueue(EventLoop eventLoop, TaskPool ioPool, Disk disk, LongConsumer onFreeBytes) {
    this.eventLoop = eventLoop;
    this.ioPool = ioPool;
    this.disk = disk;
    this.onFreeBytes = onFreeBytes;
  }

  void addFile(String name) {
    fileNames.add(name);
    if (fileNames.size() == 1) {
      deleteFirstFile();
    }
  }

  private void deleteFirstFile() {
    String name = fileNames.getFirst();
    long startNanos = eventLoop.nanoTime();
    ioPool.submit(
        () -> {
          disk.deleteFile(name);
          return disk.getFreeBytes();
        },
        freeBytes -> {
          onFreeBytes.accept(freeBytes);
          scheduleNextFile(startNanos);
        },
        cause -> {
          LOG.warn("Cannot delete the block file {}: {}", name, cause.toString());
          scheduleNextFile(startNanos);
        });
  }

  private void scheduleNextFile(long startNanos) {
    long pauseNanos = PAUSE_TO_DURATION_RATIO * (eventLoop.nanoTime() - startNanos);
    eventLoop.schedule(
        fileNames.size() > MAX_PAUSING_FILE_COUNT
            ? Duration.ZERO
            : Duration.ofNanos(Math.min(pauseNanos, MAX_PAUSE_NANOS)),
        () -> {
          fileNames.removeFirst();
          if (!fileNames.isEmpty()) {
            deleteFirstFile();
          }
        });
  }
}
