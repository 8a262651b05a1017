package io.stagger.cli.launcher;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures and frees the memory of this JVM. */
final class ProcessMemory implements MemoryGuard.Memory {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final Pattern ANONYMOUS_KIB = Pattern.compile("RssAnon:\\s+(\\d+) kB");
  private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";
  private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";

  /** Loaded by the first check, so that the start of the process does not wait for them. */
  private static final class Beans {
    static final HotSpotDiagnosticMXBean OPTIONS =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    static final BufferPoolMXBean DIRECT_POOL = findBufferPool("direct");
    static final BufferPoolMXBean MAPPED_POOL = findBufferPool("mapped");
    static final List<MemoryPoolMXBean> OLD_POOLS =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();
    static final boolean IS_CONCURRENT =
        Boolean.parseBoolean(getOption("UseG1GC"))
            && Boolean.parseBoolean(getOption("ExplicitGCInvokesConcurrent"));

    private static BufferPoolMXBean findBufferPool(String name) {
      return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals(name))
          .findAny()
          .orElseThrow();
    }

    static String getOption(String name) {
      return OPTIONS.getVMOption(name).getValue();
    }
  }

  @Override
  public MemoryGuard.Usage measureUsage() {
    List<MemoryUsage> oldUsages = Beans.OLD_POOLS.stream().map(MemoryPoolMXBean::getUsage).toList();
    return new MemoryGuard.Usage(
        oldUsages.stream().mapToLong(MemoryUsage::getUsed).sum(),
        oldUsages.stream().mapToLong(MemoryUsage::getCommitted).sum(),
        measureAnonymousBytes(),
        Beans.MAPPED_POOL.getMemoryUsed());
  }

  @Override
  public long measureAllocatedBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() + Beans.DIRECT_POOL.getMemoryUsed();
  }

  @Override
  public boolean isCollectorConcurrent() {
    return Beans.IS_CONCURRENT;
  }

  @Override
  public void collectGarbage() {
    System.gc();
  }

  @Override
  public void shrinkMemory(int freePercent) {
    String minRatio = Beans.getOption(MIN_FREE_OPTION);
    String maxRatio = Beans.getOption(MAX_FREE_OPTION);
    // The JVM refuses a minimum above the maximum.
    Beans.OPTIONS.setVMOption(
        MIN_FREE_OPTION, Integer.toString(Math.min(freePercent, Integer.parseInt(minRatio))));
    Beans.OPTIONS.setVMOption(
        MAX_FREE_OPTION, Integer.toString(Math.min(freePercent, Integer.parseInt(maxRatio))));
    try {
      System.gc();
    } finally {
      Beans.OPTIONS.setVMOption(MAX_FREE_OPTION, maxRatio);
      Beans.OPTIONS.setVMOption(MIN_FREE_OPTION, minRatio);
    }
    trimNativeHeap();
  }

  /** Without Linux's count, returns an estimate that omits the JVM's own memory. */
  private static long measureAnonymousBytes() {
    try {
      Matcher field = ANONYMOUS_KIB.matcher(Files.readString(STATUS_FILE));
      if (field.find()) {
        return Long.parseLong(field.group(1)) << 10;
      }
    } catch (IOException _) {
      // The estimate follows.
    }
    return Runtime.getRuntime().totalMemory() + Beans.DIRECT_POOL.getMemoryUsed();
  }

  /** Returns malloc's free pages to the system. Only glibc has this function. */
  private static void trimNativeHeap() {
    Linker linker = Linker.nativeLinker();
    MemorySegment symbol = linker.defaultLookup().find("malloc_trim").orElse(null);
    if (symbol != null) {
      try {
        linker
            .downcallHandle(symbol, FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG))
            .invokeExact(0L);
      } catch (Error | RuntimeException e) {
        throw e;
      } catch (Throwable e) {
        throw new IllegalStateException("malloc_trim has failed", e);
      }
    }
  }
}
