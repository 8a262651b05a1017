package io.stagger.benchmarks.profile;

import io.stagger.benchmarks.profile.Recording.Processor;
import io.stagger.benchmarks.profile.Recording.Sample;
import io.stagger.cli.console.TextFormat;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Summarizes the processors, memory, coordinators and warnings of one job's machines. */
record MachineSummary(List<Recording> recordings, WorkerUsage usage, Window job) {
  private static final List<String> VECTOR_FLAGS =
      List.of("avx2", "avx512f", "avx512_vnni", "avx_vnni", "amx_int8");
  private static final int MAX_WARNING_COUNT = 12;
  private static final Pattern PROBLEM =
      Pattern.compile("] (WARN|ERROR) |OutOfMemoryError|fatal error");

  String formatText(Collection<Phase> tasks) {
    return Stream.of(
            tasks.stream()
                .max(Comparator.comparingDouble(Phase::sumBusySeconds))
                .map(this::formatProcessors)
                .orElse(""),
            formatMemory(),
            formatCoordinators(),
            formatWarnings())
        .map(String::strip)
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  private String formatProcessors(Phase task) {
    Map<String, List<String>> workersByModel =
        task.efforts().keySet().stream()
            .filter(id -> !usage.listSamples(id).isEmpty())
            .collect(
                Collectors.groupingBy(
                    id -> describeProcessor(getProcessor(id)), TreeMap::new, Collectors.toList()));
    return TextFormat.formatTable(
        List.of(
            "processor",
            "workers",
            "probe ms (10%, 50%, 90%)",
            "ms of a task '%s'".formatted(task.name()),
            "its thread s"),
        List.copyOf(workersByModel.entrySet()),
        model -> {
          List<Phase.Effort> efforts = model.getValue().stream().map(task.efforts()::get).toList();
          return List.of(
              model.getKey(),
              efforts.size(),
              formatQuantiles(model.getValue(), id -> getProcessor(id).probeMicros() / 1e3),
              formatQuantiles(efforts, effort -> 1e3 * effort.busySeconds() / effort.taskCount()),
              formatQuantiles(efforts, Phase.Effort::busySeconds));
        });
  }

  private Processor getProcessor(String workerId) {
    return usage.listSamples(workerId).getLast().processor();
  }

  private static String describeProcessor(Processor processor) {
    return processor.model()
        + " "
        + VECTOR_FLAGS.stream().filter(processor.flags()::contains).toList();
  }

  private static <T> String formatQuantiles(List<T> items, ToDoubleFunction<T> value) {
    List<Double> values = items.stream().map(value::applyAsDouble).toList();
    return Stream.of(0.1, 0.5, 0.9)
        .map(fraction -> "%.2f".formatted(Phase.computeQuantile(values, fraction)))
        .collect(Collectors.joining(", "));
  }

  private String formatMemory() {
    List<Sample> samples = usage.listSamples();
    return "Largest worker: %.0f MiB resident, %.0f anonymous. Least available memory: %.0f MiB. The benchmark used %.3f cores of a machine."
        .formatted(
            findMaximum(samples, sample -> sample.getLevel("residentMib")),
            findMaximum(samples, sample -> sample.getLevel("anonymousMib")),
            Math.abs(findMaximum(samples, sample -> -sample.getLevel("availableMib"))),
            WorkerUsage.computeMean(samples, job, sample -> sample.getCores("benchmark")));
  }

  private String formatCoordinators() {
    var text = new StringBuilder();
    for (Recording recording : recordings) {
      List<Sample> samples = recording.listSamples(job);
      if (!samples.isEmpty() && samples.getLast().nodeId().contains("coordinator")) {
        ToDoubleFunction<Sample> loopCores = sample -> sample.getCores("thread.coordinator-loo");
        text.append(
            "%s: %.2f cores; its event loop %.2f, and at most %.2f; at most %.0f MiB%n"
                .formatted(
                    samples.getLast().nodeId(),
                    WorkerUsage.computeMean(
                        samples,
                        job,
                        sample -> sample.getCores("node.user") + sample.getCores("node.system")),
                    WorkerUsage.computeMean(samples, job, loopCores),
                    findMaximum(samples, loopCores),
                    findMaximum(samples, sample -> sample.getLevel("residentMib"))));
      }
    }
    return text.toString();
  }

  /** Counts the warnings and errors that differ only in their numbers, and quotes one of each. */
  private String formatWarnings() {
    return recordings.stream()
        .flatMap(recording ->
            recording.logLines().stream()
                .filter(
                    line -> job.contains(line.time() - 1) && PROBLEM.matcher(line.text()).find())
                .map(line ->
                    Map.entry(
                        line.text().replaceAll("\\w*\\d\\w*", "#"),
                        recording.name() + " " + line.text())))
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())))
        .values()
        .stream()
        .sorted(Comparator.comparingInt(lines -> -lines.size()))
        .limit(MAX_WARNING_COUNT)
        .map(lines -> "%d log lines like: %s".formatted(lines.size(), lines.getFirst()))
        .collect(Collectors.joining("\n"));
  }

  private static double findMaximum(List<Sample> samples, ToDoubleFunction<Sample> value) {
    return samples.stream().mapToDouble(value).max().orElse(0);
  }
}
