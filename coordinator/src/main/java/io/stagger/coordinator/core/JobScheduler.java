package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves each job through its stages, and decides when it is complete or has failed. */
final class JobScheduler {
  /** A job that is not accepted yet is refused after this long without enough failure domains. */
  private static final long REFUSAL_DELAY_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long RESTART_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /** A paused member's statistics must not delay completion for long. */
  private static final long STATISTICS_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  /** After this long, a result block whose holder does not confirm it gets another copy. */
  private static final long CONFIRMATION_TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();

  /** The wait for the holders of a committed result to answer (P1). */
  private record Confirmation(long probe, long startNanos, Queue<BlockId> unconfirmedBlocks) {}

  private static final class JobTimers {
    private long lastEnoughDomainsNanos;
    private long earliestStartNanos;
    private final Map<Long, Long> startNanosByAttempt = new HashMap<>();
    private @Nullable Confirmation confirmation;

    JobTimers(long nowNanos) {
      lastEnoughDomainsNanos = nowNanos;
      earliestStartNanos = nowNanos;
    }
  }

  private final Term term;
  private final JobTable jobs;
  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final Admission admission;
  private final RepairScheduler repair;
  private final LateWorkerPolicy lateWorkers;
  private final DeferredFailures deferredFailures;
  private final int maxRunningJobs;
  private final Map<String, JobTimers> timersByJob = new HashMap<>();

