package io.stagger.coordinator.core.scheduling;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.history.JobActivity;
import io.stagger.coordinator.history.StragglerDetector;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Routes workers' reports to the activity of their jobs, and stores each job's history. */
public final class JobMonitor {
  private static final int RETAINED_ENDED_JOBS = 16;

  /** A running job's history is stored this often, which bounds what an election loses. */
  private static final long STORE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final Term term;
  private final WorkerSessions sessions;
  private final JobTable jobs;
  private final SequencedMap<String, JobActivity> activities = new LinkedHashMap<>();

  /** Outlives the attempts, because final statistics arrive after the final commit. */
  private final Map<Long, String> jobIdsByAttempt = new HashMap<>();

  private final Map<String, String> waitReasons = new HashMap<>();

  private final Set<WorkerInfo> excludedWorkers = new HashSet<>();

  /** For each job whose final history is not stored yet, when to store it next. */
  private final Map<String, Long> storeNanosByJob = new LinkedHashMap<>();

  public JobMonitor(Term term, WorkerSessions sessions) {
    this.sessions = sessions;
    this.term = term;
    jobs = term.getState().getJobs();
  }

  /** Notes the attempts that have started, and forgets the previous pass's wait reasons. */
  public void beginReconciliation() {
    waitReasons.clear();
    excludedWorkers.clear();
    for (JobStage stage : jobs.listRunningStages()) {
      String jobId = stage.job().getId();
      if (jobIdsByAttempt.put(stage.getAttemptId(), jobId) == null) {
        activities.computeIfAbsent(jobId, this::getActivity).addAttempt(stage);
        if (!JobTable.isAuxiliary(stage.job())) {
          storeNanosByJob.putIfAbsent(jobId, term.getLoop().nanoTime() + STORE_INTERVAL_NANOS);
        }
        evictEndedJobs();
      } else if (stage.hasGrid() && stage.getAttempt().getChangesCount() > 0) {
        getActivity(jobId).addWorkers(stage.listLiveWorkers());
      }
    }
  }

  /** The final history follows the entry that ends its job, so that it never delays the client. */
  public void onTick() {
    storeNanosByJob.keySet().removeIf(jobId -> jobs.findJob(jobId) == null);
    long nowNanos = term.getLoop().nanoTime();
    for (Map.Entry<String, Long> entry : storeNanosByJob.entrySet()) {
      JobActivity activity = getActivity(entry.getKey());
      boolean isActive = JobTable.isActive(jobs.getJob(entry.getKey()));
      if (isActive) {
        activity
            .getDetector()
            .observeWorkers(
                term.getState().getWorkers().listWorkers(),
                this::isSilent,
                term.getLoop().currentTimeMillis());
      }
      if (!isActive || nowNanos >= entry.getValue()) {
        entry.setValue(nowNanos + STORE_INTERVAL_NANOS);
        // The entry fails only if the job was deleted, or if this leader's term has ended.
        term.proposeEntry(
            LogEntry.newBuilder()
                .setRecordHistory(activity.buildHistory().setJobId(entry.getKey())),
            _ -> {},
            _ -> {});
      }
    }
    storeNanosByJob.keySet().removeIf(jobId -> !JobTable.isActive(jobs.getJob(jobId)));
  }

  /** After an election, a healthy worker needs some heartbeats to find the new leader. */
  private boolean isSilent(WorkerInfo worker) {
    return sessions.isLate(
        worker, StragglerDetector.MIN_PAUSE.multipliedBy(sessions.hasAnswered(worker, 0) ? 1 : 4));
  }

  public void recordReports(long incarnation, Heartbeat heartbeat) {
    for (AttemptReport report : heartbeat.getAttemptsList()) {
      String jobId = jobIdsByAttempt.get(report.getAttemptId());
      if (jobId != null) {
        getActivity(jobId)
            .recordReport(
                heartbeat.getNodeId(),
                sessions.getClockOffset(incarnation).shiftSpans(report),
                term.getLoop().currentTimeMillis());
      }
    }
  }

  public JobActivity getActivity(String jobId) {
    JobActivity activity = activities.get(jobId);
    return activity == null
        ? new JobActivity(jobs.getJob(jobId), term.getLoop().currentTimeMillis())
        : activity;
  }

  public JobTimeline getTimeline(JobRecord job) {
    if (!JobTable.isActive(job)
        && !activities.containsKey(job.getId())
        && job.getTimeline().isEmpty()) {
      throw new StaggerException(
          ErrorCode.NOT_FOUND,
          "job '%s' has no timeline: none was stored, or those of later jobs have replaced it"
              .formatted(job.getId()));
    }
    return getActivity(job.getId()).buildTimeline();
  }

  /** Notes that {@code job} may use only {@code selected} of the {@code responsive} workers. */
  void recordSelection(JobRecord job, List<WorkerInfo> responsive, List<WorkerInfo> selected) {
    Set<WorkerInfo> excluded = new HashSet<>();
    if (selected.size() < responsive.size()) {
      excluded.addAll(responsive);
      selected.forEach(excluded::remove);
    }
    excludedWorkers.addAll(excluded);
    JobActivity activity = activities.get(job.getId());
    if (activity != null) {
      activity.getDetector().setExcludedWorkers(excluded);
    }
  }

  /** Returns whether an active job runs without {@code worker}, although that answers. */
  public boolean isExcluded(WorkerInfo worker) {
    return excludedWorkers.contains(worker);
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

  public @Nullable String findWaitReason(String jobId) {
    return waitReasons.get(jobId);
  }

  /** Returns the command that ends {@code job} and stores its statistics. */
  public EndJob.Builder createEndCommand(JobRecord job, JobState state) {
    EndJob.Builder command =
        EndJob.newBuilder()
            .setJobId(job.getId())
            .setState(state)
            .setSeparatesAuxiliaryRecords(true)
            .setOmitsUploadedFiles(true);
    JobActivity activity = getActivity(job.getId());
    JobStage.listStages(job)
        .forEach(stage -> command.addStatistics(activity.sumStatistics(stage.getKind())));
    activity.getDetector().closeWindow(term.getLoop().currentTimeMillis());
    return command.addAllStragglers(activity.getDetector().listStragglers());
  }

  private void evictEndedJobs() {
    List<String> activeIds = jobs.listActiveJobs().stream().map(JobRecord::getId).toList();
    activities.sequencedKeySet().reversed().stream()
        .filter(jobId -> !activeIds.contains(jobId) && !storeNanosByJob.containsKey(jobId))
        .skip(RETAINED_ENDED_JOBS)
        .toList()
        .forEach(activities::remove);
    jobIdsByAttempt.values().retainAll(activities.keySet());
  }
}
