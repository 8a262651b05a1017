package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.ProgressSample;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the workers have reported about one job: statistics, progress and trace spans. */
final class JobActivity {
  /** Shared equally by the workers. */
  private static final int MAX_SPANS = 400_000;

  private static final int MAX_SAMPLES = 10_000;

  private record Attempt(StageKind kind, int memberCount, Map<String, AttemptReport> reports) {}

  private final NavigableMap<Long, Attempt> attempts = new TreeMap<>();
  private final Map<String, WorkerTimeline.Builder> timelines = new LinkedHashMap<>();
  private final Map<String, SpanHistory> spanHistories = new HashMap<>();
  private final List<ProgressSample> samples = new ArrayList<>();
  private JobSummary liveSummary = JobSummary.getDefaultInstance();

  void addAttempt(JobStage stage) {
    attempts.put(
        stage.getAttemptId(),
        new Attempt(stage.getKind(), stage.getAssignment().getMembersCount(), new HashMap<>()));
    stage.getAssignment().getMembersList().forEach(member -> getTimeline(member.getNodeId()));
  }

  void recordReport(StageKind kind, String nodeId, AttemptReport report, long nowMillis) {
    Objects.requireNonNull(attempts.get(report.getAttemptId()))
        .reports()
        .put(nodeId, report.toBuilder().clearSpans().build());
    WorkerTimeline.Builder timeline = getTimeline(nodeId);
    SpanHistory history = spanHistories.computeIfAbsent(nodeId, _ -> new SpanHistory());
    report.getSpansList().forEach(span -> history.addSpan(span, MAX_SPANS / timelines.size()));
    if (kind == StageKind.STAGE_KIND_ITERATE) {
      timeline.setStatistics(report.getStatistics());
      recordSummary(report.getProgress().getSummary(), nowMillis);
    }
  }

  private void recordSummary(JobSummary summary, long nowMillis) {
    boolean newer =
        summary.getGlobalRounds() == liveSummary.getGlobalRounds()
            ? summary.getRounds() > liveSummary.getRounds()
            : summary.getGlobalRounds() > liveSummary.getGlobalRounds();
    if (newer) {
      liveSummary = summary;
      if (samples.size() < MAX_SAMPLES) {
        samples.add(
            ProgressSample.newBuilder().setTimeMillis(nowMillis).setSummary(summary).build());
      }
    }
  }

  JobSummary getLiveSummary() {
    return liveSummary;
  }

  boolean hasFinalStatistics() {
    if (attempts.isEmpty()) {
      return true;
    }
    Attempt last = attempts.lastEntry().getValue();
    return last.reports().values().stream().filter(AttemptReport::getClosed).count()
        == last.memberCount();
  }

  /** Returns the mean progress that the members of the stage's last attempt report. */
  double getFraction(StageKind kind) {
    return attempts.descendingMap().values().stream()
        .filter(attempt -> attempt.kind() == kind)
        .limit(1)
        .flatMap(attempt -> attempt.reports().values().stream())
        .filter(AttemptReport::hasProgress)
        .mapToDouble(report -> report.getProgress().getFraction())
        .average()
        .orElse(0);
  }

  String getWorkerWaitReason() {
    return attempts.values().stream()
        .flatMap(attempt -> attempt.reports().values().stream())
        .filter(report -> !report.getClosed() && !report.getWaitReason().isEmpty())
        .map(AttemptReport::getWaitReason)
        .findFirst()
        .orElse("");
  }

  StageStatistics sumStatistics(StageKind kind) {
    Stream<AttemptReport> reports =
        attempts.values().stream()
            .filter(attempt -> attempt.kind() == kind)
            .flatMap(attempt -> attempt.reports().values().stream());
    return reports
        .map(AttemptReport::getStatistics)
        .reduce(StageStatistics.getDefaultInstance(), JobActivity::addStatistics);
  }

  private static StageStatistics addStatistics(StageStatistics left, StageStatistics right) {
    return StageStatistics.newBuilder()
        .setComputeNanos(left.getComputeNanos() + right.getComputeNanos())
        .setWaitNanos(left.getWaitNanos() + right.getWaitNanos())
        .setDiscardedNanos(left.getDiscardedNanos() + right.getDiscardedNanos())
        .setMessageBytes(left.getMessageBytes() + right.getMessageBytes())
        .setMessageCount(left.getMessageCount() + right.getMessageCount())
        .setBlockBytes(left.getBlockBytes() + right.getBlockBytes())
        .setReassignedPartitions(left.getReassignedPartitions() + right.getReassignedPartitions())
        .build();
  }

  JobTimeline buildTimeline() {
    JobTimeline.Builder timeline = JobTimeline.newBuilder().addAllSamples(samples);
    timelines.forEach((nodeId, worker) ->
        timeline.addWorkers(
            worker
                .clone()
                .addAllSpans(spanHistories.getOrDefault(nodeId, new SpanHistory()).listSpans())));
    return timeline.build();
  }

  private WorkerTimeline.Builder getTimeline(String nodeId) {
    return timelines.computeIfAbsent(nodeId, _ -> WorkerTimeline.newBuilder().setNodeId(nodeId));
  }
}
