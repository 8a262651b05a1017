package io.stagger.coordinator.history;

import io.stagger.coordinator.proto.TaskTotal;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.TraceSpan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One worker's tasks by stage and name. These stay exact when {@link SpanHistory} merges spans. */
final class TaskTotals {
  private record Key(StageKind kind, String name) {}

  private final Map<Key, TaskTotal.Builder> totals = new LinkedHashMap<>();

  void addSpan(StageKind kind, TraceSpan span) {
    if (span.getDurationMicros() == 0) {
      return;
    }
    TaskTotal.Builder total =
        totals.computeIfAbsent(
            new Key(kind, span.getName()),
            key ->
                TaskTotal.newBuilder()
                    .setKind(kind)
                    .setName(key.name())
                    .setStartMicros(span.getStartMicros()));
    total
        .setStartMicros(Math.min(total.getStartMicros(), span.getStartMicros()))
        .setEndMicros(
            Math.max(total.getEndMicros(), span.getStartMicros() + span.getDurationMicros()))
        .setBusyMicros(total.getBusyMicros() + span.getDurationMicros())
        .setTaskCount(total.getTaskCount() + 1 + span.getMergedTaskCount());
  }

  List<TaskTotal> listTotals() {
    return totals.values().stream().map(TaskTotal.Builder::build).toList();
  }
}
