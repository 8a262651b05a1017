package io.stagger.coordinator.history;

import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.TraceSpan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One worker's trace in bounded memory. When it is full, the spans of a thread that start in the
 * same interval become one span with their total duration. So it covers the whole job, and keeps
 * the busy time.
 */
final class SpanHistory {
  private static final long MAX_INTERVAL_MICROS = 1L << 40;

  private record Interval(int threadIndex, long index) {}

  private final List<TraceSpan> instantEvents = new ArrayList<>();
  private List<TraceSpan> taskSpans = new ArrayList<>();
  private long intervalMicros = 500;
  private int coarsenedSpanCount;

  /** {@code limit} applies to task spans and to instant events separately. */
  void addSpan(TraceSpan span, int limit) {
    if (span.getDurationMicros() > 0) {
      taskSpans.add(span);
    } else if (instantEvents.size() < limit) {
      instantEvents.add(span);
    }
    if (taskSpans.size() > Math.max(limit, coarsenedSpanCount * 4 / 3)) {
      mergeSpans();
      while (taskSpans.size() > limit * 3 / 4 && intervalMicros < MAX_INTERVAL_MICROS) {
        intervalMicros *= 2;
        mergeSpans();
      }
      coarsenedSpanCount = taskSpans.size();
    }
  }

  void restoreSpans(WorkerTimeline stored) {
    stored
        .getSpansList()
        .forEach(span -> (span.getDurationMicros() > 0 ? taskSpans : instantEvents).add(span));
    if (stored.getMergeIntervalMicros() > 0) {
      intervalMicros = stored.getMergeIntervalMicros();
      coarsenedSpanCount = taskSpans.size();
    }
  }

  WorkerTimeline.Builder buildTimeline() {
    return WorkerTimeline.newBuilder()
        .addAllSpans(listSpans())
        .setMergeIntervalMicros(coarsenedSpanCount == 0 ? 0 : intervalMicros);
  }

  List<TraceSpan> listSpans() {
    return Stream.concat(taskSpans.stream(), instantEvents.stream()).toList();
  }

  private void mergeSpans() {
    Map<Interval, TraceSpan> merged = new LinkedHashMap<>();
    for (TraceSpan span : taskSpans) {
      merged.merge(
          new Interval(span.getThreadIndex(), span.getStartMicros() / intervalMicros),
          span,
          SpanHistory::combineSpans);
    }
    taskSpans = new ArrayList<>(merged.values());
  }

  private static TraceSpan combineSpans(TraceSpan first, TraceSpan second) {
    TraceSpan longer = first.getDurationMicros() >= second.getDurationMicros() ? first : second;
    return longer.toBuilder()
        .setStartMicros(Math.min(first.getStartMicros(), second.getStartMicros()))
        .setDurationMicros(first.getDurationMicros() + second.getDurationMicros())
        .build();
  }
}
