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
  /** Phases are no shorter than the samples that describe them, unless their stage is. */
  private static final double MIN_PHASE_SECONDS = 1;

  private static final double MIN_NAMED_SHARE = 0.1;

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
   * Divides the job into consecutive phases. Each has the tasks of one stage that end together, and
   * starts when 90% of the workers have ended the previous one. A task of a few workers ends none.
   */
  static List<Phase> listPhases(JobTrace trace, double jobStart) {
    Map<TaskName, Phase> tasks = listTasks(trace);
    int widestCount =
        tasks.values().stream().mapToInt(task -> task.efforts().size()).max().orElse(0);
    tasks.values().removeIf(task -> 2 * task.efforts().size() < widestCount);
    List<Phase> phases = new ArrayList<>();
    List<Map.Entry<TaskName, Phase>> entries = List.copyOf(tasks.entrySet());
    int firstIndex = 0;
    for (int index = 1; index <= entries.size(); index++) {
      Map.Entry<TaskName, Phase> first = entries.get(firstIndex);
      if (index == entries.size()
          || !entries.get(index).getKey().stage().equals(first.getKey().stage())
          || entries.get(index).getValue().getEnd(0.9)
              > first.getValue().getEnd(0.9) + MIN_PHASE_SECONDS) {
        phases.add(
            mergeTasks(
                first.getKey().stage(),
                phases.isEmpty() ? jobStart : phases.getLast().getEnd(0.9),
                entries.subList(firstIndex, index).stream().map(Map.Entry::getValue).toList()));
        firstIndex = index;
      }
    }
    return phases;
  }

  private static Phase mergeTasks(String stage, double start, List<Phase> tasks) {
    double busySeconds = tasks.stream().mapToDouble(Phase::sumBusySeconds).sum();
    Map<String, Effort> efforts = new HashMap<>();
    tasks.forEach(task ->
        task.efforts().forEach((id, effort) -> efforts.merge(id, effort, Effort::addEffort)));
    String names =
        tasks.stream()
            .filter(task ->
                task.sumBusySeconds()
                    >= Math.min(MIN_NAMED_SHARE, 0.5 / tasks.size()) * busySeconds)
            .sorted(Comparator.comparingDouble(Phase::sumBusySeconds).reversed())
            .limit(3)
            .map(Phase::name)
            .collect(Collectors.joining(", "));
    return new Phase(stage + ": " + names, start, efforts);
  }

  /** Returns the rounds of a job with exact rounds. A worker ends one with its main task. */
  static List<Phase> listRounds(JobTrace trace) {
    Phase mainTask =
        listTasks(trace).entrySet().stream()
            .filter(task -> task.getKey().stage().equals("iterate"))
            .map(Map.Entry::getValue)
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
    for (Map.Entry<Long, Double> report : trace.roundEnds().tailMap(1L, true).entrySet()) {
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
        rounds.add(new Phase("round " + report.getKey(), start, efforts));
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
