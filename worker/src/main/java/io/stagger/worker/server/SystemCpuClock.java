package io.stagger.worker.server;

import com.sun.management.OperatingSystemMXBean;
import io.stagger.worker.node.CpuClock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The operating system's accounting of processor time. */
final class SystemCpuClock implements CpuClock {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int coreCount = Runtime.getRuntime().availableProcessors();

  @Override
  public long getThreadNanos() {
    return threads.getCurrentThreadCpuTime();
  }

  @Override
  public long getProcessNanosPerCore() {
    return system.getProcessCpuTime() / coreCount;
  }
}
