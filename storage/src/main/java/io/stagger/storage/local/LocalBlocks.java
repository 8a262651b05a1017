package io.stagger.storage.local;

import io.stagger.storage.BlockContent;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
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
  private static final int OPEN_ATTEMPT_COUNT = 4;

  private interface FileLoader<T> {
    T loadFile(BlockFile file) throws IOException;
  }

  private final EventLoop eventLoop;
  private final TaskPool ioPool;
  private final Disk disk;
  private final RandomGenerator random;
  private final DirectorySyncBatcher directorySync;
  private final DeletionQueue deletions;
  private final UnreadableFiles unreadableFiles;
  private final Map<BlockId, BlockFile> files = new LinkedHashMap<>();
  private final Set<BlockRef> disputedBlocks = new LinkedHashSet<>();
  private final Map<BlockId, BlockFile> rejectedFiles = new LinkedHashMap<>();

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
    deletions =
        new DeletionQueue(eventLoop, ioPool, disk, directorySync, bytes -> freeBytes = bytes);
    unreadableFiles = new UnreadableFiles(eventLoop, ioPool, disk, this::addToIndex);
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
          for (String name : inventory.unreadableNames()) {
            BlockFormat.parseId(name).ifPresent(id -> unreadableFiles.addFile(id, name));
          }
          inventory.files().forEach(this::addToIndex);
          unreadableFiles.listBlocks().forEach(onBlockLost);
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

  /** Includes the blocks of {@link #listUnreadableBlocks}. */
  public List<BlockId> listBlocks() {
    return Stream.concat(files.keySet().stream(), listUnreadableBlocks().stream()).toList();
  }

  public List<BlockId> listUnreadableBlocks() {
    return unreadableFiles.listBlocks();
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
    discardUnreadableFile(id);
    BlockFile file = files.remove(id);
    if (file != null) {
      deletions.addFile(file.name(), file.block().getLength());
    }
  }

  /**
   * Returns the stored block if it satisfies {@code expected}. A mismatch is only recorded for the
   * leader, because the reader may be the one that is wrong.
   */
  public @Nullable BlockRef findMatchingBlock(BlockRef expected) {
    BlockRef stored = findBlock(expected.getId());
    if (stored != null && !BlockFormat.satisfiesReference(stored, expected)) {
      disputedBlocks.add(stored);
      return null;
    }
    return stored;
  }

  public List<BlockRef> takeDisputedBlocks() {
    List<BlockRef> taken = List.copyOf(disputedBlocks);
    disputedBlocks.clear();
    return taken;
  }

  /**
   * Stops counting a copy that differs from the leader's {@code committed}. Its file stays until it
   * is replaced.
   */
  public void rejectDifferingCopy(BlockRef committed) {
    BlockFile file = files.get(committed.getId());
    if (file != null && !BlockFormat.isSameContent(file.block(), committed)) {
      reportLoss(file, "its length or checksum differs from the manifest's");
      rejectedFiles.put(committed.getId(), file);
    }
  }

  /** Copies a block to private memory and verifies the copy. */
  public void readBlock(
      BlockRef block, Consumer<MemorySegment> onContent, Consumer<Throwable> onFailure) {
    loadFile(
        block,
        file -> BlockFormat.readContent(disk, file.name(), file.block()),
        onContent,
        onFailure);
  }

  /** Maps and verifies a block. {@code onDamage} runs on any thread that later finds it damaged. */
  public void mapBlock(
      BlockRef block,
      Runnable onDamage,
      Consumer<BlockContent> onContent,
      Consumer<Throwable> onFailure) {
    Runnable reportDamage =
        () -> {
          onDamage.run();
          eventLoop.execute(() -> verifyBlock(block.getId(), () -> {}));
        };
    loadFile(
        block,
        file -> BlockFormat.mapContent(disk, file.name(), file.block(), reportDamage),
        onContent,
        onFailure);
  }

  private <T> void loadFile(
      BlockRef block, FileLoader<T> loader, Consumer<T> onContent, Consumer<Throwable> onFailure) {
    BlockFile file = findMatchingBlock(block) == null ? null : files.get(block.getId());
    ioPool.submit(
        () -> {
          if (file == null) {
            throw new IOException("The worker does not hold the block");
          }
          return loader.loadFile(file);
        },
        onContent,
        cause -> verifyBlock(block.getId(), () -> onFailure.accept(cause)));
  }

  /**
   * Reads a block's file, and reports the block as lost if it is damaged, unreadable or missing.
   */
  public void verifyBlock(BlockId id, Runnable onFinished) {
    BlockFile file = files.get(id);
    if (file == null) {
      onFinished.run();
      return;
    }
    verifyFile(file, _ -> onFinished.run());
  }

  /** As {@link #verifyBlock}, but runs {@code onIntact} only if the file has passed. */
  public void verifyCopy(BlockRef block, Runnable onIntact) {
    BlockFile file = findMatchingBlock(block) == null ? null : files.get(block.getId());
    if (file != null && BlockFormat.isSameContent(file.block(), block)) {
      verifyFile(
          file,
          isIntact -> {
            if (isIntact && file.equals(files.get(block.getId()))) {
              onIntact.run();
            }
          });
    }
  }

  private void verifyFile(BlockFile file, Consumer<Boolean> onResult) {
    ioPool.submit(
        () -> findDefect(file),
        defect -> {
          defect.ifPresent(cause -> handleDefect(file, cause));
          onResult.accept(defect.isEmpty());
        },
        cause -> {
          LOG.warn("Cannot verify the block file {}: {}", file.name(), cause.toString());
          onResult.accept(false);
        });
  }

  /**
   * Java gives the same exception for EIO and for the descriptor limit. So a file that cannot be
   * opened is defective only if another one opens between its failures. If none opens, this method
   * throws, and a dead disk is left to the {@code DiskWatchdog}.
   */
  private Optional<IOException> findDefect(BlockFile file) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        BlockFormat.verifyFile(disk, file.name());
        return Optional.empty();
      } catch (IOException e) {
        if (e instanceof NoSuchFileException
            || !(e instanceof FileSystemException)
            || attempt == OPEN_ATTEMPT_COUNT) {
          return Optional.of(e);
        }
        BlockFormat.verifyFile(disk, Disk.DISK_ID_FILE);
      }
    }
  }

  private void handleDefect(BlockFile file, IOException cause) {
    if (!reportLoss(file, cause.toString())) {
      return;
    }
    if (cause instanceof CorruptBlockException) {
      discardFile(file);
    } else if (!UnreadableFiles.isPermanent(cause)) {
      unreadableFiles.addFile(file.block().getId(), file.name());
    }
  }

  private void discardUnreadableFile(BlockId id) {
    String name = unreadableFiles.removeFile(id);
    if (name != null) {
      deletions.addFile(name, /* byteCount= */ 0);
    }
  }

  /** Returns false if {@code file} had left the index already. */
  private boolean reportLoss(BlockFile file, String reason) {
    boolean wasIndexed = files.remove(file.block().getId(), file);
    if (wasIndexed) {
      LOG.warn("Lost the block file {}: {}", file.name(), reason);
      onBlockLost.accept(file.block().getId());
    }
    return wasIndexed;
  }

  private void addToIndex(BlockFile file) {
    // Of two intact files with one id, the next start could keep the wrong one.
    Optional.ofNullable(rejectedFiles.remove(file.block().getId())).ifPresent(this::discardFile);
    discardUnreadableFile(file.block().getId());

    if (files.putIfAbsent(file.block().getId(), file) != null) {
      discardFile(file);
    }
  }
}
