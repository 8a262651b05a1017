package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.nightly.ProcessMemory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * The resources that a worker's process has used.
 *
 * @param cpuSeconds by thread name without its number; threads that have ended are not counted
 */
record WorkerUsage(Map<String, Double> cpuSeconds, double peakMib) {
  static final WorkerUsage NONE = new WorkerUsage(Map.of(), 0);

  static WorkerUsage readUsage(ProcessHandle process) {
    Map<String, Double> cpuSeconds = new TreeMap<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      threads.forEach(thread -> addThread(thread, cpuSeconds));
    } catch (IOException e) {
      return NONE;
    }
    return new WorkerUsage(cpuSeconds, ProcessMemory.readMemory(process).peakMib());
  }

  WorkerUsage subtractUsage(WorkerUsage earlier) {
    Map<String, Double> difference = new TreeMap<>(cpuSeconds);
    difference.replaceAll(
        (name, seconds) -> Math.max(0, seconds - earlier.cpuSeconds.getOrDefault(name, 0.0)));
    return new WorkerUsage(difference, peakMib);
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
