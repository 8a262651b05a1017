package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.cuts.CutDetector;
import io.stagger.coordinator.core.membership.FailureDomainProbe;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.repair.RepairScheduler;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.TimerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Derives the {@link JobPhase} of each active job, and takes the action of that phase. */
public final class JobScheduler {
  /** A job that is not accepted yet is refused after this long without enough failure domains. */
  private static final long REFUSAL_DELAY_NANOS = Duration.ofSeconds(4).toNanos();

  private final Term term;
  private final JobTable jobs;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final Admission admission;
  private final DeferredFailures deferredFailures;
  private final JobAborter aborter;
  private final ResultConfirmer confirmer;
  private final DeadlineTracker deadlines;
  private final AttemptScheduler attempts;
  private final int maxRunningJobs;
  private final Map<String, Long> enoughDomainsNanosByJob = new HashMap<>();

  public JobScheduler(
      Term term,
      WorkerSessions sessions,
      JobMonitor monitor,
      Admission admission,
      DeferredFailures deferredFailures,
      JobAborter aborter,
      ResultConfirmer confirmer,
      CutDetector cuts,
      RepairScheduler repair,
      int maxRunningJobs) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    this.admission = admission;
    this.deferredFailures = deferredFailures;
    this.aborter = aborter;
    this.confirmer = confirmer;
    this.maxRunningJobs = maxRunningJobs;
    deadlines = new DeadlineTracker(term, sessions);
    attempts =
        new AttemptScheduler(
            term, sessions, monitor, admission, deferredFailures, aborter, cuts, repair);
    jobs = term.getState().getJobs();
  }

  public long computeRequiredFreeBytes() {
    return attempts.computeRequiredFreeBytes();
  }

  public void addToRecord(TimerRecord.Builder timers) {
    deadlines.addToRecord(timers);
    deferredFailures.addToRecord(timers);
  }

  /**
   * Lists the jobs that clients see as running. A suspended job is among them until another needs
   * its running slot.
   */
  public List<String> listRunningJobIds() {
    return streamInSlotOrder(jobs.listActiveJobs())
        .filter(job -> job.getState() == JobState.JOB_STATE_RUNNING)
        .limit(maxRunningJobs)
        .map(JobRecord::getId)
        .toList();
  }

  /**
   * A job with a running attempt keeps its slot, and the other jobs take the free slots in
   * submission order. Attempts are replicated, so a new leader, which knows no suspension,
   * displaces none.
   */
  private Stream<JobRecord> streamInSlotOrder(List<JobRecord> activeJobs) {
    return activeJobs.stream()
        .filter(job -> !JobTable.isAuxiliary(job))
        .sorted(
            Comparator.comparing(admission::isSuspended)
                .thenComparing(
                    job -> JobStage.listStages(job).stream().noneMatch(JobStage::isRunning)));
  }

  public void handleReports(long incarnation, List<AttemptReport> reports) {
    reports.forEach(report -> attempts.handleReport(incarnation, report));
  }

  public void advanceJobs() {
    List<JobRecord> activeJobs = jobs.listActiveJobs();
    List<String> activeIds = activeJobs.stream().map(JobRecord::getId).toList();
    enoughDomainsNanosByJob.keySet().retainAll(activeIds);
    deadlines.updateAges(activeJobs);
    aborter.retainJobs(activeIds);
    deferredFailures.retainJobs(activeJobs);
    confirmer.retainJobs(activeIds);
    admission.retainJobs(activeIds);
    attempts.beginReconciliation(activeJobs);
    if (activeJobs.isEmpty()) {
      return;
    }
    List<WorkerInfo> responsive = sessions.listResponsive();
    for (JobRecord job : activeJobs) {
      admission.getOutOfMemoryPolicy().recordRunningAttempts(job);
      admission.setAwaitsData(
          job,
          aborter.getRecomputations().awaitsOtherJob(job)
              || deferredFailures.awaitsAbsentHosts(job.getId()));
    }
    Map<String, Integer> queueIndexesByJob = new HashMap<>();
    streamInSlotOrder(activeJobs)
        .filter(job -> !admission.isSuspended(job))
        .forEachOrdered(job -> queueIndexesByJob.put(job.getId(), queueIndexesByJob.size()));
    for (JobRecord job : activeJobs) {
      if (job.getResultMayExceedDisk()
          && !admission.mayResultExceedDisk(job.getSpec(), job.getSource())) {
        term.proposeDecision(
            "admitting the result of " + job.getId(),
            LogEntry.newBuilder().setAdmitResult(job.getId()));
      }
      if (!aborter.getRecomputations().tryCancel(job)) {
        List<WorkerInfo> selected = attempts.applyExclusions(job, responsive);
        monitor.recordSelection(job, responsive, selected);
        advanceJob(job, selected, queueIndexesByJob.getOrDefault(job.getId(), 0));
      }
    }
  }

  private void advanceJob(JobRecord job, List<WorkerInfo> workers, int earlierJobCount) {
    int domainCount = WorkerTable.countFailureDomains(workers);
    long nowNanos = term.getLoop().nanoTime();
    if (domainCount >= getMinDomainCount(job)) {
      enoughDomainsNanosByJob.put(job.getId(), nowNanos);
    }
    long shortageNanos =
        nowNanos - enoughDomainsNanosByJob.computeIfAbsent(job.getId(), _ -> nowNanos);
    switch (derivePhase(job, domainCount, earlierJobCount)) {
      case EXPIRED ->
          aborter.failJob(
              job,
              FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED,
              "the job did not finish within its deadline of "
                  + job.getSpec().getDeadlineMillis() / 1000.0
                  + " s");
      case CONFIRMING -> {
        if (!deadlines.isAgeUncertain(job)) {
          confirmer.confirmResult(job);
        }
      }
      case AWAITING_DOMAINS -> {
        String shortage = FailureDomainProbe.describeDomainShortage(domainCount);
        monitor.setWaitReason(job.getId(), shortage);
        if (!job.getAccepted() && shortageNanos > REFUSAL_DELAY_NANOS) {
          aborter.failJob(job, FailureKind.FAILURE_KIND_REFUSED, shortage);
        }
      }
      case QUEUED -> {
        String reason = "queued behind " + earlierJobCount + " jobs";
        monitor.setWaitReason(job.getId(), reason);
        // A job can resume while the start of another is in flight, so that both get one slot.
        JobStage.listStages(job).stream()
            .filter(JobStage::isRunning)
            .forEach(stage -> aborter.abortAttempt(stage, reason));
      }
      case RUNNING ->
          JobStage.listStages(job).forEach(stage -> attempts.advanceStage(stage, workers));
    }
  }

  private JobPhase derivePhase(JobRecord job, int domainCount, int earlierJobCount) {
    if (deadlines.hasExpired(job) && !term.getState().getOutputs().isRecordedExport(job)) {
      return JobPhase.EXPIRED;
    } else if (JobStage.getLastStage(job).isFinished()) {
      return JobPhase.CONFIRMING;
    } else if (domainCount < getMinDomainCount(job)) {
      return JobPhase.AWAITING_DOMAINS;
    }
    return earlierJobCount >= maxRunningJobs ? JobPhase.QUEUED : JobPhase.RUNNING;
  }

  /** A listing that needs absent workers is refused like the job that would follow it (P5). */
  private int getMinDomainCount(JobRecord job) {
    return deferredFailures.hasFailure(job.getId())
        ? BlockClient.DURABLE_COPY_COUNT
        : FailureDomainProbe.getMinDomainCount(job.getSpec());
  }
}
