package io.stagger.benchmarks.nightly;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.page.PageWorkload;
import io.stagger.cli.launcher.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The workers of {@code page-32}: their cores, memory and pools. */
record PageLayout(Settings settings) {
  private static final int CORE_COUNT = 32;
  private static final int GIB_PER_CORE = 3;

  /** With fewer workers, every worker is a straggler and holds every block. */
  private static final int MIN_WORKER_COUNT = 4;

  /** Completes {@code overrides} for a fraction {@code scale} of the 32 cores. */
  static PageLayout createLayout(double scale, Map<String, String> overrides) throws IOException {
    int coreCount = (int) Math.max(MIN_WORKER_COUNT, Math.round(CORE_COUNT * scale));
    int threadCount =
        new Settings(Map.of("worker-threads", coreCount >= 2 * MIN_WORKER_COUNT ? "2" : "1"))
            .withOverrides(overrides)
            .getWorkerThreadCount();
    Map<String, String> defaults =
        Map.of(
            "workers", Integer.toString(coreCount / threadCount),
            "worker-threads", Integer.toString(threadCount),
            "worker-memory", GIB_PER_CORE * threadCount + "g",
            "worker-cpus", readAllowedCpus());
    Settings settings = new Settings(defaults).withOverrides(overrides);
    int neededCount = settings.getWorkerCount() * threadCount;
    if (!overrides.containsKey("worker-cpus") && settings.getWorkerCpus().size() < neededCount) {
      throw StaggerException.invalidInput(
          "the workers need %d cores, but this process may use %d; lower --scale, or pass --worker-cpus"
              .formatted(neededCount, settings.getWorkerCpus().size()));
    }
    return new PageLayout(settings);
  }

  /** Returns the settings of the worker at index {@code slot}, and of its replacements. */
  Map<String, String> getSlotSettings(int slot) {
    List<Integer> cpus = settings.getWorkerCpus();
    int threadCount = settings.getWorkerThreadCount();
    return Map.of(
        "failure-domain",
        PageWorkload.getPoolName(slot),
        "worker-cpus",
        IntStream.range(slot * threadCount, (slot + 1) * threadCount)
            .mapToObj(index -> cpus.get(index % cpus.size()).toString())
            .collect(Collectors.joining(",")));
  }

  private static String readAllowedCpus() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .map(line -> line.substring(line.indexOf(':') + 1).strip())
        .findAny()
        .orElseThrow();
  }
}
