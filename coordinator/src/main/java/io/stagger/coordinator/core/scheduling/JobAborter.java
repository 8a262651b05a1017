package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Aborts attempts and fails jobs that cannot continue. */
public final class JobAborter {
  private static final Duration EXPORT_RETRY_DELAY = Duration.ofSeconds(10);

  private record Retry(String waitReason, long startNanos) {}

  /** The recorded exports that wait instead of failing. A new leader retries them at once. */
  private final Map<String, Retry> retriesByJob = new HashMap<>();

  private final Term term;
  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final DeferredFailures deferredFailures;
  private final RecomputePolicy recomputations;
  private final ChangeTimePolicy changeTimes;

  public JobAborter(
      Term term, WorkerSessions sessions, JobMonitor monitor, DeferredFailures deferredFailures) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    this.deferredFailures = deferredFailures;
    recomputations = new RecomputePolicy(term, sessions, monitor);
    changeTimes = new ChangeTimePolicy(term);
    blocks = term.getState().getBlocks();
  }

  void abortAttempt(JobStage stage, String reason) {
    changeTimes.recordAbort(stage, reason);
    term.proposeDecision(
        "restarting %s of %s: %s".formatted(stage.getKind(), stage.job().getId(), reason),
        LogEntry.newBuilder().setAbortAttempt(stage.getAttemptId()));
  }

  /** Fails the job, unless the workers that the attempt lacks may return and avoid the failure. */
  void failAttempt(JobStage stage, Failure failure, boolean needsAllHosts) {
    if (stage.getAssignment().hasPreparedOutput()
        && failure.getKind() == FailureKind.FAILURE_KIND_DATA_LOST) {
      proposeFailure(stage.job(), failure);
    } else if (deferredFailures.tryDeferFailure(stage, failure, needsAllHosts)) {
      abortAttempt(stage, failure.getMessage());
    } else {
      failJob(stage.job(), failure);
    }
  }

  /** Refuses the job of {@code stage}, which is not accepted, as {@link #failAttempt} allows. */
  void refuseAttempt(JobStage stage, String shortage) {
    Failure.Builder refusal = Failure.newBuilder().setKind(FailureKind.FAILURE_KIND_REFUSED);
    failAttempt(stage, refusal.setMessage(shortage).build(), false);
  }

  void failJob(JobRecord job, FailureKind kind, String message) {
    failJob(job, Failure.newBuilder().setKind(kind).setMessage(message).build());
  }

  /** A recorded export waits instead, since a failed export must have changed no output. */
  void failJob(JobRecord job, Failure failure) {
    if (term.getState().getOutputs().isRecordedExport(job)) {
      postponeExport(job, failure.getMessage());
    } else if (!recomputations.tryAbandon(job, failure)) {
      proposeFailure(job, failure);
    }
  }

  private void proposeFailure(JobRecord job, Failure failure) {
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

  private void postponeExport(JobRecord job, String message) {
    String reason =
        "the output is recorded, so the export retries until it is cancelled: " + message;
    retriesByJob.putIfAbsent(
        job.getId(), new Retry(reason, term.getLoop().nanoTime() + EXPORT_RETRY_DELAY.toNanos()));
    monitor.setWaitReason(job.getId(), reason);
    JobStage.listStages(job).stream()
        .filter(JobStage::isRunning)
        .forEach(stage -> abortAttempt(stage, message));
  }

  /** Returns null, and forgets the failure of a recorded export, once it may start again. */
  @Nullable String updateWaitReason(String jobId) {
    Retry retry = retriesByJob.get(jobId);
    if (retry != null && term.getLoop().nanoTime() - retry.startNanos() < 0) {
      return retry.waitReason();
    }
    retriesByJob.remove(jobId);
    return null;
  }

  void retainJobs(Collection<String> jobIds) {
    retriesByJob.keySet().retainAll(jobIds);
    recomputations.retainJobs(jobIds);
    changeTimes.retainJobs(jobIds);
  }

  ChangeTimePolicy getChangeTimes() {
    return changeTimes;
  }

  RecomputePolicy getRecomputations() {
    return recomputations;
  }

  /**
   * Returns whether a holder of each block answers. If not, the data is recomputed. If that is
   * impossible, the job waits for holders that may return, and fails if a block is gone for good.
   */
  boolean checkReadable(JobRecord job, Manifest manifest) {
    BlockId unavailable = null;
    for (BlockId block : BlockTable.listBlockIds(manifest)) {
      if (blocks.listLiveHolders(block).stream().noneMatch(sessions::isResponsive)) {
        unavailable = block;
        if (blocks.isLost(block)) {
          break;
        }
      }
    }
    if (unavailable == null) {
      String obstacle =
          term.getState()
              .getReplacements()
              .findReadObstacle(job.getSpec().getExport().getSourceJobId());
      if (obstacle != null) {
        monitor.setWaitReason(job.getId(), obstacle);
      }
      return obstacle == null;
    }
    boolean isLost = blocks.isLost(unavailable);
    Optional<PublishedOutput> prepared =
        term.getState().getOutputs().findRecordOfExport(job.getId()).filter(_ -> isLost);
    if (prepared.isPresent() && hasAllPartHosts(prepared.get())) {
      // The next attempt only renames what the machines have prepared.
      return true;
    }
    RecomputePolicy.Obstacle obstacle = recomputations.recomputeData(job, manifest, isLost);
    String reason =
        blocks.describeUnavailable(unavailable)
            + (obstacle == null
                ? ExportOptions.RECOMPUTING_SUFFIX
                : "; it cannot be recomputed: " + obstacle.cause());
    if (!isLost || obstacle == null || obstacle.isTemporary()) {
      monitor.setWaitReason(job.getId(), reason);
    } else if (prepared.isEmpty()) {
      failJob(job, FailureKind.FAILURE_KIND_DATA_LOST, reason);
    } else if (term.getState()
        .getWorkers()
        .listHosts()
        .containsAll(prepared.get().getPartHostsList())) {
      monitor.setWaitReason(job.getId(), "a machine with prepared parts is down, and " + reason);
    } else {
      proposeFailure(
          job,
          Failure.newBuilder()
              .setKind(FailureKind.FAILURE_KIND_DATA_LOST)
              .setMessage("a machine with prepared parts is gone, and " + reason)
              .build());
    }
    return false;
  }

  private boolean hasAllPartHosts(PublishedOutput output) {
    return term.getState().getWorkers().listSchedulable().stream()
        .map(WorkerInfo::getHost)
        .collect(Collectors.toSet())
        .containsAll(output.getPartHostsList());
  }
}
