package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.nightly.Samples;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.model.Sync;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Verifies the runs of a plan, and computes their medians, ranges and ratios. */
final class PlanReport {
  /** The seconds of a job or a whole night. Timings that differ only in build form a pair. */
  private record Timing(String row, int repeat, int nightIndex, String build, double seconds) {}

  private final List<JobRun> runs = new ArrayList<>();
  private final Map<String, DiskMonitor.Usage> diskUsages = new TreeMap<>();
  private final Map<PlannedJob, ResultDigest> references = new HashMap<>();

  /** Keeps the peaks of each machine over all nights. */
  void addDiskUsage(DiskMonitor.Usage usage) {
    diskUsages.merge(usage.host(), usage, DiskMonitor.Usage::mergePeaks);
  }

  String formatDiskUsages() {
    return diskUsages.values().stream()
        .map(usage -> usage.host() + ": " + usage.formatText() + "\n")
        .collect(Collectors.joining());
  }

  void addRun(JobRun run) {
    runs.add(run);
  }

  boolean hasRuns() {
    return !runs.isEmpty();
  }

  void setReference(PlannedJob job, ResultDigest digest) {
    references.put(job, digest);
  }

  boolean hasReference(PlannedJob job) {
    return references.containsKey(job);
  }

  Optional<ResultDigest> findBarrierDigest(PlannedJob job) {
    return runs.stream()
        .filter(run -> run.job().equals(job))
        .filter(run ->
            run.status() != null
                && run.status().sync() == Sync.BARRIER
                && run.digest() != null
                && run.digest().hasAllRows(run.status()))
        .map(JobRun::digest)
        .findFirst();
  }

  /** Returns a line for each run that has failed, is wrong or could not be verified. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    for (JobRun run : runs) {
      findProblem(run).ifPresent(problem -> problems.add(run.getName() + ": " + problem));
    }
    return problems;
  }

  String formatText() {
    Map<String, Samples> rows = new TreeMap<>();
    List<Timing> timings = listTimings();
    for (Timing timing : timings) {
      rows.computeIfAbsent(timing.row() + ", " + timing.build(), _ -> new Samples())
          .addValue("seconds", timing.seconds());
    }
    for (JobRun run : runs) {
      String row = run.job().getLabel() + ", " + run.night() + ", " + run.build();
      run.listFigures().forEach(rows.computeIfAbsent(row, _ -> new Samples())::addValue);
    }
    List<String> columns =
        runs.stream().flatMap(run -> run.listFigures().keySet().stream()).distinct().toList();
    String table =
        TextFormat.formatTable(
            Stream.concat(Stream.of("median", "seconds (range)"), columns.stream()).toList(),
            List.copyOf(rows.entrySet()),
            row -> formatRow(row.getKey(), row.getValue(), columns));
    return Stream.of(
            table.strip(),
            computeRatios(timings).formatLines("", ""),
            diskUsages.values().stream()
                .reduce(DiskMonitor.Usage::mergePeaks)
                .map(usage -> "Disk peaks of a machine: " + usage.formatText())
                .orElse(""),
            formatVerification())
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  String formatVerification() {
    List<String> problems = listProblems();
    return problems.stream().map(problem -> problem + "\n").collect(Collectors.joining())
        + "Verified %d of %d results.".formatted(runs.size() - problems.size(), runs.size());
  }

  private Optional<String> findProblem(JobRun run) {
    ResultDigest expected = references.get(run.job());
    if (run.status() == null || run.digest() == null) {
      return Optional.ofNullable(run.problem());
    }
    double rowCount = run.status().findMetric("inputRowCount").orElse((double) run.rowCount());
    if (rowCount != (double) run.rowCount()) {
      return Optional.of("WRONG: it has read %.0f of %d rows".formatted(rowCount, run.rowCount()));
    }
    return expected == null
        ? Optional.of("UNVERIFIED, because no reference run has completed")
        : run.digest().findMismatch(expected).map(mismatch -> "WRONG: " + mismatch);
  }

  private static List<Object> formatRow(String label, Samples samples, List<String> columns) {
    List<Object> cells = new ArrayList<>(List.of(label, samples.formatSummary("seconds")));
    for (String column : columns) {
      boolean isPresent = samples.getValues().containsKey(column);
      cells.add(isPresent ? JobRun.formatFigure(samples.getMedian(column)) : "-");
    }
    return cells;
  }

  private List<Timing> listTimings() {
    List<Timing> timings = new ArrayList<>();
    Map<List<?>, List<JobRun>> nights = new LinkedHashMap<>();
    for (JobRun run : runs) {
      nights
          .computeIfAbsent(
              List.of(run.build(), run.repeat(), run.nightIndex()), _ -> new ArrayList<>())
          .add(run);
      if (run.status() != null) {
        timings.add(createTiming(run.job().getLabel(), run, run.seconds()));
      }
    }
    for (List<JobRun> night : nights.values()) {
      if (night.size() > 1 && night.stream().allMatch(run -> run.status() != null)) {
        double seconds = night.stream().mapToDouble(JobRun::seconds).sum();
        timings.add(createTiming("whole night", night.getFirst(), seconds));
      }
    }
    return timings;
  }

  private static Timing createTiming(String subject, JobRun run, double seconds) {
    return new Timing(
        subject + ", " + run.night(), run.repeat(), run.nightIndex(), run.build(), seconds);
  }

  private static Samples computeRatios(List<Timing> timings) {
    Samples ratios = new Samples();
    Map<List<?>, Timing> firstTimings = new HashMap<>();
    for (Timing timing : timings) {
      Timing first =
          firstTimings.putIfAbsent(
              List.of(timing.row(), timing.repeat(), timing.nightIndex()), timing);
      if (first != null) {
        ratios.addValue(
            "%s, %s over %s".formatted(timing.row(), timing.build(), first.build()),
            timing.seconds() / first.seconds());
      }
    }
    return ratios;
  }
}
