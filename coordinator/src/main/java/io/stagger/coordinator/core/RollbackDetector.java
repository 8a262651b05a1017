package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.ReplicaUpdates;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.Rollback;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a worker that it has seen metadata that this leader lacks, as after a restore. Blocks may
 * have moved in that history, so the inventories of absent workers become outdated.
 */
final class RollbackDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  /** Covers a reboot, or an operator who starts the machines one after another. */
  private static final long FORGOTTEN_HOST_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();

  private final Term term;
  private final WorkerSessions sessions;
  private final JobAborter aborter;
  private final BooleanSupplier isStopped;
  private long expiryStartNanos;
  private boolean hasProposedOutdatedInventories;
  private boolean hasCommittedOutdatedInventories;

  RollbackDetector(
      Term term, WorkerSessions sessions, JobAborter aborter, BooleanSupplier isStopped) {
    this.term = term;
    this.sessions = sessions;
    this.aborter = aborter;
    this.isStopped = isStopped;
    expiryStartNanos = term.getLoop().nanoTime();
  }

  /** Returns whether this leader knows all that {@code heartbeat} echoes, and may act on it. */
  boolean verifyHeartbeat(Peer sender, Heartbeat heartbeat) {
    if (isKnown(heartbeat)) {
      confirmInventory(sender);
      expireForgottenHosts();
      return true;
    }
    // A deposed leader is behind its workers too, but no majority confirms it.
    term.awaitCurrentState(() -> {
      if (!isStopped.getAsBoolean() && !isKnown(heartbeat)) {
        List<JobRecord> jobs = listOutdatedJobs(heartbeat.getSeenPosition());
        jobs.forEach(this::failJob);
        markInventoriesOutdated();
        // The report lets the worker register, and ends its evidence, so it follows these entries.
        if (jobs.isEmpty() && hasCommittedOutdatedInventories) {
          reportRollback(sender, heartbeat);
        }
      }
    });
    return false;
  }

  /** One entry covers a term, since a worker that answers later has reported to this leader. */
  private void markInventoriesOutdated() {
    if (hasProposedOutdatedInventories) {
      return;
    }
    hasProposedOutdatedInventories = true;
    ReplicaUpdates.Builder updates =
        ReplicaUpdates.newBuilder().setRollbackScope(term.getState().getNextScope());
    term.getState().getWorkers().listWorkers().stream()
        .map(WorkerRecord::getInfo)
        .filter(worker -> !sessions.hasAnswered(worker, 0))
        .forEach(worker -> updates.addOutdatedIncarnations(worker.getIncarnation()));
    term.proposeEntry(
        LogEntry.newBuilder().setUpdateReplicas(updates),
        _ -> hasCommittedOutdatedInventories = true,
        _ -> hasProposedOutdatedInventories = false);
  }

  /** A registered process that has seen no lost history holds what this state says. */
  private void confirmInventory(Peer sender) {
    WorkerRecord worker = term.getState().getWorkers().findIncarnation(sender.incarnation());
    if (worker != null && worker.getUp() && worker.getHasOutdatedInventory()) {
      term.proposeDecision(
          "confirming the inventory of " + worker.getInfo().getNodeId(),
          LogEntry.newBuilder()
              .setUpdateReplicas(
                  ReplicaUpdates.newBuilder().addConfirmedIncarnations(sender.incarnation())));
    }
  }

  /** A host that the metadata lacks cannot be removed, so the wait for its blocks is bounded. */
  private void expireForgottenHosts() {
    long nowNanos = term.getLoop().nanoTime();
    if (nowNanos - expiryStartNanos > FORGOTTEN_HOST_TIMEOUT_NANOS) {
      expiryStartNanos = nowNanos;
      if (term.getState().getWorkers().listWorkers().stream()
          .anyMatch(worker -> worker.getForgottenHostsCount() > 0)) {
        term.proposeDecision(
            "ending the wait for hosts that the restored metadata lacks",
            LogEntry.newBuilder()
                .setUpdateReplicas(ReplicaUpdates.newBuilder().setClearsForgottenHosts(true)));
      }
    }
  }

  /**
   * Lists the active overwrites that may have ended in the lost history up to {@code seen}. Their
   * permission does not cover the outputs that were published after that end. Also lists the
   * unaccepted jobs, which would read their input again, and could give a confirmed id a second
   * result.
   */
  private List<JobRecord> listOutdatedJobs(HistoryPosition seen) {
    if (term.getState().containsPosition(seen)) {
      return List.of();
    }
    return term.getState().getJobs().listActiveJobs().stream()
        .filter(job -> {
          ExportOptions options = ExportOptions.parse(job.getSpec().getExport().getOptionsMap());
          return job.getSpec().hasExport()
              ? options.isPublishedByWorkers() && options.overwrite()
              : !job.getAccepted() && !job.getSpec().getListingOnly();
        })
        .filter(job -> JobTable.parseScope(job) < seen.getNextScope())
        .toList();
  }

  private void failJob(JobRecord job) {
    aborter.failJob(
        job,
        FailureKind.FAILURE_KIND_JOB_ERROR,
        job.getSpec().hasExport()
            ? "the metadata was rolled back, so %s may hold an output that is newer than this export; check it, and export again to replace it"
                .formatted(job.getSpec().getExport().getLocation())
            : "the metadata was rolled back, so this job may already have run on input that has since changed; submit it again");
  }

  private boolean isKnown(Heartbeat heartbeat) {
    return term.getState().containsPosition(heartbeat.getSeenPosition())
        && (heartbeat.getTerm() < term.getNumber()
            || (heartbeat.getTerm() == term.getNumber()
                && heartbeat.getProbe() <= sessions.getProbe()));
  }

  private void reportRollback(Peer worker, Heartbeat heartbeat) {
    expiryStartNanos = term.getLoop().nanoTime();
    LOG.warn(
        "Worker {} has seen metadata that the coordinators have lost; see docs/coordinators.md",
        heartbeat.getNodeId());
    Rollback.Builder rollback =
        Rollback.newBuilder()
            .setSeenPosition(heartbeat.getSeenPosition())
            .setCurrentPosition(
                HistoryPosition.newBuilder()
                    .setNextScope(term.getState().getNextScope())
                    .setStateVersion(term.getState().getVersion()));
    term.sendMessage(worker, LeaderMessage.newBuilder().setRollback(rollback));
  }
}
