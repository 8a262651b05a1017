package io.stagger.worker.server;

import com.sun.management.OperatingSystemMXBean;
import io.stagger.worker.node.CpuClock;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The operating system's accounting of processor time. */
final class SystemCpuClock implements CpuClock {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final int coreCount = countAllowedCores();

  /** The launcher lowers the JVM's processor count, which does not confine its threads. */
  private static int countAllowedCores() {
    String prefix = "Cpus_allowed:";
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith(prefix))
          .mapToInt(line ->
              new BigInteger(line.substring(prefix.length()).replaceAll("[,\\s]", ""), 16)
                  .bitCount())
          .findFirst()
          .orElse(Runtime.getRuntime().availableProcessors());
    } catch (IOException notLinux) {
      return Runtime.getRuntime().availableProcessors();
    }
  }

  @Override
  public long getThreadNanos() {
    return threads.getCurrentThreadCpuTime();
  }

  @Override
  public long getProcessNanosPerCore() {
    return system.getProcessCpuTime() / coreCount;
  }

  /** Returns {@link #getProcessNanosPerCore} without the time of garbage collections. */
  long getMutatorNanosPerCore() {
    long collectionMillis =
        collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
    return getProcessNanosPerCore() - TimeUnit.MILLISECONDS.toNanos(collectionMillis);
  }
}
