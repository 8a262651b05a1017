package io.stagger.benchmarks.machines;

import io.stagger.client.model.JobStatus;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One timed command.
 *
 * @param night the night's label, after "first" or "warm"
 * @param status null if the command has failed
 * @param rowCount the edges or points of the input
 * @param digest null if the result was checked part by part
 * @param problem why the command has failed, or the check of its parts
 */
record JobRun(
    String build,
    int repeat,
    int nightIndex,
    String night,
    PlannedJob job,
    double seconds,
    @Nullable JobStatus status,
    long rowCount,
    @Nullable ResultDigest digest,
    @Nullable String problem,
    List<NodeUsage> nodes) {

  String getName() {
    return formatName(build, repeat, nightIndex, job);
  }

  /** Returns the job's idempotency key, which also names its files. */
  static String formatName(String build, int repeat, int nightIndex, PlannedJob job) {
    return "%s-r%d-n%d-%s".formatted(build, repeat, nightIndex + 1, job.getLabel());
  }

  /** Returns the figures of a complete job by their column names, and none for a failed one. */
  Map<String, Double> listFigures() {
    Map<String, Double> figures = new LinkedHashMap<>();
    if (status != null) {
      List<NodeUsage> workers = listWorkers();
      JobStatus.NetworkBytes bytes = status.networkBytes();
      figures.put("client", seconds - status.seconds().total());
      figures.put("import", status.seconds().importSeconds());
      figures.put("iterate", status.seconds().iterateSeconds());
      figures.put("export", status.seconds().exportSeconds());
      figures.put("wait", status.waitFraction());
      figures.put("rounds", (double) status.rounds());
      status.findMetric("crossGroupExchanges").ifPresent(count -> figures.put("exchanges", count));
      figures.put("bytes/row", (double) (bytes.importBytes() + bytes.iterateBytes()) / rowCount);
      figures.put("workers", (double) workers.size());
      figures.put("cpu", averageCpuSeconds().values().stream().mapToDouble(value -> value).sum());
      figures.put("MiB", workers.stream().mapToDouble(NodeUsage::peakMib).max().orElse(0));
    }
    return figures;
  }

  String formatDetails() {
    return "%s%n    seconds of the stages: %s%n    mean CPU seconds of a worker: %s%n    of the busiest coordinator: %s"
        .formatted(
            listFigures().entrySet().stream()
                .map(figure -> figure.getKey() + " " + formatFigure(figure.getValue()))
                .collect(Collectors.joining(", ")),
            status == null
                ? ""
                : status.stages().stream()
                    .map(stage -> "%s %.2f".formatted(stage.name(), stage.seconds()))
                    .collect(Collectors.joining(", ")),
            formatThreads(averageCpuSeconds()),
            nodes.stream()
                .filter(node -> !node.isWorker())
                .max(Comparator.comparingDouble(NodeUsage::sumCpuSeconds))
                .map(node -> formatThreads(node.cpuSeconds()))
                .orElse(""));
  }

  private static String formatThreads(Map<String, Double> cpuSeconds) {
    return cpuSeconds.entrySet().stream()
        .filter(thread -> thread.getValue() >= 0.05)
        .map(thread -> "%s %.2f".formatted(thread.getKey(), thread.getValue()))
        .collect(Collectors.joining(", "));
  }

  private List<NodeUsage> listWorkers() {
    return nodes.stream().filter(NodeUsage::isWorker).toList();
  }

  static String formatFigure(double value) {
    return (value >= 100 || value == Math.rint(value) ? "%.0f" : "%.2f").formatted(value);
  }

  private Map<String, Double> averageCpuSeconds() {
    Map<String, Double> means = new TreeMap<>();
    List<NodeUsage> workers = listWorkers();
    for (NodeUsage worker : workers) {
      worker
          .cpuSeconds()
          .forEach((name, value) -> means.merge(name, value / workers.size(), Double::sum));
    }
    return means;
  }
}
