package io.stagger.benchmarks.nightly;

import io.stagger.cli.console.TextFormat;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The figures of all timed runs, and the ratios between configurations. */
final class NightlyReport {
  private static final List<String> COLUMNS =
      List.of("total", "import", "iterate", "export", "waitFraction");

  private final Map<String, Samples> jobRows = new TreeMap<>();
  private final Samples stages = new Samples();
  private final List<String> failures = new ArrayList<>();
  private final Samples totals = new Samples();
  private final Set<Configuration> configurations = new LinkedHashSet<>();
  private final Set<String> algorithms = new LinkedHashSet<>();

  /** Records a job without a result. {@code problem} starts with REFUSED or FAILED. */
  void addFailure(String label, String problem) {
    failures.add(label + ": " + problem);
    System.err.println(failures.getLast());
  }

  boolean hasFailures() {
    return !failures.isEmpty();
  }

  /** Records verified {@code jobs}. Only all jobs of a night give its total. */
  void addRun(Configuration configuration, Map<String, TimedJob> jobs, boolean isWholeNight) {
    algorithms.addAll(jobs.keySet());
    if (isWholeNight) {
      configurations.add(configuration);
      totals.addValue(
          configuration.getLabel(), jobs.values().stream().mapToDouble(TimedJob::seconds).sum());
    }
    jobs.forEach((algorithm, job) -> {
      JobStatus status = job.status();
      Samples row =
          jobRows.computeIfAbsent(algorithm + " " + configuration.getLabel(), _ -> new Samples());
      row.addValue("total", job.seconds());
      row.addValue("import", status.seconds().importSeconds());
      row.addValue("iterate", status.seconds().iterateSeconds());
      row.addValue("export", status.seconds().exportSeconds());
      row.addValue("waitFraction", status.waitFraction());
      row.addValue("memoryMib", job.memoryMib());
      for (JobStatus.Stage stage : status.stages()) {
        if (!COLUMNS.contains(stage.name())) {
          stages.addValue(
              "%s %s, stage %s".formatted(algorithm, configuration.getLabel(), stage.name()),
              stage.seconds());
        }
      }
    });
  }

  Map<String, Object> toJson() {
    return Map.of(
        "jobs",
        jobRows,
        "nightly",
        totals,
        "ratios",
        computeRatios(),
        "stages",
        stages,
        "failures",
        failures);
  }

  String formatText() {
    String table =
        TextFormat.formatTable(
            Stream.concat(Stream.of("median (range)"), COLUMNS.stream()).toList(),
            List.copyOf(jobRows.entrySet()),
            row ->
                Stream.<Object>concat(
                        Stream.of(row.getKey()),
                        COLUMNS.stream().map(row.getValue()::formatSummary))
                    .toList());
    return Stream.of(
            stages.formatLines("", " s"),
            jobRows.isEmpty() ? "" : table.strip(),
            totals.formatLines("nightly ", " s"),
            computeRatios().formatLines("", ""),
            String.join("\n", failures))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  private Samples computeRatios() {
    Samples ratios = new Samples();
    Optional<String> fastestHealthyLabel =
        configurations.stream()
            .filter(configuration -> configuration.schedule() == StragglerSchedule.NONE)
            .map(Configuration::getLabel)
            .min(Comparator.comparingDouble(totals::getMedian));
    for (Configuration configuration : configurations) {
      if (configuration.sync() == Sync.BARRIER) {
        continue;
      }
      String label = configuration.getLabel();
      String barrierLabel =
          new Configuration(Sync.BARRIER, configuration.schedule(), List.of()).getLabel();
      String baseLabel =
          switch (configuration.schedule()) {
            case NONE -> barrierLabel;
            case CRASH, PREEMPTION ->
                new Configuration(Sync.PARTIAL, StragglerSchedule.ROTATING, configuration.tuning())
                    .getLabel();
            default -> fastestHealthyLabel.orElse(barrierLabel);
          };
      ratios.addRatios(
          "nightly, %s over %s".formatted(label, baseLabel),
          totals.listValues(label),
          totals.listValues(baseLabel));
      for (String algorithm : algorithms) {
        ratios.addRatios(
            "%s iterate, %s over %s".formatted(algorithm, barrierLabel, label),
            listIterateSeconds(algorithm + " " + barrierLabel),
            listIterateSeconds(algorithm + " " + label));
      }
    }
    return ratios;
  }

  private List<Double> listIterateSeconds(String rowLabel) {
    return jobRows.getOrDefault(rowLabel, new Samples()).listValues("iterate");
  }
}
