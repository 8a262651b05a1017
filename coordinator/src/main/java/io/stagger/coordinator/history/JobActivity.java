package io.stagger.coordinator.history;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.EpisodeKind;
import io.stagger.coordinator.proto.JobHistory;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.ProgressSample;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** What the workers have reported about one job: statistics, progress and trace spans. */
public final class JobActivity {
  private static final int MAX_SAMPLES = 1_000;

  /** An inherited attempt started under an earlier leader, which got its first reports. */
  private record Attempt(
      StageKind kind, int memberCount, boolean isInherited, Map<String, AttemptReport> reports) {}

  private final NavigableMap<Long, Attempt> attempts = new TreeMap<>();
  private final Map<String, WorkerActivity> workers = new LinkedHashMap<>();
  private final List<ProgressSample> samples = new ArrayList<>();
  private final StragglerDetector detector;
  private final long submitMillis;
  private JobSummary liveSummary = JobSummary.getDefaultInstance();
  private long liveAttemptId;

  /** Starts the activity of {@code job} from the history that an earlier leader stored, if any. */
  public JobActivity(JobRecord job, long nowMillis) {
    submitMillis = job.getSubmitMillis();
    detector = new StragglerDetector(nowMillis);
    if (!job.getTimeline().isEmpty()) {
      JobTimeline stored = TimelineCodec.decodeTimeline(job.getTimeline());
      samples.addAll(stored.getSamplesList());
      for (WorkerTimeline worker : stored.getWorkersList()) {
        getWorker(worker.getNodeId()).restoreTimeline(worker);
        WorkerHealth health = detector.getWorker(worker.getNodeId());
        health.restoreTimeline(worker);
        if (JobTable.isActive(job)
            && stored.getObservedMillis() > 0
            && stored.getObservedMillis() < nowMillis) {
          health.addEpisode(
              EpisodeKind.EPISODE_KIND_UNREPORTED, stored.getObservedMillis(), nowMillis);
        }
      }
      JobStage.listStages(job).stream()
          .filter(JobStage::isRunning)
          .forEach(stage -> addAttempt(stage, true));
    }
  }

  public void addAttempt(JobStage stage) {
    addAttempt(stage, false);
  }

  private void addAttempt(JobStage stage, boolean isInherited) {
    attempts.putIfAbsent(
        stage.getAttemptId(),
        new Attempt(
            stage.getKind(),
            stage.getAssignment().getMembersCount(),
            isInherited,
            new HashMap<>()));
    addWorkers(stage.getAssignment().getMembersList());
  }

  /** Adds those of an attempt's {@code members} that the job has not had yet. */
  public void addWorkers(List<WorkerInfo> members) {
    for (WorkerInfo worker : members) {
      getWorker(worker.getNodeId());
      detector.getWorker(worker.getNodeId()).setThreadCount(worker.getThreadCount());
    }
  }

  public void recordReport(String nodeId, AttemptReport report, long nowMillis) {
    Attempt attempt = Objects.requireNonNull(attempts.get(report.getAttemptId()));
    AttemptReport previous = attempt.reports().put(nodeId, report.toBuilder().clearSpans().build());
    if (previous == null) {
      previous = attempt.isInherited() ? report : AttemptReport.getDefaultInstance();
    } else if (previous.getBindingEpoch() != report.getBindingEpoch()) {
      previous = AttemptReport.getDefaultInstance();
    }
    getWorker(nodeId).recordReport(attempt.kind(), report, workers.size());
    detector.getWorker(nodeId).recordReport(previous, report, nowMillis);
    if (attempt.kind() == StageKind.STAGE_KIND_ITERATE) {
      recordSummary(report.getAttemptId(), report.getProgress().getSummary(), nowMillis);
    }
  }

  public StragglerDetector getDetector() {
    return detector;
  }

  /** A later attempt replaces the summary even if it has started from an earlier checkpoint. */
  private void recordSummary(long attemptId, JobSummary summary, long nowMillis) {
    JobSummary previous =
        attemptId == liveAttemptId ? liveSummary : JobSummary.getDefaultInstance();
    boolean newer =
        summary.getGlobalRounds() == previous.getGlobalRounds()
            ? summary.getRounds() > previous.getRounds()
            : summary.getGlobalRounds() > previous.getGlobalRounds();
    if (newer && attemptId >= liveAttemptId) {
      liveAttemptId = attemptId;
      liveSummary = summary;
      if (samples.size() < MAX_SAMPLES) {
        samples.add(
            ProgressSample.newBuilder().setTimeMillis(nowMillis).setSummary(summary).build());
      }
    }
  }

  public JobSummary getLiveSummary() {
    return liveSummary;
  }

  public boolean hasFinalStatistics() {
    if (attempts.isEmpty()) {
      return true;
    }
    Attempt last = attempts.lastEntry().getValue();
    return last.reports().values().stream().filter(AttemptReport::getClosed).count()
        == last.memberCount();
  }

  /**
   * Returns the mean progress that the members of the stage's last attempt report. An iteration
   * continues from a checkpoint, so it keeps the progress of its earlier attempts.
   */
  public double getFraction(StageKind kind) {
    return attempts.descendingMap().values().stream()
        .filter(attempt -> attempt.kind() == kind)
        .limit(kind == StageKind.STAGE_KIND_ITERATE ? attempts.size() : 1)
        .mapToDouble(JobActivity::computeMeanFraction)
        .max()
        .orElse(0);
  }

  private static double computeMeanFraction(Attempt attempt) {
    return attempt.reports().values().stream()
        .filter(AttemptReport::hasProgress)
        .mapToDouble(report -> report.getProgress().getFraction())
        .average()
        .orElse(0);
  }

  public String getWorkerWaitReason() {
    return attempts.values().stream()
        .flatMap(attempt -> attempt.reports().entrySet().stream())
        .filter(entry -> !detector.getWorker(entry.getKey()).isLost())
        .map(Map.Entry::getValue)
        .filter(report -> !report.getClosed() && !report.getWaitReason().isEmpty())
        .map(AttemptReport::getWaitReason)
        .findFirst()
        .orElseGet(detector::describeStall);
  }

  public StageStatistics sumStatistics(StageKind kind) {
    return workers.values().stream()
        .flatMap(worker -> worker.streamStatistics(kind))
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

  public JobTimeline buildTimeline() {
    return buildTimeline(WorkerActivity::buildTimeline);
  }

  private JobTimeline buildTimeline(Function<WorkerActivity, WorkerTimeline.Builder> buildWorker) {
    JobTimeline.Builder timeline =
        JobTimeline.newBuilder()
            .setSubmitMillis(submitMillis)
            .setObservedMillis(detector.getLastTickMillis())
            .addAllSamples(samples);
    workers.forEach((nodeId, worker) -> {
      WorkerHealth health = detector.getWorker(nodeId);
      timeline.addWorkers(
          buildWorker
              .apply(worker)
              .setNodeId(nodeId)
              .addAllEpisodes(health.listEpisodes())
              .setTotals(health.getTotals()));
    });
    return timeline.build();
  }

  /** Returns the stragglers and a timeline whose size is bounded for any job. */
  public JobHistory.Builder buildHistory() {
    return JobHistory.newBuilder()
        .addAllStragglers(detector.listStragglers())
        .setTimeline(
            TimelineCodec.encodeTimeline(buildTimeline(WorkerActivity::buildStoredTimeline)));
  }

  private WorkerActivity getWorker(String nodeId) {
    return workers.computeIfAbsent(nodeId, _ -> new WorkerActivity());
  }
}
