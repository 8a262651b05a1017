package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.repair.DiskSpace;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows when the disks have no space for a block of a running job, which is then
 * <em>blocked</em>. After each timeout one blocked job releases its uncommitted blocks, so no wait
 * is circular:
 *
 * <ol>
 *   <li>It restarts if workers outside its attempt have the space.
 *   <li>Otherwise it is refused if it is not accepted. Such jobs go first, the latest first.
 *   <li>An accepted job is <em>suspended</em> if other jobs wait, and accepted jobs take turns.
 *       Alone, it keeps its state and retries the write, unless it maps deleted copies.
 * </ol>
 */
final class DiskShortagePolicy {
  /** Exceeds the longest interval of the workers' garbage collection. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(35).toNanos();

  /** The free space fluctuates while failed writes are retried. */
  private static final long REPORT_EXPIRY_NANOS = Duration.ofSeconds(5).toNanos();

  private record Shortage(long attemptId, long blockBytes, long startNanos, long lastNanos) {}

  /** The job resumes early once {@code resumeBytes} are usable, which its garbage cannot cause. */
  private record Suspension(
      long startNanos, long resumeBytes, List<String> waitingJobIds, String reason) {}

  private final Term term;
  private final JobTable jobs;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final JobAborter aborter;
  private final Admission admission;
  private final Map<String, Shortage> shortagesByJob = new HashMap<>();
  private final Map<String, Suspension> suspensionsByJob = new HashMap<>();
  private final Map<String, Integer> suspensionCountsByJob = new HashMap<>();
  private long nextDecisionNanos;

