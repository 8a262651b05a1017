package io.stagger.algorithms.kmeans.search;

import java.lang.ref.Cleaner;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the heap that searches keep between rounds. The garbage collector may still drop a cache,
 * before other work runs out of memory. Thread-safe.
 */
public final class CacheBudget {
  /** Shared by all jobs of this process. */
  public static final CacheBudget HALF_OF_HEAP =
      new CacheBudget(Runtime.getRuntime().maxMemory() / 2);

  private static final Cleaner CLEANER = Cleaner.create();

  private final AtomicLong freeBytes;

  public CacheBudget(long maxBytes) {
    freeBytes = new AtomicLong(maxBytes);
  }

  /**
   * Reserves {@code byteCount} until {@code cache} is collected. Returns a reference to it, which
   * is empty if the budget is exhausted.
   */
  <T> SoftReference<T> admitCache(T cache, long byteCount) {
    if (freeBytes.addAndGet(-byteCount) < 0) {
      freeBytes.addAndGet(byteCount);
      return new SoftReference<>(null);
    }
    CLEANER.register(cache, () -> freeBytes.addAndGet(byteCount));
    return new SoftReference<>(cache);
  }
}
