package io.stagger.coordinator.history;

import io.stagger.coordinator.proto.AttemptStatistics;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.TraceSpan;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One worker's trace and statistics in one job. */
final class WorkerActivity {
  private static final int MAX_JOB_SPANS = 400_000;
  private static final int MAX_STORED_JOB_SPANS = 24_000;
  private static final int MAX_STORED_WORKER_SPANS = 500;

  private final SpanHistory spans = new SpanHistory();

  /** Kept up to date beside {@link #spans}, so that storing it hardly occupies the leader. */
  private final SpanHistory storedSpans = new SpanHistory();

  private final TaskTotals taskTotals = new TaskTotals();
  private final Map<Long, StageStatistics> statisticsByAttempt = new TreeMap<>();
  private final Map<Long, AttemptStatistics> otherStatisticsByAttempt = new TreeMap<>();

  void restoreTimeline(WorkerTimeline stored) {
    spans.restoreSpans(stored);
    storedSpans.restoreSpans(stored);
    stored
        .getSpansList()
        .forEach(span -> taskTotals.addSpan(StageKind.STAGE_KIND_UNSPECIFIED, span));
    statisticsByAttempt.putAll(stored.getAttemptStatisticsMap());
    otherStatisticsByAttempt.putAll(stored.getOtherAttemptStatisticsMap());
  }

  void recordReport(StageKind kind, AttemptReport report, int workerCount) {
    for (TraceSpan reported : report.getSpansList()) {
      taskTotals.addSpan(kind, reported);
      TraceSpan span =
          reported.toBuilder().setName(reported.getName().intern()).clearMergedTaskCount().build();
      spans.addSpan(span, MAX_JOB_SPANS / workerCount);
      storedSpans.addSpan(
          span, Math.min(MAX_STORED_WORKER_SPANS, MAX_STORED_JOB_SPANS / workerCount));
    }
    if (kind == StageKind.STAGE_KIND_ITERATE) {
      statisticsByAttempt.put(report.getAttemptId(), report.getStatistics());
    } else {
      otherStatisticsByAttempt.put(
          report.getAttemptId(),
          AttemptStatistics.newBuilder()
              .setKind(kind)
              .setStatistics(report.getStatistics())
              .build());
    }
  }

  /** Returns the last statistics of each attempt, including those that an earlier leader stored. */
  Stream<StageStatistics> streamStatistics(StageKind kind) {
    return kind == StageKind.STAGE_KIND_ITERATE
        ? statisticsByAttempt.values().stream()
        : otherStatisticsByAttempt.values().stream()
            .filter(attempt -> attempt.getKind() == kind)
            .map(AttemptStatistics::getStatistics);
  }

  WorkerTimeline.Builder buildTimeline() {
    return spans
        .buildTimeline()
        .addAllTaskTotals(taskTotals.listTotals())
        .putAllAttemptStatistics(statisticsByAttempt);
  }

  WorkerTimeline.Builder buildStoredTimeline() {
    return storedSpans
        .buildTimeline()
        .putAllAttemptStatistics(statisticsByAttempt)
        .putAllOtherAttemptStatistics(otherStatisticsByAttempt);
  }
}
