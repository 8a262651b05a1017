package io.stagger.benchmarks.profile;

import io.stagger.benchmarks.profile.JobTrace.Span;
import io.stagger.benchmarks.profile.JobTrace.TaskName;
import io.stagger.benchmarks.profile.Phase.Effort;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives a job's phases from the names of its tasks, so that it needs no list of them. */
final class Phases {
  static final String SEEDING_NAME = "seeding";

  /** Phases are no shorter than the samples that describe them, unless their stage is. */
  private static final double MIN_PHASE_SECONDS = 1;

  private static final double MIN_PHASE_SHARE = 0.01;

  /** A major task has this share of its stage's thread time. */
  private static final double MIN_TASK_SHARE = 0.02;

  private static final String ITERATE_STAGE = "iterate";

  /** The leader hears of a round's end with a heartbeat. */
  private static final int MAX_REPORT_DELAY_MILLIS = 600;

  private static final int STEP_MILLIS = 20;

  private Phases() {}

  /** Returns one phase for each task name, from its first start, ordered by their 90% ends. */
  static Map<TaskName, Phase> listTasks(JobTrace trace) {
    Map<TaskName, Map<String, Effort>> efforts = new HashMap<>();
    Map<TaskName, Double> starts = new HashMap<>();
    for (JobTrace.Worker worker : trace.workers().values()) {
      worker
          .totals()
          .forEach((task, total) -> {
            starts.merge(task, total.window().start(), Math::min);
            efforts
                .computeIfAbsent(task, _ -> new HashMap<>())
                .put(
                    worker.id(),
                    new Effort(total.window().end(), total.busySeconds(), total.taskCount()));
          });
    }
    Map<TaskName, Phase> tasks = new LinkedHashMap<>();
    efforts.entrySet().stream()
        .map(entry ->
            Map.entry(
                entry.getKey(),
                new Phase(
                    entry.getKey().name(),
                    starts.getOrDefault(entry.getKey(), 0.0),
                    entry.getValue())))
        .sorted(Comparator.comparingDouble(entry -> entry.getValue().getEnd(0.9)))
        .forEach(entry -> tasks.put(entry.getKey(), entry.getValue()));
    return tasks;
  }

  /**
   * Divides the job into consecutive phases. A stage's first phase ends when its first major task
   * begins. Each other has the major tasks that end together.
   */
  static List<Phase> listPhases(JobTrace trace, Window job) {
    Map<TaskName, Phase> tasks = listTasks(trace);
    double minSeconds = Math.max(MIN_PHASE_SECONDS, MIN_PHASE_SHARE * job.getSeconds());
    List<Phase> phases = new ArrayList<>();
    for (String stage : tasks.keySet().stream().map(TaskName::stage).distinct().toList()) {
      List<Phase> stageTasks = selectStage(tasks, stage);
      double busySeconds = stageTasks.stream().mapToDouble(Phase::sumBusySeconds).sum();
      List<Phase> remaining =
          stageTasks.stream()
              .filter(task -> task.sumBusySeconds() >= MIN_TASK_SHARE * busySeconds)
              .map(task -> Repetitions.omitRepetitions(trace, task, minSeconds))
              .sorted(Comparator.comparingDouble(task -> task.getEnd(0.9)))
              .toList();
      // While iterating, flushes precede the first sweep.
      Comparator<Phase> order =
          stage.equals(ITERATE_STAGE)
              ? Comparator.comparingDouble(task -> -task.sumBusySeconds())
              : Comparator.comparingDouble(Phase::start);
      remaining.stream()
          .min(order)
          .ifPresent(first ->
              appendPhase(phases, job, createStartPhase(trace, new TaskName(stage, first.name()))));
      while (!remaining.isEmpty()) {
        double limit = remaining.getFirst().getEnd(0.9) + minSeconds;
        List<Phase> merged =
            remaining.stream().takeWhile(task -> task.getEnd(0.9) <= limit).toList();
        appendPhase(phases, job, mergeTasks(stage, merged));
        remaining = remaining.subList(merged.size(), remaining.size());
      }
    }
    return phases;
  }

