package io.stagger.algorithms.kmeans.search;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Cleaner;
import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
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

  /** The young generation and the JVM's own memory take more than a fifth of a small worker. */
  private static final long MIN_RESERVED_BYTES = 320 << 20;

  /**
   * The model's memory is an upper bound, of which a worker mostly needs half. Bounds may take this
   * part of it, since the garbage collector drops them if it is needed.
   */
  private static final int MODEL_BYTES_PER_BORROWED_BYTE = 16;

  /** The caches of all jobs of this process, until they are collected. */
  private static final AtomicLong PROCESS_BYTES = new AtomicLong();

  private final AtomicLong usedBytes;
  private final long maxBytes;

  /** What {@link #admitCache} may reserve although {@link #maxBytes} has no room. */
  private final long minBytes;

  private final LongSupplier nativeBytes;
  private final AtomicBoolean mayCollectGarbage;
  private final Deque<EvictableCache> evictableCaches = new ConcurrentLinkedDeque<>();

  private record EvictableCache(SoftReference<?> reference, Cleaner.Cleanable reservation) {}

  /** Creates a budget of {@code maxBytes}, of which points take {@code pointBytes}. */
  public CacheBudget(long maxBytes, long pointBytes) {
    this(new AtomicLong(), maxBytes, 0, () -> pointBytes, false);
  }

  private CacheBudget(
      AtomicLong usedBytes,
      long maxBytes,
      long minBytes,
      LongSupplier nativeBytes,
      boolean mayCollectGarbage) {
    this.usedBytes = usedBytes;
    this.maxBytes = maxBytes;
    this.minBytes = minBytes;
    this.nativeBytes = nativeBytes;
    this.mayCollectGarbage = new AtomicBoolean(mayCollectGarbage);
  }

  /**
   * Returns a job's view of the budget of this process. A worker's heap limit is all of its memory,
   * so caches, the state of the points, {@code modelBytes} and native memory, which holds the
   * points, share it with some room for garbage.
   */
  public static CacheBudget createForJob(long modelBytes) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long maxBytes =
        Math.clamp(heapBytes - MIN_RESERVED_BYTES, heapBytes / 5 * 3, heapBytes / 5 * 4)
            - modelBytes;
    return new CacheBudget(
        PROCESS_BYTES,
        maxBytes,
        modelBytes / MODEL_BYTES_PER_BORROWED_BYTE,
        NATIVE_MEMORY::getMemoryUsed,
        true);
  }

  /**
   * Counts {@code byteCount} of state that is no cache until {@code owner} is collected, and evicts
   * the caches that then exceed the budget.
   */
  public void reserveState(Object owner, long byteCount) {
    usedBytes.addAndGet(byteCount);
    registerCache(owner, byteCount);
    while (usedBytes.get() > maxBytes - nativeBytes.getAsLong() && evictCache()) {}
  }

  /** Returns whether caches may be as large as the points. */
  boolean isAmple() {
    return nativeBytes.getAsLong() <= maxBytes / 2;
  }

  /**
   * Reserves {@code byteCount} until {@code cache} is collected, and evicts other caches if
   * necessary. Returns a reference to it, which is empty if the budget is exhausted.
   */
  <T> SoftReference<T> admitCache(T cache, long byteCount) {
    while (!reserveBytes(byteCount, minBytes)) {
      if (!evictCache()) {
        return refuseCache();
      }
    }
    registerCache(cache, byteCount);
    return new SoftReference<>(cache);
  }

  /** Is {@link #admitCache} for a cache that saves less time for its size, and evicts none. */
  <T> SoftReference<T> admitEvictableCache(T cache, long byteCount) {
    if (!reserveBytes(byteCount, 0)) {
      return refuseCache();
    }
    SoftReference<T> reference = new SoftReference<>(cache);
    evictableCaches.add(new EvictableCache(reference, registerCache(cache, byteCount)));
    return reference;
  }

  /** Is {@link #admitEvictableCache} for a cache that must leave half of the budget to others. */
  <T> SoftReference<T> admitOptionalCache(T cache, long byteCount) {
    return usedBytes.get() + byteCount <= (maxBytes - nativeBytes.getAsLong()) / 2
        ? admitEvictableCache(cache, byteCount)
        : new SoftReference<>(null);
  }

  /** Reserves {@code byteCount} until {@code owner} is collected, if that needs no eviction. */
  boolean reserveBytesFor(Object owner, long byteCount) {
    boolean isReserved = reserveBytes(byteCount, 0);
    if (isReserved) {
      registerCache(owner, byteCount);
    }
    return isReserved;
  }

  private boolean reserveBytes(long byteCount, long minLimitBytes) {
    if (usedBytes.addAndGet(byteCount)
        <= Math.max(minLimitBytes, maxBytes - nativeBytes.getAsLong())) {
      return true;
    }
    usedBytes.addAndGet(-byteCount);
    return false;
  }

  private boolean evictCache() {
    EvictableCache evicted = evictableCaches.pollLast();
    if (evicted != null) {
      evicted.reference().clear();
      evicted.reservation().clean();
    }
    return evicted != null;
  }

  private Cleaner.Cleanable registerCache(Object cache, long byteCount) {
    AtomicLong counter = usedBytes;
    return CLEANER.register(cache, () -> counter.addAndGet(-byteCount));
  }

  private <T> SoftReference<T> refuseCache() {
    if (mayCollectGarbage.getAndSet(false)) {
      // The caches and points of finished jobs count until a full collection.
      System.gc();
    }
    return new SoftReference<>(null);
  }
}