  JobScheduler(
      Term term,
      WorkerSessions sessions,
      JobMonitor monitor,
      Admission admission,
      RepairScheduler repair,
      int maxRunningJobs) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    this.admission = admission;
    this.repair = repair;
    this.maxRunningJobs = maxRunningJobs;
    lateWorkers = new LateWorkerPolicy(sessions, admission);
    deferredFailures = new DeferredFailures(term.getState().getWorkers(), sessions);
    jobs = term.getState().getJobs();
    blocks = term.getState().getBlocks();
  }

  void advanceJobs() {
    List<JobRecord> activeJobs = jobs.listActiveJobs();
    List<String> activeIds = activeJobs.stream().map(JobRecord::getId).toList();
    timersByJob.keySet().retainAll(activeIds);
    deferredFailures.retainJobs(activeIds);
    if (activeJobs.isEmpty()) {
      return;
    }
    List<WorkerInfo> responsive = sessions.listResponsive();
    int earlierJobCount = 0;
    for (JobRecord job : activeJobs) {
      advanceJob(job, responsive, JobTable.isAuxiliary(job) ? 0 : earlierJobCount++);
    }
  }

  private void advanceJob(JobRecord job, List<WorkerInfo> responsive, int earlierJobCount) {
    JobTimers timers = getTimers(job);
    long nowNanos = term.getLoop().nanoTime();
    int domainCount = WorkerTable.countFailureDomains(responsive);
    if (domainCount >= BlockClient.DURABLE_COPY_COUNT) {
      timers.lastEnoughDomainsNanos = nowNanos;
    }
    long deadlineMillis = job.getSpec().getDeadlineMillis();
    if (deadlineMillis > 0
        && term.getLoop().currentTimeMillis() - job.getSubmitMillis() > deadlineMillis) {
      failJob(
          job,
          FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED,
          "the job did not finish within its deadline of " + deadlineMillis / 1000.0 + " s");
    } else if (JobStage.getLastStage(job).isFinished()) {
      confirmResult(job, timers);
    } else if (domainCount < BlockClient.DURABLE_COPY_COUNT) {
      monitor.setWaitReason(job.getId(), FailureDomainProbe.describeDomainShortage(domainCount));
      if (!job.getAccepted() && nowNanos - timers.lastEnoughDomainsNanos > REFUSAL_DELAY_NANOS) {
        failJob(
            job,
            FailureKind.FAILURE_KIND_REFUSED,
            FailureDomainProbe.describeDomainShortage(domainCount));
      }
    } else if (earlierJobCount >= maxRunningJobs) {
      monitor.setWaitReason(job.getId(), "queued behind " + earlierJobCount + " jobs");
    } else if (!sessions.isSettling() && nowNanos - timers.earliestStartNanos >= 0) {
      for (JobStage stage : JobStage.listStages(job)) {
        if (stage.isStartable()) {
          startAttempt(stage, responsive);
        } else if (stage.getAttempt().getChangesCount() > 0
            && 2 * responsive.size() >= 3 * stage.getLiveMembers().cardinality()) {
          abortAttempt(stage, "many lost workers have returned");
        } else if (stage.isRunning()) {
          long startNanos =
              timers.startNanosByAttempt.computeIfAbsent(stage.getAttemptId(), _ -> nowNanos);
          String reason =
              lateWorkers.findRestartReason(
                  stage, Duration.ofNanos(nowNanos - startNanos), responsive);
          if (reason != null) {
            abortAttempt(stage, reason);
          }
        }
      }
    }
  }

  private void startAttempt(JobStage stage, List<WorkerInfo> responsive) {
    JobRecord job = stage.job();
    Failure expired = deferredFailures.findExpiredFailure(job.getId());
    if (expired != null) {
      failJob(job, expired);
      return;
    }
    if (!proceedUnlessBlocked(job, deferredFailures.updateWaitReason(job.getId()))
        || !stage.listRequiredInputs().stream().allMatch(input -> isReadable(job, input))
        || (stage.getSource().hasEstimate()
            && !proceedUnlessBlocked(
                job, admission.reserveMemory(job, stage.getSource().getEstimate(), responsive)))
        || !proceedUnlessBlocked(job, admission.findModelWaitReason(job, responsive))) {
      return;
    }
    StartAttempt.Builder start =
        StartAttempt.newBuilder().setJobId(job.getId()).setKind(stage.getKind());
    Set<WorkerInfo> late = lateWorkers.selectExcluded(stage, responsive);
    term.getState().getWorkers().listSchedulable().stream()
        .filter(worker -> !sessions.isResponsive(worker) || late.contains(worker))
        .forEach(worker -> start.addExcludedIncarnations(worker.getIncarnation()));
    term.proposeDecision(
        "starting " + stage.getKind() + " of " + job.getId(),
        LogEntry.newBuilder().setStartAttempt(start));
  }

  /** Fails the job if a block is gone for good, and makes it wait if the holders may return. */
  private boolean isReadable(JobRecord job, Manifest manifest) {
    BlockId unavailable = null;
    for (BlockId block : BlockTable.listBlockIds(manifest)) {
      if (blocks.listLiveHolders(block).stream().noneMatch(sessions::isResponsive)) {
        unavailable = block;
        if (blocks.listHolders(block).isEmpty()) {
          failJob(job, FailureKind.FAILURE_KIND_DATA_LOST, blocks.describeUnavailable(block));
          return false;
        }
      }
    }
    return proceedUnlessBlocked(
        job, unavailable == null ? null : blocks.describeUnavailable(unavailable));
  }

  /** Returns true if there is no {@code waitReason}, and otherwise shows it with the job. */
  boolean proceedUnlessBlocked(JobRecord job, @Nullable String waitReason) {
    if (waitReason != null) {
      monitor.setWaitReason(job.getId(), waitReason);
    }
    return waitReason == null;
  }

  private void confirmResult(JobRecord job, JobTimers timers) {
    Manifest result = JobStage.getLastStage(job).getRecord().getResult();
    if (timers.confirmation == null) {
      timers.confirmation =
          new Confirmation(
              sessions.startProbe(),
              term.getLoop().nanoTime(),
              new ArrayDeque<>(BlockTable.listBlockIds(result)));
    }
    Confirmation confirmation = timers.confirmation;
    Queue<BlockId> unconfirmed = confirmation.unconfirmedBlocks();
    while (!unconfirmed.isEmpty() && isConfirmed(unconfirmed.element(), confirmation)) {
      unconfirmed.remove();
    }
    long elapsedNanos = term.getLoop().nanoTime() - confirmation.startNanos();
    if (unconfirmed.isEmpty()) {
      if (JobTable.isAuxiliary(job)
          || monitor.getActivity(job.getId()).hasFinalStatistics()
          || elapsedNanos > STATISTICS_TIMEOUT_NANOS) {
        // The entry has no effect if a holder is lost first; confirmation then starts again.
        timers.confirmation = null;
        term.proposeDecision(
            "completing " + job.getId(),
            LogEntry.newBuilder()
                .setEndJob(monitor.createEndCommand(job, JobState.JOB_STATE_COMPLETE)));
      }
    } else if (elapsedNanos > CONFIRMATION_TIMEOUT_NANOS && isReadable(job, result)) {
      monitor.setWaitReason(job.getId(), "waiting for two live copies of the result");
      unconfirmed.removeIf(block -> isConfirmed(block, confirmation));
      repair.requestExtraCopies(unconfirmed);
    }
  }

  private boolean isConfirmed(BlockId block, Confirmation confirmation) {
    List<WorkerInfo> answering =
        blocks.listLiveHolders(block).stream()
            .filter(holder -> sessions.hasAnswered(holder, confirmation.probe()))
            .filter(holder ->
                !sessions
                    .getLastHeartbeat(holder.getIncarnation())
                    .getLostBlocksList()
                    .contains(block))
            .toList();
    return WorkerTable.countFailureDomains(answering) >= BlockClient.DURABLE_COPY_COUNT;
  }

  /** Acts on the model sizes, failures and restart requests that a live member reports. */
  void handleReports(long incarnation, List<AttemptReport> reports) {
    for (AttemptReport report : reports) {
      JobStage stage =
          report.getClosed() || report.getModelBytes() > 0
              ? jobs.findAttempt(report.getAttemptId())
              : null;
      if (stage == null || !stage.hasLiveMember(incarnation)) {
        continue;
      }
      if (!report.getClosed()) {
        admitModel(stage, report.getModelBytes());
      } else if (report.hasFailure()) {
        failAttempt(stage, report.getFailure(), report.getNeedsAbsentHosts());
      } else {
        getTimers(stage.job()).earliestStartNanos = term.getLoop().nanoTime() + RESTART_DELAY_NANOS;
        abortAttempt(stage, report.getRestartReason());
      }
    }
  }

  private void admitModel(JobStage stage, long modelBytes) {
    if (!admission.recordModelMemory(stage.job(), modelBytes)) {
      return;
    }
    // Workers that are down count too, because an accepted job waits for their return.
    String shortage =
        admission.findModelShortage(
            stage.job(),
            term.getState().getWorkers().listWorkers().stream()
                .map(WorkerRecord::getInfo)
                .toList());
    String waitReason = admission.findModelWaitReason(stage.job(), stage.listLiveWorkers());
    if (shortage != null && !stage.getRecord().hasCheckpoint()) {
      failJob(stage.job(), FailureKind.FAILURE_KIND_REFUSED, shortage);
    } else if (waitReason != null) {
      abortAttempt(stage, waitReason);
    }
  }

  private void abortAttempt(JobStage stage, String reason) {
    term.proposeDecision(
        "restarting %s of %s: %s".formatted(stage.getKind(), stage.job().getId(), reason),
        LogEntry.newBuilder().setAbortAttempt(stage.getAttemptId()));
  }

  /** Fails the job, unless the workers that the attempt lacks may return and avoid the failure. */
  void failAttempt(JobStage stage, Failure failure, boolean needsAllHosts) {
    if (deferredFailures.tryDeferFailure(stage, failure, needsAllHosts)) {
      abortAttempt(stage, failure.getMessage());
    } else {
      failJob(stage.job(), failure);
    }
  }

  private void failJob(JobRecord job, FailureKind kind, String message) {
    failJob(job, Failure.newBuilder().setKind(kind).setMessage(message).build());
  }

  private void failJob(JobRecord job, Failure failure) {
    EndJob.Builder end =
        monitor.createEndCommand(job, JobState.JOB_STATE_FAILED).setFailure(failure);
    if (job.getAccepted() && failure.getKind() == FailureKind.FAILURE_KIND_REFUSED) {
      // A refusal would say that the job was never accepted.
      end.getFailureBuilder().setKind(FailureKind.FAILURE_KIND_JOB_ERROR);
    }
    term.proposeDecision(
        "failing " + job.getId() + " with " + failure.getKind(),
        LogEntry.newBuilder().setEndJob(end));
  }

  private JobTimers getTimers(JobRecord job) {
    return timersByJob.computeIfAbsent(job.getId(), _ -> new JobTimers(term.getLoop().nanoTime()));
  }
}
