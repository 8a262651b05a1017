package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.StageKind;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Routes workers' reports to the activity of their jobs, which it keeps for recent jobs. */
final class JobMonitor {
  private static final int RETAINED_ENDED_JOBS = 16;

  private record AttemptOwner(String jobId, StageKind kind) {}

  private final Term term;
  private final JobTable jobs;
  private final SequencedMap<String, JobActivity> activities = new LinkedHashMap<>();

  /** Outlives the attempts, because final statistics arrive after the final commit. */
  private final Map<Long, AttemptOwner> attemptOwners = new HashMap<>();

  private final Map<String, String> waitReasons = new HashMap<>();

  JobMonitor(Term term) {
    this.term = term;
    jobs = term.getState().getJobs();
  }

  /** Notes the attempts that have started, and forgets the previous pass's wait reasons. */
  void beginReconciliation() {
    waitReasons.clear();
    for (JobStage stage : jobs.listRunningStages()) {
      String jobId = stage.job().getId();
      if (attemptOwners.put(stage.getAttemptId(), new AttemptOwner(jobId, stage.getKind()))
          == null) {
        activities.computeIfAbsent(jobId, _ -> new JobActivity()).addAttempt(stage);
        evictEndedJobs();
      }
    }
  }

  void recordReports(Heartbeat heartbeat) {
    for (AttemptReport report : heartbeat.getAttemptsList()) {
      AttemptOwner owner = attemptOwners.get(report.getAttemptId());
      if (owner != null) {
        getActivity(owner.jobId())
            .recordReport(
                owner.kind(), heartbeat.getNodeId(), report, term.getLoop().currentTimeMillis());
      }
    }
  }

  JobActivity getActivity(String jobId) {
    return activities.getOrDefault(jobId, new JobActivity());
  }

  void setWaitReason(String jobId, String reason) {
    waitReasons.put(jobId, reason);
  }

  /** Returns true if there is no {@code waitReason}, and otherwise shows it with the job. */
  boolean proceedUnlessBlocked(JobRecord job, @Nullable String waitReason) {
    if (waitReason != null) {
      setWaitReason(job.getId(), waitReason);
    }
    return waitReason == null;
  }

  @Nullable String findWaitReason(String jobId) {
    return waitReasons.get(jobId);
  }

  /** Returns the command that ends {@code job} and stores its statistics. */
  EndJob.Builder createEndCommand(JobRecord job, JobState state) {
    EndJob.Builder command = EndJob.newBuilder().setJobId(job.getId()).setState(state);
    JobActivity activity = getActivity(job.getId());
    JobStage.listStages(job)
        .forEach(stage -> command.addStatistics(activity.sumStatistics(stage.getKind())));
    return command;
  }

  private void evictEndedJobs() {
    List<String> activeIds = jobs.listActiveJobs().stream().map(JobRecord::getId).toList();
    activities.sequencedKeySet().reversed().stream()
        .filter(jobId -> !activeIds.contains(jobId))
        .skip(RETAINED_ENDED_JOBS)
        .toList()
        .forEach(activities::remove);
    attemptOwners.values().removeIf(owner -> !activities.containsKey(owner.jobId()));
  }
}
