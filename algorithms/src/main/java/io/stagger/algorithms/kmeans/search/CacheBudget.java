package io.stagger.algorithms.kmeans.search;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Cleaner;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Limits the heap that searches keep between rounds. The garbage collector may still drop a cache,
 * before other work runs out of memory. Thread-safe.
 */
public final class CacheBudget {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final BufferPoolMXBean NATIVE_MEMORY =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("direct"))
          .findAny()
          .orElseThrow();

  /** The caches of all jobs of this process, until they are collected. */
  private static final AtomicLong PROCESS_BYTES = new AtomicLong();

  private final AtomicLong usedBytes;
  private final LongSupplier maxBytes;
  private final AtomicBoolean mayCollectGarbage;

  public CacheBudget(long maxBytes) {
    this(new AtomicLong(), () -> maxBytes, false);
  }

  private CacheBudget(AtomicLong usedBytes, LongSupplier maxBytes, boolean mayCollectGarbage) {
    this.usedBytes = usedBytes;
    this.maxBytes = maxBytes;
    this.mayCollectGarbage = new AtomicBoolean(mayCollectGarbage);
  }

  /**
   * Returns a job's view of the budget of this process. A worker's heap limit is all of its memory,
   * so caches and native memory, which holds the points, together get three quarters of it.
   */
  public static CacheBudget createForJob() {
    return new CacheBudget(
        PROCESS_BYTES,
        () -> Runtime.getRuntime().maxMemory() / 4 * 3 - NATIVE_MEMORY.getMemoryUsed(),
        true);
  }

  /**
   * Reserves {@code byteCount} until {@code cache} is collected. Returns a reference to it, which
   * is empty if the budget is exhausted.
   */
  <T> SoftReference<T> admitCache(T cache, long byteCount) {
    if (usedBytes.addAndGet(byteCount) <= maxBytes.getAsLong()) {
      CLEANER.register(cache, () -> usedBytes.addAndGet(-byteCount));
      return new SoftReference<>(cache);
    }
    usedBytes.addAndGet(-byteCount);
    if (mayCollectGarbage.getAndSet(false)) {
      // The caches and points of finished jobs count until a full collection.
      System.gc();
    }
    return new SoftReference<>(null);
  }
}
