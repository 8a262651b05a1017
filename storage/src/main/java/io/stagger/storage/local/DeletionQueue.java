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

  private record Deletion(String name, long byteCount) {}

  private final EventLoop eventLoop;
  private final TaskPool ioPool;
  private final Disk disk;
  private final DirectorySyncBatcher directorySync;
  private final LongConsumer onFreeBytes;

  /** The first entry stays until the pause after its deletion has ended. */
  private final Deque<Deletion> deletions = new ArrayDeque<>();

  DeletionQueue(
      EventLoop eventLoop,
      TaskPool ioPool,
      Disk disk,
      DirectorySyncBatcher directorySync,
      LongConsumer onFreeBytes) {
    this.eventLoop = eventLoop;
    this.ioPool = ioPool;
    this.disk = disk;
    this.directorySync = directorySync;
    this.onFreeBytes = onFreeBytes;
  }

  /** Returns the space that the remaining deletions will free, apart from the running one. */
  long getQueuedBytes() {
    return deletions.stream().skip(1).mapToLong(Deletion::byteCount).sum();
  }

  /** Queues a file that has at least {@code byteCount} bytes. */
  void addFile(String name, long byteCount) {
    deletions.add(new Deletion(name, byteCount));
    if (deletions.size() == 1) {
      deleteFirstFile();
    }
  }

  private void deleteFirstFile() {
    String name = deletions.getFirst().name();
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
        deletions.size() > MAX_PAUSING_FILE_COUNT
            ? Duration.ZERO
            : Duration.ofNanos(Math.min(pauseNanos, MAX_PAUSE_NANOS)),
        () -> {
          deletions.removeFirst();
          if (deletions.isEmpty()) {
            syncDeletions();
          } else {
            deleteFirstFile();
          }
        });
  }

  /** Restored metadata recognizes a released result only if none of its files has come back. */
  private void syncDeletions() {
    directorySync.requestSync(
        () -> {}, cause -> LOG.warn("Cannot sync the deletions: {}", cause.toString()));
  }
}
