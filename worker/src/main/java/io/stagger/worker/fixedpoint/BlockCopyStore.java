package io.stagger.worker.fixedpoint;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElseGet;

import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockRef;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the blocks that a job derives from the stored ones, by converting their format or
 * transforming their weights. Beyond a limit they go to mapped files without a name. Thread-safe.
 */
final class BlockCopyStore {
  private static final Logger LOG = LoggerFactory.getLogger(BlockCopyStore.class);

  /** The JDK keeps a direct buffer of the largest write of each thread. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final Path directory;
  private final AtomicLong remainingHeapBytes;
  private final Runnable onDamage;
  private @Nullable Arena arena;
  private boolean isClosed;

  /** {@code onDamage} runs on the thread of each verification that fails. */
  BlockCopyStore(Path directory, long maxHeapBytes, Runnable onDamage) {
    this.directory = directory;
    this.onDamage = onDamage;
    remainingHeapBytes = new AtomicLong(maxHeapBytes);
  }

  /** Returns content equal to {@code block}. If the disk fails, it stays on the heap. */
  BlockContent storeBlock(MemorySegment block) {
    if (remainingHeapBytes.addAndGet(-block.byteSize()) < 0) {
      try {
        return writeAndMap(block);
      } catch (IOException e) {
        LOG.warn("keeping a block of {} bytes on the heap: {}", block.byteSize(), e.toString());
      }
    }
    return BlockContent.ofMemory(block);
  }

  private BlockContent writeAndMap(MemorySegment block) throws IOException {
    long length = block.byteSize();
    CRC32C checksum = new CRC32C();
    try (FileChannel channel =
        FileChannel.open(
            Files.createTempFile(directory, "spill-", ""), READ, WRITE, DELETE_ON_CLOSE)) {
      for (long offset = 0; offset < length; offset += MAX_WRITE_BYTES) {
        ByteBuffer chunk =
            block.asSlice(offset, Math.min(MAX_WRITE_BYTES, length - offset)).asByteBuffer();
        checksum.update(chunk.duplicate());
        while (chunk.hasRemaining()) {
          channel.write(chunk);
        }
      }
      return BlockContent.verifyMapping(
              channel.map(FileChannel.MapMode.READ_ONLY, 0, length, getArena()),
              BlockRef.newBuilder().setLength(length).setCrc32C((int) checksum.getValue()).build(),
              onDamage)
          .orElseThrow(() -> new IOException("a file in " + directory + " differs from its block"));
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // The method close passes it on.
  private synchronized Arena getArena() throws ClosedChannelException {
    if (isClosed) {
      throw new ClosedChannelException();
    }
    arena = requireNonNullElseGet(arena, Arena::ofShared);
    return arena;
  }

  /**
   * Maps no further file. Passes the mappings, if any, to {@code closer}, which frees their space.
   */
  synchronized void close(Consumer<AutoCloseable> closer) {
    isClosed = true;
    if (arena != null) {
      closer.accept(arena);
    }
  }
}
