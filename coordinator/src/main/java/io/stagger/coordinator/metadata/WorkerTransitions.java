package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecordMounts;
import io.stagger.coordinator.proto.ReplicaUpdate;
import io.stagger.coordinator.proto.ReplicaUpdates;
import io.stagger.coordinator.proto.SetExclusion;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.WorkerInfo;
import java.util.List;
import java.util.Set;

/**
 * Membership. A registration makes a worker up, a failure makes it down, and removal leaves a
 * tombstone. Expiry leaves none, so that the worker can return with its blocks. A new incarnation
 * replaces the old one, and counts as a holder only of the blocks that it reports.
 */
final class WorkerTransitions {
  private static final int MAX_RETIRED_INCARNATIONS = 8;

  private final ClusterState state;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final AttemptTransitions attempts;

  WorkerTransitions(ClusterState state, AttemptTransitions attempts) {
    this.state = state;
    workers = state.getWorkers();
    blocks = state.getBlocks();
    this.attempts = attempts;
  }

  void registerWorker(LogEntry entry) {
    Registration registration = entry.getRegisterWorker();
    WorkerInfo info = registration.getWorker();
    WorkerRecord found = workers.findWorker(info.getNodeId());
    WorkerRecord previous = found == null ? WorkerRecord.getDefaultInstance() : found;
    long previousIncarnation = previous.getInfo().getIncarnation();
    if (previousIncarnation != registration.getPreviousIncarnation()
        || workers.isUp(info.getIncarnation())) {
      return;
    }
    WorkerRecord.Builder worker =
        previous.toBuilder().setInfo(info).setUp(true).clearHasOutdatedInventory().clearMounts();
    if (registration.hasMounts()) {
      worker.setMounts(registration.getMounts());
    }
    if (found != null && previousIncarnation != info.getIncarnation()) {
      markDown(List.of(previousIncarnation));
      if (previous.getHasNotice()) {
        worker.clearHasNotice().clearDraining();
      }
      worker.clearExclusionReason();
      worker.clearRetiredIncarnations().addRetiredIncarnations(previousIncarnation);
      previous.getRetiredIncarnationsList().stream()
          .limit(MAX_RETIRED_INCARNATIONS)
          .forEach(worker::addRetiredIncarnations);
    }
    if (found != null
        && previous.getInfo().getDiskId() != info.getDiskId()
        && entry.getNewDiskEndsDrain()) {
      worker.clearDraining();
    }
    workers.putWorker(worker.build());
    if (state.getMetadataVersion() > 0) {
      new ExpiredHosts(workers).recordRegistration(info.getHost());
      state.getRestore().recordRegistration(registration, previous.getInfo());
    }
    state.getReplacements().recordRegistration(registration);
    blocks.replaceInventory(info.getNodeId(), registration.getInventoryList());
  }

  void recordMounts(RecordMounts command) {
    WorkerRecord worker = workers.findIncarnation(command.getIncarnation());
    if (worker != null) {
      workers.putWorker(worker.toBuilder().setMounts(command.getMounts()).build());
    }
  }

  void setExclusion(SetExclusion command) {
    for (long incarnation : command.getIncarnationsList()) {
      WorkerRecord worker = workers.findIncarnation(incarnation);
      if (worker != null) {
        workers.putWorker(worker.toBuilder().setExclusionReason(command.getReason()).build());
      }
    }
  }

  void markDown(List<Long> incarnations) {
    for (long incarnation : incarnations) {
      WorkerRecord worker = workers.findIncarnation(incarnation);
      if (worker != null) {
        workers.putWorker(worker.toBuilder().setUp(false).build());
      }
    }
    attempts.removeDownMembers();
  }

  /** Makes every worker register again, with what it holds. */
  void markAllUnreported() {
    List<Long> incarnations =
        workers.listWorkers().stream().map(worker -> worker.getInfo().getIncarnation()).toList();
    setInventoriesOutdated(incarnations, true);
    markDown(incarnations);
  }

  void drainWorker(String nodeId) {
    workers.putWorker(
        workers.getWorker(nodeId).toBuilder().setDraining(true).clearHasNotice().build());
  }

  void recordNotices(List<Long> incarnations) {
    for (long incarnation : incarnations) {
      WorkerRecord worker = workers.findIncarnation(incarnation);
      if (worker != null && !worker.getDraining()) {
        workers.putWorker(worker.toBuilder().setDraining(true).setHasNotice(true).build());
      }
    }
  }

  void expireWorkers(List<Long> incarnations) {
    for (long incarnation : incarnations) {
      WorkerRecord worker = workers.findIncarnation(incarnation);
      if (worker != null && WorkerTable.isExpirable(worker)) {
        blocks.replaceInventory(worker.getInfo().getNodeId(), Set.of());
        workers.removeWorker(worker.getInfo().getNodeId());
        new ExpiredHosts(workers).recordExpiry(worker);
        if (state.getMetadataVersion() >= 2) {
          state.getRestore().recordExpiry(worker.getInfo().getDiskId());
        }
      }
    }
  }

  void removeWorker(LogEntry entry) {
    String nodeId = entry.getRemoveWorker();
    if (workers.findWorker(nodeId) == null && state.getRestore().hasUnknownDisks(nodeId)) {
      state.getRestore().removeHost(nodeId);
      return;
    }
    WorkerRecord worker = workers.getWorker(nodeId);
    if (worker.getUp() && !(worker.getDraining() && !blocks.hasNeededCopy(nodeId))) {
      throw new StaggerException(
          ErrorCode.CONFLICT,
          "worker '" + nodeId + "' is up and not drained; drain it and wait for the state DRAINED");
    }
    markDown(List.of(worker.getInfo().getIncarnation()));
    blocks.replaceInventory(nodeId, Set.of());
    workers.removeWorker(nodeId);
    workers.addTombstone(worker.getInfo());
    if (state.getMetadataVersion() >= 2) {
      MountSharing.listUnsharedPaths(worker, workers.listWorkers())
          .forEach(path -> workers.recordRemovedPath(path, state.getEntryMillis()));
    }
  }

  void updateReplicas(ReplicaUpdates updates) {
    for (ReplicaUpdate update : updates.getUpdatesList()) {
      if (update.getUnreadable()) {
        blocks.markUnreadable(update.getBlock(), update.getIncarnation());
      } else {
        blocks.updateHolder(update.getBlock(), update.getIncarnation(), update.getPresent());
      }
    }
    setInventoriesOutdated(updates.getOutdatedIncarnationsList(), true);
    setInventoriesOutdated(updates.getConfirmedIncarnationsList(), false);
    if (updates.getRollbackScope() > 0) {
      state.getRestore().setScope(updates.getRollbackScope());
    }
  }

  private void setInventoriesOutdated(List<Long> incarnations, boolean isOutdated) {
    for (long incarnation : incarnations) {
      WorkerRecord worker = workers.findIncarnation(incarnation);
      if (worker != null) {
        workers.putWorker(worker.toBuilder().setHasOutdatedInventory(isOutdated).build());
      }
    }
  }
}
