package io.stagger.cli.launcher;

import io.stagger.cli.logging.LogConfiguration;
import io.stagger.cli.warmup.ResidentMemory;
import io.stagger.worker.dataset.IterationMemory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the command that starts a node: CPU affinity, JVM options and environment. */
final class NodeCommandLine {
  private static final long MIB = 1 << 20;

  /** Below this, a worker's JVM is tuned for footprint instead of speed. */
  private static final long SMALL_WORKER_BYTES = 512 * MIB;

  private static final long LOADED_JVM_BYTES = 256 * MIB;

  /** Above this, workers run at low priority, so that coordinators get the CPU to keep a leader. */
  private static final int MAX_WORKERS_PER_CORE = 8;

  /** Above this, a worker's share of a core would mostly go to its compilers. */
  private static final int MAX_COMPILING_WORKERS_PER_CORE = 4;

  private NodeCommandLine() {}

  static ProcessBuilder createProcessBuilder(Node node, Settings settings, boolean attached) {
    ProcessBuilder builder = new ProcessBuilder();
    List<String> command = builder.command();
    boolean isWorker = node.role() == Node.Role.WORKER;
    boolean hasLowPriority = isWorker && computeWorkersPerCore(settings) > MAX_WORKERS_PER_CORE;
    boolean isLinux = System.getProperty("os.name").equals("Linux");
    // A session of its own keeps the terminal's signals from the node. macOS has no setsid.
    // Linux's autogroup scheduling applies nice values only within one session.
    if (isLinux && !(attached && hasLowPriority)) {
      command.add("setsid");
    }
    if (hasLowPriority) {
      command.addAll(List.of("nice", "-n", "19"));
    }
    if (isLinux && isWorker && isOversubscribed(settings)) {
      // A message then preempts no other worker, so each handles several with warm caches.
      // Like nice, this starts the worker even if a sandbox refuses the policy.
      command.addAll(List.of("sh", "-c", "chrt --batch --pid 0 $$; exec \"$@\"", "sh"));
    }
    if (isWorker && !settings.getWorkerCpus().isEmpty()) {
      command.addAll(List.of("taskset", "-c", chooseCpus(node, settings)));
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            toOptionFileArgument("jvm.options"),
            "-D" + LogConfiguration.LEVEL_PROPERTY + "=info",
            "-D" + LogConfiguration.FILE_PROPERTY + "=" + node.getLogFile(),
            "-D" + NodeMain.WARM_UP_PROPERTY + "=" + settings.isWarmUpEnabled(),
            "-D" + NodeMain.ATTACHED_PROPERTY + "=" + attached));
    // bin/lib/aot.sh sets these properties.
    command.add(
        isWorker
            ? selectWorkerAotOption()
            : System.getProperty("stagger.coordinatorAotOption", "-Xshare:auto"));
    if (isWorker) {
      addWorkerOptions(command, builder.environment(), settings);
    } else {
      command.addAll(List.of("-XX:MaxRAMPercentage=25", "-Xms64m", "-XX:ActiveProcessorCount=4"));
    }
    if (isWorker && isOversubscribed(settings)) {
      command.add(toOptionFileArgument("oversubscribed-worker.options"));
    }
    command.addAll(settings.getList(isWorker ? "worker-java-option" : "coordinator-java-option"));
    command.addAll(
        List.of(
            NodeMain.class.getName(),
            node.role().name(),
            Integer.toString(node.index()),
            node.directory().toString()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(node.getLogFile().toFile()));
  }

  private static boolean isOversubscribed(Settings settings) {
    return computeWorkersPerCore(settings) > MAX_COMPILING_WORKERS_PER_CORE;
  }

  private static double computeWorkersPerCore(Settings settings) {
    return (double) settings.getWorkerCount() / Runtime.getRuntime().availableProcessors();
  }

  /** A supervisor outlives the launch script's check of the cache's files. */
  private static String selectWorkerAotOption() {
    String option = System.getProperty("stagger.workerAotOption", "");
    return option.startsWith("@")
            && Files.exists(Path.of(option.substring(1)))
            && Files.exists(Path.of(option.substring(1)).resolveSibling("vector.jar"))
        ? option
        : "--add-modules=jdk.incubator.vector";
  }