  DiskShortagePolicy(
      Term term,
      WorkerSessions sessions,
      JobMonitor monitor,
      JobAborter aborter,
      Admission admission) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    this.aborter = aborter;
    this.admission = admission;
    jobs = term.getState().getJobs();
    nextDecisionNanos = term.getLoop().nanoTime();
  }

  void recordReport(AttemptReport report) {
    long blockBytes = report.getUnwritableBlockBytes();
    JobStage stage = blockBytes > 0 ? jobs.findAttempt(report.getAttemptId()) : null;
    // A write also fails while its targets are unreachable.
    if (stage != null
        && stage.listLiveWorkers().stream().allMatch(worker -> sessions.hasAnswered(worker, 0))
        && !new DiskSpace(sessions, stage.listLiveWorkers()).canStoreBlock(blockBytes)) {
      long nowNanos = term.getLoop().nanoTime();
      shortagesByJob.merge(
          stage.job().getId(),
          new Shortage(stage.getAttemptId(), blockBytes, nowNanos, nowNanos),
          (first, last) ->
              new Shortage(
                  last.attemptId(),
                  Math.max(first.blockBytes(), last.blockBytes()),
                  first.startNanos(),
                  nowNanos));
    }
  }

  /** Shows the shortages of {@code activeJobs}, and acts on one if any has timed out. */
  void resolveShortages(List<JobRecord> activeJobs) {
    long nowNanos = term.getLoop().nanoTime();
    List<String> activeIds = activeJobs.stream().map(JobRecord::getId).toList();
    suspensionsByJob.keySet().retainAll(activeIds);
    suspensionCountsByJob.keySet().retainAll(activeIds);
    shortagesByJob
        .values()
        .removeIf(shortage -> nowNanos - shortage.lastNanos() > REPORT_EXPIRY_NANOS);
    List<JobStage> blockedStages = new ArrayList<>();
    boolean hasTimedOut = false;
    for (JobRecord job : activeJobs.reversed()) {
      Shortage shortage = shortagesByJob.get(job.getId());
      JobStage stage = shortage == null ? null : jobs.findAttempt(shortage.attemptId());
      if (shortage == null || stage == null) {
        shortagesByJob.remove(job.getId());
      } else {
        blockedStages.add(stage);
        hasTimedOut |= nowNanos - shortage.startNanos() >= TIMEOUT_NANOS;
        monitor.setWaitReason(job.getId(), describeShortage(stage));
      }
    }
    if (hasTimedOut && nowNanos - nextDecisionNanos >= 0) {
      nextDecisionNanos = nowNanos + TIMEOUT_NANOS;
      blockedStages.sort(
          Comparator.comparing((JobStage stage) -> stage.job().getAccepted())
              .thenComparing(stage -> suspensionCountsByJob.getOrDefault(stage.job().getId(), 0)));
      releaseSpace(blockedStages.getFirst(), activeJobs);
    }
  }

  /** Returns the free space per worker that lets any blocked job continue, or 0 without one. */
  long computeRequiredFreeBytes() {
    long requiredBytes = 0;
    for (Shortage shortage : shortagesByJob.values()) {
      JobStage stage = jobs.findAttempt(shortage.attemptId());
      if (stage != null) {
        long stageBytes =
            stage.getKind() == StageKind.STAGE_KIND_IMPORT
                ? stage.job().getReservation().getDiskBytes()
                : DiskSpace.estimateResultBytes(stage.job().getSpec(), stage.getSource());
        long shareBytes = stageBytes / stage.getAssignment().getMembersCount();
        requiredBytes =
            Math.max(
                requiredBytes, shareBytes + DiskSpace.estimateFileBytes(shortage.blockBytes()));
      }
    }
    return requiredBytes;
  }

  /** Returns null, and ends the job's suspension, once its turn or enough space has come. */
  @Nullable String updateWaitReason(JobRecord job, List<WorkerInfo> workers) {
    Suspension suspension = suspensionsByJob.get(job.getId());
    if (suspension != null
        && new DiskSpace(sessions, workers).computeUsableBytes() < suspension.resumeBytes()
        && (term.getLoop().nanoTime() - suspension.startNanos() < TIMEOUT_NANOS
            || suspension.waitingJobIds().stream().anyMatch(this::isProgressing))) {
      return suspension.reason();
    }
    suspensionsByJob.remove(job.getId());
    admission.setAwaitsDisk(job, false);
    return null;
  }

  private void releaseSpace(JobStage stage, List<JobRecord> activeJobs) {
    JobRecord job = stage.job();
    String reason = describeShortage(stage);
    long blockBytes = getBlockBytes(stage);
    // Iteration on a layout changes its members only together with the import.
    JobStage firstStage = stage.hasDurableInput() ? stage : new JobStage(job, 0);
    List<WorkerInfo> workers =
        admission.getOutOfMemoryPolicy().selectWorkers(firstStage, sessions.listResponsive());
    DiskSpace space = new DiskSpace(sessions, workers);
    List<String> waitingJobIds =
        activeJobs.stream()
            .filter(other -> !JobTable.isAuxiliary(other) && !admission.isSuspended(other))
            .map(JobRecord::getId)
            .filter(jobId -> !jobId.equals(job.getId()) && !isProgressing(jobId))
            .toList();
    if (space.canStoreBlock(blockBytes)) {
      if (!stage.listLiveWorkers().containsAll(workers)) {
        aborter.abortAttempt(firstStage, "other workers have free disk space");
      }
    } else if (!job.getAccepted()
        && admission.measureAvailableSpace(workers).canStoreBlock(blockBytes)) {
      // The job was admitted into the space of surplus copies, whose deletion continues.
      return;
    } else if (job.getResultMayExceedDisk()) {
      long resultBytes = DiskSpace.estimateMaxResultBytes(job.getSpec(), job.getSource());
      aborter.refuseAttempt(
          stage,
          "a result with the dataset's ids needs up to %s of disk with replicas, and %s"
              .formatted(DiskSpace.formatBytes(resultBytes), reason));
    } else if (!job.getAccepted()) {
      aborter.refuseAttempt(stage, reason);
    } else if (!waitingJobIds.isEmpty() || mapsDeletedCopies(stage)) {
      long resumeBytes =
          space.computeUsableBytes()
              + 2 * blockBytes
              + DiskSpace.estimateResultBytes(job.getSpec(), stage.getSource());
      suspensionsByJob.put(
          job.getId(),
          new Suspension(term.getLoop().nanoTime(), resumeBytes, waitingJobIds, reason));
      suspensionCountsByJob.merge(job.getId(), 1, Integer::sum);
      admission.setAwaitsDisk(job, true);
      aborter.abortAttempt(stage, reason);
    }
  }

  /** A deleted file keeps its space while a job maps it, and a suspension ends the mappings. */
  private boolean mapsDeletedCopies(JobStage stage) {
    return stage.listLiveWorkers().stream()
        .map(worker -> sessions.getLastHeartbeat(worker.getIncarnation()))
        .flatMap(heartbeat -> heartbeat.getAttemptsList().stream())
        .anyMatch(report ->
            report.getAttemptId() == stage.getAttemptId() && report.getDeletedMappingBytes() > 0);
  }

  private boolean isProgressing(String jobId) {
    JobRecord job = jobs.findJob(jobId);
    return job != null
        && !shortagesByJob.containsKey(jobId)
        && JobStage.listStages(job).stream().anyMatch(JobStage::isRunning);
  }

  private long getBlockBytes(JobStage stage) {
    return Objects.requireNonNull(shortagesByJob.get(stage.job().getId())).blockBytes();
  }

  private String describeShortage(JobStage stage) {
    return "the disks are full: a block needs %s in each of two failure domains, but the workers have %s free for both copies; free disk space or add workers"
        .formatted(
            DiskSpace.formatBytes(getBlockBytes(stage)),
            DiskSpace.formatBytes(
                new DiskSpace(sessions, stage.listLiveWorkers()).computeUsableBytes()));
  }
}