  /** Moves the start of {@code phase} into the tail of the previous one. */
  private static void appendPhase(List<Phase> phases, Window job, Phase phase) {
    double start =
        phases.isEmpty()
            ? job.start()
            : Math.clamp(phase.start(), phases.getLast().getEnd(0.9), phases.getLast().getEnd(1));
    phases.add(new Phase(phase.name(), start, phase.efforts()));
  }

  private static List<Phase> selectStage(Map<TaskName, Phase> tasks, String stage) {
    return tasks.entrySet().stream()
        .filter(task -> task.getKey().stage().equals(stage))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Omits the workers that joined after the median one had begun {@code task}. */
  private static Phase createStartPhase(JobTrace trace, TaskName task) {
    Map<String, Effort> efforts = new HashMap<>();
    trace.findStarts(task).forEach((id, time) -> efforts.put(id, new Effort(time, 0, 0)));
    double medianEnd = Phase.computeQuantile(trace.findStarts(task).values(), 0.5);
    trace
        .workers()
        .forEach((id, worker) -> {
          if (worker.totals().values().stream()
              .allMatch(total -> total.window().start() > medianEnd)) {
            efforts.remove(id);
          }
        });
    return new Phase(task.stage() + ": before " + task.name(), medianEnd, efforts);
  }

  private static Phase mergeTasks(String stage, List<Phase> tasks) {
    Map<String, Effort> efforts = new HashMap<>();
    tasks.forEach(task ->
        task.efforts().forEach((id, effort) -> efforts.merge(id, effort, Effort::addEffort)));
    String names =
        tasks.stream()
            .sorted(Comparator.comparingDouble(Phase::sumBusySeconds).reversed())
            .limit(3)
            .map(Phase::name)
            .collect(Collectors.joining(", "));
    return new Phase(
        stage + ": " + names,
        tasks.stream().mapToDouble(Phase::start).min().orElseThrow(),
        efforts);
  }

  /**
   * Returns the rounds of a job with exact rounds, of which round 0 is the seeding. A worker ends
   * one with its main task.
   */
  static List<Phase> listRounds(JobTrace trace) {
    Phase mainTask =
        selectStage(listTasks(trace), ITERATE_STAGE).stream()
            .max(Comparator.comparingDouble(Phase::sumBusySeconds))
            .orElse(null);
    if (mainTask == null) {
      return List.of();
    }
    Map<String, List<Window>> windows = new HashMap<>();
    trace
        .workers()
        .forEach((id, worker) ->
            windows.put(
                id,
                worker.spans().stream()
                    .filter(span -> span.name().equals(mainTask.name()))
                    .map(Span::window)
                    .toList()));
    List<Phase> rounds = new ArrayList<>();
    double start = mainTask.start();
    for (Map.Entry<Long, Double> report : trace.roundEnds().entrySet()) {
      double end = findQuietestTime(windows, start, report.getValue());
      Map<String, Effort> efforts = new HashMap<>();
      var round = new Window(start, end);
      windows.forEach((id, spans) ->
          spans.stream()
              .filter(span -> span.getOverlap(round) > 0)
              .forEach(span ->
                  efforts.merge(
                      id,
                      new Effort(Math.min(span.end(), end), span.getOverlap(round), 0),
                      Effort::addEffort)));
      if (!efforts.isEmpty()) {
        rounds.add(
            new Phase(
                report.getKey() == 0 ? SEEDING_NAME : "round " + report.getKey(), start, efforts));
        start = end;
      }
    }
    return List.copyOf(rounds);
  }

  /** Returns the time before {@code reportTime} at which the fewest of {@code windows} are open. */
  private static double findQuietestTime(
      Map<String, List<Window>> windows, double start, double reportTime) {
    var range = new Window(reportTime - MAX_REPORT_DELAY_MILLIS / 1e3, reportTime);
    List<Window> nearby =
        windows.values().stream()
            .flatMap(List::stream)
            .filter(span -> span.getOverlap(range) > 0)
            .toList();
    return IntStream.rangeClosed(0, MAX_REPORT_DELAY_MILLIS / STEP_MILLIS)
        .mapToObj(step -> reportTime - step * STEP_MILLIS / 1e3)
        .filter(time -> time > start)
        .min(
            Comparator.comparingLong(
                time -> nearby.stream().filter(span -> span.contains(time)).count()))
        .orElse(start);
  }
}
