package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.repair.RepairScheduler;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Completes a job once holders in enough failure domains have confirmed its committed result. */
public final class ResultConfirmer {
  /** A paused member's statistics must not delay completion for long. */
  private static final long STATISTICS_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  /** After this long, a result block whose holder does not confirm it gets another copy. */
  private static final long CONFIRMATION_TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();

  /** The wait for the holders of a committed result to answer (P1). */
  private record Confirmation(
      Manifest result, long probe, long startNanos, Queue<BlockId> unconfirmedBlocks) {}

  private final Term term;
  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final JobAborter aborter;
  private final RepairScheduler repair;
  private final Map<String, Confirmation> confirmationsByJob = new HashMap<>();

  public ResultConfirmer(
      Term term,
      WorkerSessions sessions,
      JobMonitor monitor,
      JobAborter aborter,
      RepairScheduler repair) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    this.aborter = aborter;
    this.repair = repair;
    blocks = term.getState().getBlocks();
  }

  void retainJobs(Collection<String> jobIds) {
    confirmationsByJob.keySet().retainAll(jobIds);
  }

  void confirmResult(JobRecord job) {
    Manifest result = JobStage.getLastStage(job).getRecord().getResult();
    // A recomputation replaces the result.
    confirmationsByJob.computeIfPresent(
        job.getId(), (_, earlier) -> earlier.result().equals(result) ? earlier : null);
    Confirmation confirmation =
        confirmationsByJob.computeIfAbsent(
            job.getId(),
            _ ->
                new Confirmation(
                    result,
                    sessions.startProbe(),
                    term.getLoop().nanoTime(),
                    new ArrayDeque<>(BlockTable.listBlockIds(result))));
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
        confirmationsByJob.remove(job.getId());
        term.proposeDecision(
            "completing " + job.getId(),
            LogEntry.newBuilder()
                .setEndJob(monitor.createEndCommand(job, JobState.JOB_STATE_COMPLETE)));
      }
    } else if (elapsedNanos > CONFIRMATION_TIMEOUT_NANOS && aborter.checkReadable(job, result)) {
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
}
