package io.stagger.worker.server;

import io.stagger.transport.runtime.EventLoop;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;

/**
 * Collects the old generation when its garbage would displace native and mapped blocks. The heap's
 * limit is all of a worker's memory, and the collector alone fills it before it collects. See
 * journal/point-streaming.md.
 */
final class MemoryGuard {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** The old generation grows by at least this fraction of the memory between two collections. */
  private static final int GROWTH_DIVISOR = 10;

  /**
   * The young generation of a small worker, and the code and compiler memory that its jobs add to
   * an idle JVM. See journal/scale.md.
   */
  private static final long RESERVED_BYTES = 40 << 20;

  private final EventLoop loop;
  private final long memoryBytes = Runtime.getRuntime().maxMemory();
  private final List<BufferPoolMXBean> bufferPools =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class);
  private final List<MemoryPoolMXBean> oldPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();
  private long minOldBytes;

  MemoryGuard(EventLoop loop) {
    this.loop = loop;
  }

  void scheduleCheck() {
    loop.schedule(CHECK_INTERVAL, this::checkMemory);
  }

  private void checkMemory() {
    long oldBytes = measureOldBytes();
    long bufferBytes = bufferPools.stream().mapToLong(BufferPoolMXBean::getMemoryUsed).sum();
    minOldBytes = Math.min(minOldBytes, oldBytes);
    if (oldBytes + bufferBytes > memoryBytes - RESERVED_BYTES
        && oldBytes - minOldBytes > memoryBytes / GROWTH_DIVISOR) {
      System.gc();
      minOldBytes = measureOldBytes();
    }
    scheduleCheck();
  }

  private long measureOldBytes() {
    return oldPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }
}
