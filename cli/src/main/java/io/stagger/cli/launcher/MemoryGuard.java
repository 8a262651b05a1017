package io.stagger.cli.launcher;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the heap near its live size, and the anonymous memory of the process within its limit. The
 * heap shares that limit with native blocks, and a collector alone fills the heap before it
 * collects. See journal/worker-memory.md.
 */
final class MemoryGuard implements AutoCloseable {
  /** Sizes in bytes. {@code anonymous} is resident, and {@code mapped} may be. */
  record Usage(long oldUsed, long oldCommitted, long anonymous, long mapped) {}

  /** The memory of a process. */
  interface Memory {
    Usage measureUsage();

    /**
     * Returns the used heap and the native blocks. It is far cheaper than {@link #measureUsage}.
     */
    long measureAllocatedBytes();

    /** Returns whether {@link #collectGarbage} runs beside the other threads. */
    boolean isCollectorConcurrent();

    void collectGarbage();

    /** Collects, and returns all but {@code freePercent} of the heap's free part to the system. */
    void shrinkMemory(int freePercent);
  }

  private static final Duration CONCURRENT_CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration PAUSING_CHECK_INTERVAL = Duration.ofMillis(250);

  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(5);

  /** About the rate at which a few threads touch new pages. */
  private static final long MAX_GROWTH_BYTES_PER_MILLISECOND = 4 << 20;

  /** Below this, the JVM's own memory and a job's live data can exceed the limit. */
  private static final long MIN_BOUNDED_LIMIT_BYTES = 320 << 20;

  /** Leaves room for the allocations that a check and a collection take to notice and undo. */
  private static final double MAX_ANONYMOUS_FRACTION = 0.9;

  /** Above this occupancy, further allocations would soon grow the heap. */
  private static final double MAX_OLD_OCCUPANCY = 0.8;

  private static final int MIN_FREE_PERCENT = 2;

  /** Above {@link #MAX_OLD_OCCUPANCY}'s complement, so that the heap need not grow again. */
  private static final int STEADY_FREE_PERCENT = 30;

  /** Smaller growth is not worth a collection, whatever the limit. */
  private static final long MIN_GROWTH_BYTES = 16 << 20;

  private final Memory memory;
  private final long limitBytes;
  private final Semaphore releaseRequests = new Semaphore(0);
  private volatile boolean closed;

  private long checkedAllocatedBytes;
  private long anonymousBytes;

  /** The minimum since the last collection, which approximates the live size. */
  private long minOldBytes;

  /** The minimum since the last shrinking. */
  private long minAnonymousBytes;

  MemoryGuard(Memory memory, long limitBytes) {
    this.memory = memory;
    this.limitBytes = limitBytes;
  }

  /** Starts to guard this process, on a thread of its own: a collection blocks its caller. */
  static MemoryGuard start(long limitBytes) {
    var guard = new MemoryGuard(new ProcessMemory(), limitBytes);
    Thread.ofPlatform().daemon().name("memory-guard").start(guard::runChecks);
    return guard;
  }

  /** Frees the unreachable native blocks and mappings in the background. Thread-safe. */
  void requestRelease() {
    releaseRequests.release();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void runChecks() {
    while (!closed) {
      try {
        boolean isRequested =
            releaseRequests.tryAcquire(computeCheckIntervalMillis(), TimeUnit.MILLISECONDS);
        checkMemory(releaseRequests.drainPermits() > 0 || isRequested);
      } catch (OutOfMemoryError _) {
        // The task that filled the heap gets the same error, and reports it.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /**
   * Returns a time in which the process cannot grow to its limit. A small worker is always near
   * that, and a thousand of them may share a machine.
   */
  long computeCheckIntervalMillis() {
    Duration maxInterval =
        memory.isCollectorConcurrent() ? CONCURRENT_CHECK_INTERVAL : PAUSING_CHECK_INTERVAL;
    return limitBytes < MIN_BOUNDED_LIMIT_BYTES
        ? maxInterval.toMillis()
        : Math.clamp(
            (limitBytes - anonymousBytes) / MAX_GROWTH_BYTES_PER_MILLISECOND,
            MIN_CHECK_INTERVAL.toMillis(),
            maxInterval.toMillis());
  }

  /**
   * Each rule waits for growth since its last collection, so live data above a threshold causes no
   * series of collections.
   */
  void checkMemory(boolean isReleaseRequested) {
    long allocatedBytes = memory.measureAllocatedBytes();
    if (!isReleaseRequested
        && Math.abs(allocatedBytes - checkedAllocatedBytes) < limitBytes / 128) {
      // A thousand idle workers may share a machine.
      return;
    }
    checkedAllocatedBytes = allocatedBytes;
    Usage usage = memory.measureUsage();
    anonymousBytes = usage.anonymous();
    minOldBytes = Math.min(minOldBytes, usage.oldUsed());
    minAnonymousBytes = Math.min(minAnonymousBytes, usage.anonymous());
    long growthBytes = usage.anonymous() - minAnonymousBytes;
    if (usage.anonymous() > MAX_ANONYMOUS_FRACTION * limitBytes
        && (isReleaseRequested || growthBytes > Math.max(MIN_GROWTH_BYTES, limitBytes / 64))) {
      shrinkMemory(MIN_FREE_PERCENT);
    } else if (isReleaseRequested
        ? usage.anonymous() > limitBytes / 2
        : usage.anonymous() + usage.mapped() > limitBytes && growthBytes > limitBytes / 10) {
      // The next job's native blocks, or this job's mapped blocks, need the heap's free pages.
      shrinkMemory(STEADY_FREE_PERCENT);
    } else if (isReleaseRequested || (memory.isCollectorConcurrent() && isGarbageGrowing(usage))) {
      memory.collectGarbage();
      minOldBytes = memory.measureUsage().oldUsed();
    }
  }

  /**
   * G1 allocates large arrays in the old generation, and grows the heap for them rather than
   * collect. The first access to a page costs far more than a concurrent collection. The other
   * collectors grow the heap only after a collection.
   */
  private boolean isGarbageGrowing(Usage usage) {
    return usage.oldUsed() > MAX_OLD_OCCUPANCY * usage.oldCommitted()
        && usage.oldUsed() - minOldBytes > Math.max(minOldBytes / 8, limitBytes / 32);
  }

  private void shrinkMemory(int freePercent) {
    memory.shrinkMemory(freePercent);
    Usage usage = memory.measureUsage();
    minOldBytes = usage.oldUsed();
    minAnonymousBytes = usage.anonymous();
  }
}
