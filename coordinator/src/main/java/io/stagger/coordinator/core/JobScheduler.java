package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.AdmitModel;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides when the stages of each job start, wait or restart. */
final class JobScheduler {
  /** A job that is not accepted yet is refused after this long without enough failure domains. */
  private static final long REFUSAL_DELAY_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long RESTART_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private static final int MAX_UNCOMMITTED_RESTART_COUNT = 2;

  private static final class JobTimers {
    private long lastEnoughDomainsNanos;
    private long earliestStartNanos;
    private final Map<Long, Long> startNanosByAttempt = new HashMap<>();

    JobTimers(long nowNanos) {
      lastEnoughDomainsNanos = nowNanos;
      earliestStartNanos = nowNanos;
    }
  }

  private final Term term;
  private final JobTable jobs;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final Admission admission;
  private final OutOfMemoryPolicy outOfMemory;
  private final DiskShortagePolicy diskShortages;
  private final JobAborter aborter;
  private final ResultConfirmer confirmer;
  private final LateWorkerPolicy lateWorkers;
  private final BrokenLinkPolicy brokenLinks;
  private final FailingHostPolicy failingHosts;
  private final DeferredFailures deferredFailures;
  private final DeadlineTracker deadlines;
  private final int maxRunningJobs;
  private final Map<String, JobTimers> timersByJob = new HashMap<>();

