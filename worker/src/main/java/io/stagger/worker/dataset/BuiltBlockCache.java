package io.stagger.worker.dataset;

import io.stagger.transport.proto.BlockId;
import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The graph blocks that this worker's import has built, for the iteration of the same job. They are
 * written with direct I/O, so a mapping would read them back from the disk. The collector may drop
 * them, so the import needs no memory for them.
 */
public final class BuiltBlockCache {
  private static final int MEMORY_BYTES_PER_BLOCK_BYTE = 7;

  private record Entry(SoftReference<MemorySegment> content, long byteCount) {}

  private final Map<BlockId, Object> jobCache;
  private final long memoryBytes;

  /** The entries are kept in {@code jobCache}. {@code memoryBytes} is this worker's memory. */
  public BuiltBlockCache(Map<BlockId, Object> jobCache, long memoryBytes) {
    this.jobCache = jobCache;
    this.memoryBytes = memoryBytes;
  }

  /** Keeps {@code content} unless the cache is full. */
  public void addBlock(BlockId id, MemorySegment content) {
    long byteCount = content.byteSize();
    for (Object cached : jobCache.values()) {
      byteCount += cached instanceof Entry entry ? entry.byteCount() : 0;
    }
    if (byteCount <= memoryBytes / MEMORY_BYTES_PER_BLOCK_BYTE) {
      jobCache.put(id, new Entry(new SoftReference<>(content), content.byteSize()));
    }
  }

  /**
   * Drops all blocks unless the iteration's {@code byteCount} on this worker, blocks included, is
   * at most half of the memory. An open unit retains its block, and only a mapped one can be paged
   * out.
   */
  public void clearUnlessFitting(long byteCount) {
    if (byteCount > memoryBytes / 2) {
      jobCache.values().removeIf(Entry.class::isInstance);
    }
  }

  public @Nullable MemorySegment findBlock(BlockId id) {
    return jobCache.get(id) instanceof Entry entry ? entry.content().get() : null;
  }
}
