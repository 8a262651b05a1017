package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.transport.HistoryPositions;
import io.stagger.transport.proto.DiskChange;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.proto.LostDisk;

/**
 * Dates each disk loss with the entry that records it. A replacement that a lost history had
 * already recorded is no later than that history's last {@code DiskChange}, and gets its date. See
 * journal/restore-redates-disk-loss.md.
 */
final class LossDating {
  private final ScopeAllocator scopes;
  private DiskChange lastChange = DiskChange.getDefaultInstance();
  private HistoryPosition foreignPosition = HistoryPosition.getDefaultInstance();

  LossDating(ScopeAllocator scopes) {
    this.scopes = scopes;
  }

  DiskChange getLastChange() {
    return lastChange;
  }

  /** Gives {@code disk} the date of {@code entry}. */
  LostDisk.Builder dateLoss(LostDisk.Builder disk, LogEntry entry) {
    disk.setLossMillis(entry.getTimeMillis())
        .clearHasReportedTime()
        .clearEstimatedHosts()
        .clearMillisByHost()
        .putAllMillisByHost(entry.getMillisByHostMap());
    // The entries of earlier releases have no host times.
    if (entry.getMillisByHostCount() > 0) {
      disk.setPosition(
          HistoryPosition.newBuilder()
              .setNextScope(scopes.getNextScope())
              .setStateVersion(scopes.getVersion()));
      lastChange =
          DiskChange.newBuilder()
              .setPosition(disk.getPosition())
              .setLeaderMillis(entry.getTimeMillis())
              .build();
    }
    return disk;
  }

  /** As {@link #dateLoss}, unless {@code entry} registers a disk that has replaced these before. */
  LostDisk.Builder dateReplacement(LostDisk.Builder disk, WorkerTable workers, LogEntry entry) {
    dateLoss(disk, entry);
    DiskChange change = entry.getRegisterWorker().getDiskChange();
    // The disk was then a member on this host, and the host has used no other disk since.
    if (isForeign(change)
        && !HistoryPositions.isBefore(change.getPosition(), foreignPosition)
        && change.getHost().equals(disk.getHost())
        && workers.listWorkers().stream()
            .filter(worker -> worker.getInfo().getHost().equals(disk.getHost()))
            .allMatch(
                worker -> worker.getRegistrationScope() <= change.getPosition().getNextScope())) {
      disk.setHasReportedTime(true)
          .setPosition(change.getPosition())
          .setLossMillis(change.getLeaderMillis())
          .clearMillisByHost()
          .putMillisByHost(change.getHost(), change.getHostMillis());
    }
    return disk;
  }

  void recordReport(DiskChange change) {
    if (isForeign(change) && HistoryPositions.isBefore(foreignPosition, change.getPosition())) {
      foreignPosition = change.getPosition();
    }
  }

  /** Returns whether a later change may have brought back the disks of {@code disk} for a time. */
  boolean isOutdated(LostDisk disk) {
    return disk.getHasReportedTime()
        && HistoryPositions.isBefore(disk.getPosition(), foreignPosition);
  }

  private boolean isForeign(DiskChange change) {
    return change.hasPosition() && !scopes.containsPosition(change.getPosition());
  }

  Snapshot.Builder createSnapshot() {
    return Snapshot.newBuilder()
        .setDiskChange(lastChange)
        .setForeignChangePosition(foreignPosition);
  }

  void restoreSnapshot(Snapshot snapshot) {
    lastChange = snapshot.getDiskChange();
    foreignPosition = snapshot.getForeignChangePosition();
  }
}
