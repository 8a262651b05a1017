package io.stagger.transport.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Heap space for the report of an {@link OutOfMemoryError}. Without it, that report can fail too,
 * which halts the process.
 */
public final class HeapReserve {
  private static final int RESERVE_BYTES = 1 << 20;

  private static volatile byte @Nullable [] reserve;

  private HeapReserve() {}

  /** Allocates the reserve unless it exists, or the heap is still exhausted. */
  public static void allocateReserve() {
    try {
      if (reserve == null) {
        reserve = new byte[RESERVE_BYTES];
      }
    } catch (OutOfMemoryError e) {
      reserve = null;
    }
  }

  /** Frees the reserve if {@code failure} is an {@link OutOfMemoryError}. Does not allocate. */
  public static void releaseReserve(Throwable failure) {
    if (failure instanceof OutOfMemoryError) {
      reserve = null;
    }
  }
}
