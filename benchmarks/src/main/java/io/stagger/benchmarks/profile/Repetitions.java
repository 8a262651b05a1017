package io.stagger.benchmarks.profile;

import io.stagger.benchmarks.profile.Phase.Effort;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the tasks that a few workers run again, long after all have ended them. */
final class Repetitions {
  private record WorkerSpan(String workerId, Window window) {}

  private Repetitions() {}

  /**
   * Ends {@code task} at the first gap of {@code minGapSeconds} in which no worker runs it, if most
   * workers have ended it before.
   */
  static Phase omitRepetitions(JobTrace trace, Phase task, double minGapSeconds) {
    List<WorkerSpan> spans =
        trace.workers().values().stream()
            .flatMap(worker ->
                worker.spans().stream()
                    .filter(span -> span.name().equals(task.name()))
                    .map(span -> new WorkerSpan(worker.id(), span.window())))
            .filter(span -> span.window().end() > task.start())
            .sorted(Comparator.comparingDouble(span -> span.window().start()))
            .toList();
    double medianEnd = task.getEnd(0.5);
    double lastEnd = medianEnd;
    Map<String, Double> ends = new HashMap<>();
    for (WorkerSpan span : spans) {
      if (span.window().start() > lastEnd + minGapSeconds) {
        Map<String, Effort> efforts = new HashMap<>();
        for (Map.Entry<String, Effort> entry : task.efforts().entrySet()) {
          Effort effort = entry.getValue();
          Double end =
              effort.end() < span.window().start()
                  ? Double.valueOf(effort.end())
                  : ends.get(entry.getKey());
          if (end != null) {
            efforts.put(entry.getKey(), new Effort(end, effort.busySeconds(), effort.taskCount()));
          }
        }
        return new Phase(task.name(), task.start(), efforts);
      }
      lastEnd = Math.max(lastEnd, span.window().end());
      ends.merge(span.workerId(), span.window().end(), Math::max);
    }
    return task;
  }
}
