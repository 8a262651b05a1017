package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.cuts.CutDetector;
import io.stagger.coordinator.core.membership.FailureDomainProbe;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.repair.RepairScheduler;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.StageState;
import io.stagger.coordinator.proto.AdmitModel;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Proposes the transitions of {@link StageState} for the stages of running jobs. */
final class AttemptScheduler {
  private static final long RESTART_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private final Term term;
  private final JobTable jobs;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final Admission admission;
  private final DeferredFailures deferredFailures;
  private final JobAborter aborter;
  private final OutOfMemoryPolicy outOfMemory;
  private final DiskShortagePolicy diskShortages;
  private final LateWorkerPolicy lateWorkers;
  private final BrokenLinkPolicy brokenLinks;
  private final ExclusionPolicy exclusions;
  private final RestrictedMemberPolicy restrictions;
  private final FailingHostPolicy failingHosts;
  private final SlotBinder binder;
  private final GridSwitcher grids;
  private final Map<String, Long> earliestStartNanosByJob = new HashMap<>();
  private final Map<Long, Long> startNanosByAttempt = new HashMap<>();

  AttemptScheduler(
      Term term,
      WorkerSessions sessions,
      JobMonitor monitor,
      Admission admission,
      DeferredFailures deferredFailures,
      JobAborter aborter,
      CutDetector cuts,
      RepairScheduler repair) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    this.admission = admission;
    this.deferredFailures = deferredFailures;
    this.aborter = aborter;
    jobs = term.getState().getJobs();
    outOfMemory = admission.getOutOfMemoryPolicy();
    diskShortages = new DiskShortagePolicy(term, sessions, monitor, aborter, admission);
    lateWorkers = new LateWorkerPolicy(sessions, admission);
    brokenLinks = new BrokenLinkPolicy(term, sessions, cuts);
    exclusions = new ExclusionPolicy(term, admission, deferredFailures, brokenLinks, repair);
    restrictions = new RestrictedMemberPolicy(term, admission);
    failingHosts = new FailingHostPolicy(term.getState());
    binder = new SlotBinder(term, sessions);
    grids = new GridSwitcher(term, sessions, outOfMemory);
  }

  long computeRequiredFreeBytes() {
    return diskShortages.computeRequiredFreeBytes();
  }

  /** Forgets the jobs and attempts that have ended, and frees disk space for blocked jobs. */
  void beginReconciliation(List<JobRecord> activeJobs) {
    List<String> activeIds = activeJobs.stream().map(JobRecord::getId).toList();
    earliestStartNanosByJob.keySet().retainAll(activeIds);
    List<Long> attemptIds = jobs.listRunningStages().stream().map(JobStage::getAttemptId).toList();
    startNanosByAttempt.keySet().retainAll(attemptIds);
    restrictions.retainAttempts(attemptIds);
    brokenLinks.beginReconciliation(activeIds);
    exclusions.retainJobs(activeIds);
    failingHosts.retainJobs(activeIds);
    grids.retainJobs(activeIds);
    diskShortages.resolveShortages(activeJobs);
  }

  /**
   * Returns those of {@code responsive} that {@code job} may use, and removes its other members.
   */
  List<WorkerInfo> applyExclusions(JobRecord job, List<WorkerInfo> responsive) {
    return exclusions.applyExclusions(job, responsive);
  }

  void advanceStage(JobStage stage, List<WorkerInfo> workers) {
    switch (stage.getState()) {
      case BLOCKED, FINISHED -> {}
      case STARTABLE -> {
        if (!isInGracePeriod(stage)) {
          startAttempt(stage, workers);
        }
      }
      case RUNNING, HANDING_OVER -> superviseAttempt(stage, workers);
    }
  }

  /** More workers are about to answer, unless a grid has been prepared, or a restart is recent. */
  private boolean isInGracePeriod(JobStage stage) {
    Long earliestNanos = earliestStartNanosByJob.get(stage.job().getId());
    return (sessions.isSettling() && (stage.isRunning() || !grids.isSwitching(stage)))
        || (earliestNanos != null && term.getLoop().nanoTime() - earliestNanos < 0);
  }

  private void superviseAttempt(JobStage stage, List<WorkerInfo> workers) {
    String link = brokenLinks.findBlockingLink(stage.job());
    if (link != null) {
      monitor.setWaitReason(stage.job().getId(), link);
    }
    if (stage.hasGrid()) {
      List<WorkerInfo> eligible = outOfMemory.selectWorkers(stage, workers);
      if (binder.tryChangeSlots(stage, eligible)) {
        return;
      }
      grids.advanceSwitch(stage, eligible);
    }
    String reason = isInGracePeriod(stage) ? null : findRestartReason(stage, workers);
    if (reason != null) {
      aborter.abortAttempt(stage, reason);
    }
  }

  private @Nullable String findRestartReason(JobStage stage, List<WorkerInfo> workers) {
    long nowNanos = term.getLoop().nanoTime();
    long startNanos = startNanosByAttempt.computeIfAbsent(stage.getAttemptId(), _ -> nowNanos);
    Duration age = Duration.ofNanos(nowNanos - startNanos);
    String reason = lateWorkers.findRestartReason(stage, age, workers);
    if (reason == null) {
      reason = restrictions.findRestartReason(stage, age);
    }
    if (reason == null) {
      reason = admission.findYieldReason(stage.job());
    }
    if (reason != null) {
      return reason;
    }
    reason = outOfMemory.findRestartReason(stage, workers);
    return reason == null || grids.tryHandOver(stage) ? null : reason;
  }

  private void startAttempt(JobStage stage, List<WorkerInfo> workers) {
    if (!checkStartConditions(stage, workers)) {
      return;
    }
    JobRecord job = stage.job();
    Set<WorkerInfo> members = new HashSet<>(outOfMemory.selectWorkers(stage, workers));
    members.removeAll(lateWorkers.selectExcluded(stage, workers));
    List<WorkerInfo> failingWorkers = failingHosts.selectExcluded(stage, members);
    failingWorkers.forEach(members::remove);
    StartAttempt.Builder start =
        StartAttempt.newBuilder()
            .setJobId(job.getId())
            .setKind(stage.getKind())
            .setDisablesReassignment(outOfMemory.isIsolated(job))
            .setOutOfMemoryCount(outOfMemory.countExhaustions(job))
            .setAllowsSingleDomain(
                !failingWorkers.isEmpty()
                    || FailureDomainProbe.getMinDomainCount(job.getSpec()) == 1)
            .addAllRestrictedIncarnations(restrictions.selectRestricted(stage, members))
            .setRefreshesHolders(true);
    term.getState().getWorkers().listSchedulable().stream()
        .filter(worker -> !members.contains(worker))
        .forEach(worker -> start.addExcludedIncarnations(worker.getIncarnation()));
    if (!stage.needsGrid() || grids.tryAddGrid(stage, members, start)) {
      term.proposeDecision(
          "starting " + stage.getKind() + " of " + job.getId(),
          LogEntry.newBuilder().setStartAttempt(start).setReservesGenerations(true));
    }
  }

  /** Returns false if the job must wait, and shows why, or if it has proposed the job's failure. */
  private boolean checkStartConditions(JobStage stage, List<WorkerInfo> workers) {
    JobRecord job = stage.job();
    Failure expired = deferredFailures.findExpiredFailure(job);
    if (expired != null) {
      // A refused recomputation would keep a job waiting even after its data is lost for good.
      boolean isRecomputing =
          job.getEarlierStagesCount() > 0 || !job.getRecomputedJobId().isEmpty();
      aborter.failJob(
          job,
          isRecomputing
              ? expired.toBuilder().setKind(FailureKind.FAILURE_KIND_INVALID_INPUT).build()
              : expired);
      return false;
    }
    if (!outOfMemory.tryDeferHalts(stage, workers)) {
      aborter.failJob(
          job,
          FailureKind.FAILURE_KIND_JOB_ERROR,
          "a worker ran out of memory and halted; add workers or raise --worker-memory");
      return false;
    }
    ResourceEstimate estimate =
        stage.getSource().hasEstimate()
            ? stage.getSource().getEstimate()
            : admission.getReservation(job);
    boolean wasSuspended = admission.isSuspended(job);
    return monitor.proceedUnlessBlocked(job, aborter.updateWaitReason(job.getId()))
        && monitor.proceedUnlessBlocked(job, deferredFailures.updateWaitReason(job.getId()))
        && monitor.proceedUnlessBlocked(job, ExportOrder.findWaitReason(job, jobs.listActiveJobs()))
        && monitor.proceedUnlessBlocked(job, outOfMemory.updateWaitReason(stage, workers))
        && monitor.proceedUnlessBlocked(job, diskShortages.updateWaitReason(job, workers))
        // A job whose suspension has just ended has no slot until the next reconciliation.
        && (!wasSuspended || admission.isSuspended(job))
        && monitor.proceedUnlessBlocked(job, admission.findDiskWaitReason(stage, workers))
        && stage.listRequiredInputs().stream().allMatch(input -> aborter.checkReadable(job, input))
        && monitor.proceedUnlessBlocked(job, admission.reserveMemory(job, estimate, workers));
  }

  /** Acts on the model size, failure or restart request that a live member reports. */
  void handleReport(long incarnation, AttemptReport report) {
    diskShortages.recordReport(report);
    brokenLinks.recordReport(incarnation, report);
    exclusions.recordReport(report);
    grids.recordReport(report);
    JobStage stage =
        report.getClosed() || report.hasModelBytes()
            ? jobs.findAttempt(report.getAttemptId())
            : null;
    if (stage == null
        || (!report.getClosed()
            && !stage.job().getAwaitsModel()
            && report.getModelBytes() <= stage.job().getModelBytes())
        || !stage.hasLiveBinding(incarnation, report.getBindingEpoch())) {
      return;
    }
    WorkerInfo worker =
        Objects.requireNonNull(term.getState().getWorkers().findIncarnation(incarnation)).getInfo();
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

  private void restartAttempt(JobStage stage, String reason) {
    earliestStartNanosByJob.put(
        stage.job().getId(), term.getLoop().nanoTime() + RESTART_DELAY_NANOS);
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
}
