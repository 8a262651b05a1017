package io.stagger.storage.local;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of the blocks on one disk. A block enters it only after its file and its directory
 * entry are synced. Confined to the event loop.
 */
public final class LocalBlocks {
  private static final Logger LOG = LoggerFactory.getLogger(LocalBlocks.class);
  private static final long FREE_BYTES_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final TaskPool ioPool;
  private final Disk disk;
  private final RandomGenerator random;
  private final DirectorySyncBatcher directorySync;
  private final DeletionQueue deletions;
  private final Map<BlockId, BlockFile> files = new LinkedHashMap<>();

  private Consumer<BlockId> onBlockLost = _ -> {};

  private long diskId;
  private long freeBytes;
  private long freeBytesNanos;

  public LocalBlocks(EventLoop eventLoop, TaskPool ioPool, Disk disk, RandomGenerator random) {
    this.eventLoop = eventLoop;
    this.ioPool = ioPool;
    this.disk = disk;
    this.random = random;
    directorySync = new DirectorySyncBatcher(disk, ioPool);
    deletions = new DeletionQueue(eventLoop, ioPool, disk, bytes -> freeBytes = bytes);
  }

  /** Loads the verified inventory and starts scrubbing. */
  public void start(
      Runnable onReady, Consumer<BlockId> onBlockLost, Consumer<Throwable> onFailure) {
    this.onBlockLost = onBlockLost;

    long newDiskId = random.nextLong(1, Long.MAX_VALUE);
    ioPool.submit(
        () -> Inventory.scanDisk(disk, newDiskId),
        inventory -> {
          diskId = inventory.diskId();
          freeBytes = inventory.freeBytes();
          freeBytesNanos = eventLoop.nanoTime();
          inventory.files().forEach(this::addToIndex);
          new Scrubber(eventLoop, this).scheduleNextBlock(0);
          onReady.run();
        },
        onFailure);
  }

  public long getDiskId() {
    return diskId;
  }

  /** Returns the last measurement plus the queued deletions, and renews an old measurement. */
  public long getFreeBytes() {
    if (eventLoop.nanoTime() - freeBytesNanos >= FREE_BYTES_MAX_AGE_NANOS) {
      freeBytesNanos = eventLoop.nanoTime();
      ioPool.submit(disk::getFreeBytes, bytes -> freeBytes = bytes, _ -> freeBytes = 0);
    }
    return freeBytes + deletions.getQueuedBytes();
  }

  public List<BlockId> listBlocks() {
    return List.copyOf(files.keySet());
  }

  public @Nullable BlockRef findBlock(BlockId id) {
    BlockFile file = files.get(id);
    return file == null ? null : file.block();
  }

  /** Names a file for {@code block}. The caller writes it, then commits or discards it. */
  public BlockFile createFile(BlockRef block) {
    String nonce = Long.toHexString(random.nextLong());
    return new BlockFile(
        disk, BlockFormat.formatId(block.getId()) + "." + nonce + BlockFile.SUFFIX, block);
  }

  /** Syncs the directory entry of a completely written file, and then counts it as stored. */
  public void commitFile(BlockFile file, Runnable onSynced, Consumer<Throwable> onFailure) {
    directorySync.requestSync(
        () -> {
          addToIndex(file);
          onSynced.run();
        },
        cause -> {
          discardFile(file);
          onFailure.accept(cause);
        });
  }

  /** Deletes a file that is not in the index and that no task is writing. */
  public void discardFile(BlockFile file) {

    deletions.addFile(file.name(), /* byteCount= */ 0);
  }

  public void deleteBlock(BlockId id) {
    BlockFile file = files.remove(id);
    if (file != null) {
      deletions.addFile(file.name(), file.block().getLength());
    }
  }

  /** Maps a block and verifies it against its checksum. */
  public void readBlock(
      BlockId id, Consumer<MemorySegment> onContent, Consumer<Throwable> onFailure) {
    BlockFile file = files.get(id);
    ioPool.submit(
        () -> {
          if (file == null) {
            throw new IOException("The worker does not hold the block");
          }
          return BlockFormat.mapContent(disk, file.name(), file.block());
        },
        onContent,
        cause -> verifyBlock(id, () -> onFailure.accept(cause)));
  }

  /** Reads a block's file, and reports the block as lost if it is damaged or missing. */
  void verifyBlock(BlockId id, Runnable onFinished) {
    BlockFile file = files.get(id);
    if (file == null) {
      onFinished.run();
      return;
    }
    ioPool.submit(
        () -> BlockFormat.verifyFile(disk, file.name()),
        _ -> onFinished.run(),
        cause -> {
          handleVerificationFailure(file, cause);
          onFinished.run();
        });
  }

  private void handleVerificationFailure(BlockFile file, Throwable cause) {
    // A failure to open an existing file, as at the descriptor limit, says nothing of its content.
    boolean isLost =
        cause instanceof NoSuchFileException
            || (cause instanceof IOException && !(cause instanceof FileSystemException));
    if (isLost && files.remove(file.block().getId(), file)) {
      LOG.warn("Lost the block file {}: {}", file.name(), cause.toString());
      // After a read error the file stays, because the next start may be able to read it.
      if (cause instanceof CorruptBlockException) {
        discardFile(file);
      }
      onBlockLost.accept(file.block().getId());
    }
  }

  private void addToIndex(BlockFile file) {

    if (files.putIfAbsent(file.block().getId(), file) != null) {
      discardFile(file);
    }
  }
}
