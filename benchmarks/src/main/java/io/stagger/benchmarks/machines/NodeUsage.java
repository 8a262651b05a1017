package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.nightly.ProcessMemory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * The resources that a node's process has used.
 *
 * @param cpuSeconds by thread name without its number; threads that have ended are not counted
 */
record NodeUsage(Map<String, Double> cpuSeconds, double peakMib, boolean isWorker) {
  static final NodeUsage NONE = new NodeUsage(Map.of(), 0, false);

  static NodeUsage readUsage(ProcessHandle process, boolean isWorker) {
    Map<String, Double> cpuSeconds = new TreeMap<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      threads.forEach(thread -> addThread(thread, cpuSeconds));
    } catch (IOException e) {
      return NONE;
    }
    return new NodeUsage(cpuSeconds, ProcessMemory.readMemory(process).peakMib(), isWorker);
  }

  double sumCpuSeconds() {
    return cpuSeconds.values().stream().mapToDouble(seconds -> seconds).sum();
  }

  NodeUsage subtractUsage(NodeUsage earlier) {
    Map<String, Double> difference = new TreeMap<>(cpuSeconds);
    difference.replaceAll(
        (name, seconds) -> Math.max(0, seconds - earlier.cpuSeconds.getOrDefault(name, 0.0)));
    return new NodeUsage(difference, peakMib, isWorker);
  }

  private static void addThread(Path thread, Map<String, Double> cpuSeconds) {
    try {
      String name = Files.readString(thread.resolve("comm")).replaceAll("[-#\\d\\s]+$", "");
      String nanos = Files.readString(thread.resolve("schedstat")).split(" ", 2)[0];
      cpuSeconds.merge(name, Long.parseLong(nanos) / 1e9, Double::sum);
    } catch (IOException e) {
      // The thread has ended since the listing.
    }
  }
}
