package io.stagger.cli.warmup;

import java.lang.foreign.Arena;
import java.util.function.BooleanSupplier;

/**
 * Touches memory before a job needs it. The first access to a page costs up to 8 ms a megabyte on a
 * virtual machine; see journal/warm-up.md.
 */
public final class ResidentMemory {
  /** Below the size from which malloc maps each allocation apart. */
  private static final int CHUNK_BYTES = 64 << 10;

  /** A collection pauses the worker while it touches the pages to which it promotes live chunks. */
  private static final int ALLOCATIONS_PER_LIVE_CHUNK = 8;

  private static final long MAX_POOL_BYTES_PER_THREAD = 512 << 20;

  private ResidentMemory() {}

  /** Returns the size of the native pool of a worker that may allocate {@code dataBytes}. */
  public static long computePoolBytes(long dataBytes, int threadCount) {
    return Math.min(dataBytes / 6, MAX_POOL_BYTES_PER_THREAD * threadCount);
  }

  /**
   * Returns the glibc tunables under which all threads reuse the freed pool. Large allocations that
   * do not fit in it are mapped apart, and so return to the system when they are freed.
   */
  public static String formatTunables(long poolBytes) {
    return "glibc.malloc.mmap_threshold=8388608:glibc.malloc.trim_threshold=" + poolBytes / 2 * 3;
  }

  static void touchNativePool(long poolBytes, BooleanSupplier isCancelled) {
    try (Arena arena = Arena.ofConfined()) {
      for (long size = 0; size < poolBytes && !isCancelled.getAsBoolean(); size += CHUNK_BYTES) {
        arena.allocate(CHUNK_BYTES);
      }
    }
  }

  /** Fills most of the committed heap, but not so much that it grows. */
  static void touchHeap(BooleanSupplier isCancelled) {
    byte[][] chunks = new byte[(int) (Runtime.getRuntime().freeMemory() / 8 * 7 / CHUNK_BYTES)][];
    for (int index = 0;
        index < chunks.length * ALLOCATIONS_PER_LIVE_CHUNK && !isCancelled.getAsBoolean();
        index++) {
      chunks[index / ALLOCATIONS_PER_LIVE_CHUNK] = new byte[CHUNK_BYTES];
    }
  }
}
