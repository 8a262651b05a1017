package io.stagger.benchmarks.profile;

import io.stagger.benchmarks.profile.MachineRecorder.Condition;
import io.stagger.benchmarks.profile.Phase.Effort;
import io.stagger.benchmarks.profile.Recording.Sample;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Explains why workers ended a phase after 90% of the others, by comparing them with the median.
 */
record TailCauses(JobTrace trace, WorkerUsage usage, Phase phase) {
  private static final double MIN_RATIO = 1.15;

  /** A cause counts if it covers this share of the time before a worker's end. */
  private static final double MIN_SHARE = 0.15;

  /** That time is this multiple of the worker's delay, within the phase. */
  private static final double WINDOW_FACTOR = 4;

  private static final int DETAILED_WORKER_COUNT = 3;

  /** Ratios are to the median worker. */
  record Finding(
      String workerId,
      String cause,
      double lateSeconds,
      double slowedSeconds,
      double busyRatio,
      double taskRatio,
      double probeRatio,
      Map<CoreUse, Double> shares) {}

  /** Returns the workers after the 90%, or else the last one. The latest comes first. */
  List<Finding> listFindings() {
    double bodyEnd = phase.getEnd(0.9);
    double lastEnd = phase.getEnd(1);
    double medianBusy = computeMedian(entry -> entry.getValue().busySeconds());
    double medianCount = computeMedian(entry -> entry.getValue().taskCount());
    double medianProbe = computeMedian(entry -> getProbeMicros(entry.getKey()));
    return phase.efforts().entrySet().stream()
        .filter(entry -> entry.getValue().end() > bodyEnd || entry.getValue().end() == lastEnd)
        .map(entry ->
            explainWorker(
                entry.getKey(),
                entry.getValue(),
                computeRatio(entry.getValue().busySeconds(), medianBusy),
                computeRatio((double) entry.getValue().taskCount(), medianCount),
                computeRatio(getProbeMicros(entry.getKey()), medianProbe)))
        .sorted(Comparator.comparingDouble(Finding::lateSeconds).reversed())
        .limit(Math.ceilDiv(phase.efforts().size(), 10))
        .toList();
  }

  /** Gives the cause of the very last worker, and the count of each cause. */
  String formatSummary() {
    List<Finding> findings = listFindings();
    Map<String, Long> counts =
        findings.stream()
            .collect(Collectors.groupingBy(Finding::cause, TreeMap::new, Collectors.counting()));
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(count ->
            "%d %s%s"
                .formatted(
                    count.getValue(),
                    count.getKey(),
                    count.getKey().equals(findings.getFirst().cause()) ? " (last)" : ""))
        .collect(Collectors.joining(", "));
  }

  String formatText() {
    List<Finding> findings = listFindings();
    var text = new StringBuilder("Last in " + phase.name() + ": " + formatSummary());
    for (Finding finding : findings.subList(0, Math.min(findings.size(), DETAILED_WORKER_COUNT))) {
      text.append(
          "%n  %s, %.1f s after the median: %s. Slowed %.0f s, task time %.2fx, tasks %.2fx, probe %.2fx. %s"
              .formatted(
                  finding.workerId(),
                  finding.lateSeconds(),
                  finding.cause(),
                  finding.slowedSeconds(),
                  finding.busyRatio(),
                  finding.taskRatio(),
                  finding.probeRatio(),
                  CoreUse.formatShares(finding.shares())));
    }
    return text.toString();
  }

  private Finding explainWorker(
      String id, Effort effort, double busyRatio, double taskRatio, double probeRatio) {
    double lateSeconds = effort.end() - phase.getEnd(0.5);
    var window =
        new Window(
            Math.max(
                Math.min(phase.start(), phase.getEnd(0)),
                effort.end() - Math.max(1, WINDOW_FACTOR * lateSeconds)),
            effort.end());
    List<Sample> samples = usage.listSamples(id);
    double slowedShare =
        WorkerUsage.computeMean(samples, window, sample -> sample.getLevel(Condition.SLOWED));
    Map<CoreUse, Double> shares = usage.computeShares(samples, window, Map.of());
    String cause;
    if (hasFault(id, window)) {
      cause = "fault";
    } else if (slowedShare >= MIN_SHARE) {
      cause = "slowed";
    } else if (shares.getOrDefault(CoreUse.STEAL, 0.0) >= MIN_SHARE) {
      cause = "steal";
    } else if (sumEpisodeSeconds(id, "paused", window) >= MIN_SHARE * window.getSeconds()) {
      cause = "unresponsive";
    } else if (busyRatio < MIN_RATIO) {
      cause = "waiting";
    } else if (taskRatio < MIN_RATIO && probeRatio >= MIN_RATIO) {
      cause = "slower processor";
    } else {
      cause = taskRatio < MIN_RATIO ? "longer tasks" : "more tasks";
    }
    return new Finding(
        id,
        cause,
        lateSeconds,
        slowedShare * window.getSeconds(),
        busyRatio,
        taskRatio,
        probeRatio,
        shares);
  }

  /** A worker that has joined during the window replaces a lost one. */
  private boolean hasFault(String id, Window window) {
    List<Sample> samples = usage.listSamples(id);
    return sumEpisodeSeconds(id, "lost", window) > 0
        || (!samples.isEmpty() && samples.getFirst().window().start() > window.start())
        || WorkerUsage.computeMean(
                samples,
                window,
                sample -> sample.getLevel(Condition.NOTICED) + sample.getLevel(Condition.LOST))
            > 0;
  }

  private double sumEpisodeSeconds(String id, String name, Window window) {
    return Stream.ofNullable(trace.workers().get(id))
        .flatMap(worker -> worker.faults().stream())
        .filter(fault -> fault.name().equals(name))
        .mapToDouble(fault -> fault.window().getOverlap(window))
        .sum();
  }

  private double getProbeMicros(String id) {
    List<Sample> samples = usage.listSamples(id);
    return samples.isEmpty() ? 0 : samples.getLast().processor().probeMicros();
  }

  private double computeMedian(ToDoubleFunction<Map.Entry<String, Effort>> value) {
    return Phase.computeQuantile(
        phase.efforts().entrySet().stream().map(value::applyAsDouble).toList(), 0.5);
  }

  private static double computeRatio(double value, double median) {
    return median == 0 ? 1 : value / median;
  }
}