  JobScheduler(
      Term term,
      WorkerSessions sessions,
      JobMonitor monitor,
      Admission admission,
      DeferredFailures deferredFailures,
      JobAborter aborter,
      ResultConfirmer confirmer,
      int maxRunningJobs) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    this.admission = admission;
    this.deferredFailures = deferredFailures;
    this.aborter = aborter;
    this.confirmer = confirmer;
    this.maxRunningJobs = maxRunningJobs;
    outOfMemory = admission.getOutOfMemoryPolicy();
    diskShortages = new DiskShortagePolicy(term, sessions, monitor, aborter, admission);
    lateWorkers = new LateWorkerPolicy(sessions, admission);
    brokenLinks = new BrokenLinkPolicy(term, sessions, admission);
    failingHosts = new FailingHostPolicy(term.getState());
    deadlines = new DeadlineTracker(term, sessions);
    jobs = term.getState().getJobs();
  }

  long computeRequiredFreeBytes() {
    return diskShortages.computeRequiredFreeBytes();
  }

  void advanceJobs() {
    List<JobRecord> activeJobs = jobs.listActiveJobs();
    List<String> activeIds = activeJobs.stream().map(JobRecord::getId).toList();
    timersByJob.keySet().retainAll(activeIds);
    deadlines.retainJobs(activeIds);
    aborter.retainJobs(activeIds);
    deferredFailures.retainJobs(activeIds);
    confirmer.retainJobs(activeIds);
    admission.retainJobs(activeIds);
    brokenLinks.retainJobs(activeIds);
    failingHosts.retainJobs(activeIds);
    diskShortages.resolveShortages(activeJobs);
    if (activeJobs.isEmpty()) {
      return;
    }
    List<WorkerInfo> responsive = sessions.listResponsive();
    int earlierJobCount = 0;
    for (JobRecord job : activeJobs) {
      outOfMemory.recordRunningAttempts(job);
      boolean isQueued = !JobTable.isAuxiliary(job) && !admission.isSuspended(job);
      if (job.getResultMayExceedDisk()
          && !admission.mayResultExceedDisk(job.getSpec(), job.getSource())) {
        term.proposeDecision(
            "admitting the result of " + job.getId(),
            LogEntry.newBuilder().setAdmitResult(job.getId()));
      }
      if (deferredFailures.needsAllWorkers(job.getId())) {
        brokenLinks.requireAllWorkers(job, responsive);
      }
      advanceJob(
          job, brokenLinks.selectConnected(job, responsive), isQueued ? earlierJobCount++ : 0);
    }
  }

  private void advanceJob(JobRecord job, List<WorkerInfo> responsive, int earlierJobCount) {
    JobTimers timers = getTimers(job);
    long nowNanos = term.getLoop().nanoTime();
    int domainCount = WorkerTable.countFailureDomains(responsive);
    // A listing that needs absent workers is refused like the job that would follow it (P5).
    int minDomainCount =
        deferredFailures.hasFailure(job.getId())
            ? BlockClient.DURABLE_COPY_COUNT
            : FailureDomainProbe.getMinDomainCount(job.getSpec());
    if (domainCount >= minDomainCount) {
      timers.lastEnoughDomainsNanos = nowNanos;
    }
    long deadlineMillis = job.getSpec().getDeadlineMillis();
    if (deadlines.hasExpired(job) && !term.getState().getOutputs().isRecordedExport(job)) {
      aborter.failJob(
          job,
          FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED,
          "the job did not finish within its deadline of " + deadlineMillis / 1000.0 + " s");
    } else if (JobStage.getLastStage(job).isFinished()) {
      confirmer.confirmResult(job);
    } else if (domainCount < minDomainCount) {
      monitor.setWaitReason(job.getId(), FailureDomainProbe.describeDomainShortage(domainCount));
      if (!job.getAccepted() && nowNanos - timers.lastEnoughDomainsNanos > REFUSAL_DELAY_NANOS) {
        aborter.failJob(
            job,
            FailureKind.FAILURE_KIND_REFUSED,
            FailureDomainProbe.describeDomainShortage(domainCount));
      }
    } else if (earlierJobCount >= maxRunningJobs) {
      String reason = "queued behind " + earlierJobCount + " jobs";
      monitor.setWaitReason(job.getId(), reason);
      // The job may have started while an earlier one was suspended, which now needs its memory.
      JobStage.listStages(job).stream()
          .filter(JobStage::isRunning)
          .forEach(stage -> aborter.abortAttempt(stage, reason));
    } else if (!sessions.isSettling() && nowNanos - timers.earliestStartNanos >= 0) {
      for (JobStage stage : JobStage.listStages(job)) {
        if (stage.isStartable()) {
          startAttempt(stage, responsive);
        } else if (gainsFromReturnedWorkers(stage, responsive)) {
          aborter.abortAttempt(stage, "many lost workers have returned");
        } else if (stage.isRunning()) {
          long startNanos =
              timers.startNanosByAttempt.computeIfAbsent(stage.getAttemptId(), _ -> nowNanos);
          String reason =
              lateWorkers.findRestartReason(
                  stage, Duration.ofNanos(nowNanos - startNanos), responsive);
          if (reason == null) {
            reason = admission.findYieldReason(job);
          }
          if (reason == null) {
            reason = checkLinks(stage, responsive);
          }
          if (reason == null) {
            reason = outOfMemory.findRestartReason(stage, responsive);
          }
          if (reason != null) {
            aborter.abortAttempt(stage, reason);
          }
        }
      }
    }
  }

  /**
   * A restart discards the work since the last checkpoint. So that returning workers cannot prevent
   * all progress, the later attempts of a stage restart only after a checkpoint of their own.
   */
  private static boolean gainsFromReturnedWorkers(JobStage stage, List<WorkerInfo> responsive) {
    boolean hasOwnCheckpoint =
        stage.getKind() == StageKind.STAGE_KIND_ITERATE && stage.getAttempt().getNextSequence() > 0;
    return stage.getAttempt().getChangesCount() > 0
        && 2 * responsive.size() >= 3 * stage.getLiveMembers().cardinality()
        && (hasOwnCheckpoint
            || stage.getRecord().getView().getAttemptCount() <= MAX_UNCOMMITTED_RESTART_COUNT);
  }

  /** Returns a reason to restart, if the {@code connected} workers avoid a link that blocks it. */
  private @Nullable String checkLinks(JobStage stage, List<WorkerInfo> connected) {
    String link = brokenLinks.findBlockingLink(stage.job(), stage.listLiveWorkers());
    if (link == null) {
      return null;
    }
    monitor.setWaitReason(stage.job().getId(), link);
    // Iteration on a layout has the members of its import, and restarts with it.
    return stage.hasDurableInput() && brokenLinks.findBlockingLink(stage.job(), connected) == null
        ? link
        : null;
  }

  private void startAttempt(JobStage stage, List<WorkerInfo> responsive) {
    JobRecord job = stage.job();
    Failure expired = deferredFailures.findExpiredFailure(job.getId());
    if (expired != null) {
      aborter.failJob(job, expired);
      return;
    }
    if (!outOfMemory.tryDeferHalts(stage, responsive)) {
      aborter.failJob(
          job,
          FailureKind.FAILURE_KIND_JOB_ERROR,
          "a worker ran out of memory and halted; add workers or raise --worker-memory");
      return;
    }
    ResourceEstimate estimate =
        stage.getSource().hasEstimate()
            ? stage.getSource().getEstimate()
            : admission.getReservation(job);
    if (!monitor.proceedUnlessBlocked(job, aborter.updateWaitReason(job.getId()))
        || !monitor.proceedUnlessBlocked(job, deferredFailures.updateWaitReason(job.getId()))
        || !monitor.proceedUnlessBlocked(
            job, ExportOrder.findWaitReason(job, jobs.listActiveJobs()))
        || !monitor.proceedUnlessBlocked(job, outOfMemory.updateWaitReason(stage, responsive))
        || !monitor.proceedUnlessBlocked(job, diskShortages.updateWaitReason(job, responsive))
        || !monitor.proceedUnlessBlocked(job, admission.findDiskWaitReason(stage, responsive))
        || !stage.listRequiredInputs().stream().allMatch(input -> aborter.checkReadable(job, input))
        || !monitor.proceedUnlessBlocked(job, admission.reserveMemory(job, estimate, responsive))) {
      return;
    }
    Set<WorkerInfo> members = new HashSet<>(outOfMemory.selectWorkers(stage, responsive));
    members.removeAll(lateWorkers.selectExcluded(stage, responsive));
    List<WorkerInfo> failingWorkers = failingHosts.selectExcluded(stage, members);
    failingWorkers.forEach(members::remove);
    StartAttempt.Builder start =
        StartAttempt.newBuilder()
            .setJobId(job.getId())
            .setKind(stage.getKind())
            .setDisablesReassignment(outOfMemory.isIsolated(job))
            .setMaxPartitionsPerWorker(
                outOfMemory.computePartitionLimit(stage, List.copyOf(members)))
            .setAllowsSingleDomain(
                !failingWorkers.isEmpty()
                    || FailureDomainProbe.getMinDomainCount(job.getSpec()) == 1)
            .setRefreshesHolders(true);
    term.getState().getWorkers().listSchedulable().stream()
        .filter(worker -> !members.contains(worker))
        .forEach(worker -> start.addExcludedIncarnations(worker.getIncarnation()));
    term.proposeDecision(
        "starting " + stage.getKind() + " of " + job.getId(),
        LogEntry.newBuilder().setStartAttempt(start).setReservesGenerations(true));
  }

  /** Acts on the model sizes, failures and restart requests that a live member reports. */
  void handleReports(long incarnation, List<AttemptReport> reports) {
    for (AttemptReport report : reports) {
      diskShortages.recordReport(report);
      brokenLinks.recordReport(incarnation, report);
      JobStage stage =
          report.getClosed() || report.hasModelBytes()
              ? jobs.findAttempt(report.getAttemptId())
              : null;
      if (stage == null
          || (!report.getClosed()
              && !stage.job().getAwaitsModel()
              && report.getModelBytes() <= stage.job().getModelBytes())
          || !stage.hasLiveMember(incarnation)) {
        continue;
      }
      WorkerInfo worker =
          Objects.requireNonNull(term.getState().getWorkers().findIncarnation(incarnation))
              .getInfo();
      boolean isUndersized = report.getModelBytes() > worker.getMemoryBytes();
      if (!report.getClosed()) {
        if (!isUndersized) {
          admitModel(stage, report.getModelBytes());
        }
      } else if (isUndersized && stage.job().getAccepted()) {
        outOfMemory.excludeUndersized(stage.job(), worker, report.getFailure().getMessage());
        restartAttempt(stage, report.getFailure().getMessage());
      } else if (report.getOutOfMemory() && outOfMemory.tryDeferError(stage)) {
        restartAttempt(stage, report.getFailure().getMessage());
      } else if (report.hasFailure()
          && failingHosts.tryExcludeHost(stage, worker.getHost(), report)) {
        restartAttempt(stage, worker.getHost() + ": " + report.getFailure().getMessage());
      } else if (report.hasFailure()) {
        aborter.failAttempt(stage, report.getFailure(), report.getNeedsAbsentHosts());
      } else {
        restartAttempt(stage, report.getRestartReason());
      }
    }
  }

  private void restartAttempt(JobStage stage, String reason) {
    getTimers(stage.job()).earliestStartNanos = term.getLoop().nanoTime() + RESTART_DELAY_NANOS;
    aborter.abortAttempt(stage, reason);
  }

  private void admitModel(JobStage stage, long modelBytes) {
    JobRecord job = stage.job();
    String shortage =
        job.getAccepted()
            ? null
            : admission.findModelShortage(job, modelBytes, stage.listLiveWorkers());
    if (shortage == null) {
      term.proposeDecision(
          "admitting a model of %d bytes for %s".formatted(modelBytes, job.getId()),
          LogEntry.newBuilder()
              .setAdmitModel(
                  AdmitModel.newBuilder().setJobId(job.getId()).setModelBytes(modelBytes)));
    } else {
      aborter.refuseAttempt(stage, shortage);
    }
  }

  private JobTimers getTimers(JobRecord job) {
    return timersByJob.computeIfAbsent(job.getId(), _ -> new JobTimers(term.getLoop().nanoTime()));
  }
}