  // journal/worker-memory.md has the measurements behind these options.
  static void addWorkerOptions(
      List<String> command, Map<String, String> environment, Settings settings) {
    long dataBytes = settings.getWorkerDataBytes();
    int threadCount = settings.getWorkerThreadCount();
    command.addAll(
        List.of(
            toOptionFileArgument("worker.options"),
            toOptionFileArgument("vector-compilation.options"),
            "-D" + NodeMain.MEMORY_PROPERTY + "=" + settings.getWorkerMemoryBytes() / MIB + "m",
            "-Xmx" + computeMaxHeapBytes(dataBytes) / MIB + "m",
            "-XX:ActiveProcessorCount=" + threadCount));
    if (IterationMemory.hasHeapRegions(settings.getJobMemoryBytes(), threadCount)) {
      command.addAll(List.of("-XX:+UseG1GC", toOptionFileArgument("multi-thread-worker.options")));
    } else {
      command.addAll(List.of("-XX:+UseSerialGC", toOptionFileArgument("serial-collector.options")));
    }
    if (threadCount == 1) {
      command.add(toOptionFileArgument("one-thread-worker.options"));
      command.add(
          "-XX:CompilerDirectivesFile=" + getOptionFile("one-thread-worker-directives.json"));
      if (!isOversubscribed(settings)) {
        command.add(toOptionFileArgument("early-compilation.options"));
      }
    }
    if (dataBytes < SMALL_WORKER_BYTES) {
      command.addAll(List.of("-Xms16m", "-Xmn8m", "-XX:TrimNativeHeapInterval=10000"));
      command.addAll(List.of("-XX:MinHeapFreeRatio=10", "-XX:MaxHeapFreeRatio=25"));
      // One pool of network buffers, in chunks of 512 KiB.
      command.addAll(
          List.of(
              "-Dio.netty.allocator.type=pooled",
              "-Dio.netty.allocator.numDirectArenas=1",
              "-Dio.netty.allocator.numHeapArenas=0",
              "-Dio.netty.allocator.maxOrder=6"));
      environment.put("MALLOC_ARENA_MAX", "1");
    } else {
      // The first access to a page costs more than the collections that a larger young generation
      // saves.
      long youngMib = Math.min(dataBytes / 16 / MIB, 128L * threadCount);
      long initialMib = Math.min(dataBytes / 3 / MIB, 768L * threadCount);
      command.addAll(List.of("-Xms" + initialMib + "m", "-Xmn" + youngMib + "m"));

      command.add("-XX:+UseTransparentHugePages");
      String poolTunables =
          settings.isWarmUpEnabled()
              ? ":" + ResidentMemory.formatTunables(settings.getNativePoolBytes())
              : "";
      // Each further arena would hold huge pages of its own, and the warm-up's pool must be shared.
      environment.putIfAbsent(
          "GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1" + poolTunables);
    }
  }

  /**
   * Leaves room for what a JVM adds under load: compiled code, the compilers' arenas, network
   * buffers, and the collector's tables, which take about 3% of the heap.
   */
  private static long computeMaxHeapBytes(long dataBytes) {
    return dataBytes < SMALL_WORKER_BYTES
        ? dataBytes
        : dataBytes - Math.min(dataBytes / 8, LOADED_JVM_BYTES + dataBytes / 32);
  }

  private static String toOptionFileArgument(String name) {
    return "@" + getOptionFile(name);
  }

  private static Path getOptionFile(String name) {
    return Path.of(System.getProperty("stagger.home"), "bin", "lib", name);
  }

  private static String chooseCpus(Node node, Settings settings) {
    List<Integer> cpus = settings.getWorkerCpus();
    int threadCount = settings.getWorkerThreadCount();
    return IntStream.range(node.index() * threadCount, (node.index() + 1) * threadCount)
        .mapToObj(slot -> cpus.get(slot % cpus.size()).toString())
        .collect(Collectors.joining(","));
  }
}
