package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.RestoreRecord;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.coordinator.proto.UnknownDisk;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.HostDisks;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.WorkerInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What restored metadata does not know yet. It proves no absence of a block or an output until
 * every known machine has reported or is removed: each worker of the backup, and each disk that a
 * reporting worker has seen and the backup lacks.
 */
public final class RestoreState {
  private static final int MAX_PRINTED_NAMES = 20;

  /** 800 kB of a snapshot, and 50 days if 2,000 workers expire a day. */
  private static final int MAX_EXPIRED_DISK_COUNT = 100_000;

  private final WorkerTable workers;
  private final Set<Long> declaredIds = new TreeSet<>();
  private final Map<Long, String> hostsByUnknownDiskId = new TreeMap<>();

  /** Disks that were replaced, or removed with their host. Workers may still remember them. */
  private final Set<Long> retiredDiskIds = new TreeSet<>();

  /** Disks of the latest workers that have expired. This history knows them, so none is awaited. */
  private final SequencedSet<Long> expiredDiskIds = new LinkedHashSet<>();

  private final Set<String> removedHosts = new TreeSet<>();
  private long scope;
  private long firstScope;

  RestoreState(WorkerTable workers) {
    this.workers = workers;
  }

  /** Returns the lowest scope that follows the last restore entry, or 0 without one. */
  public long getScope() {
    return scope;
  }

  /**
   * Returns whether an export of this history has taken {@code generation} after the restore. One
   * restore has several entries if workers reveal scopes above those of its first.
   */
  boolean isAfterFirstEntry(long generation) {
    return firstScope > 0 && generation >= firstScope;
  }

  /** Returns whether there was a restore, and {@code generation} was taken before it. */
  boolean isBeforeFirstEntry(long generation) {
    return generation < firstScope;
  }

  public boolean containsDeclaredId(long restoreId) {
    return declaredIds.contains(restoreId);
  }

  /** Lists the workers and hosts that may hold any block, as {@code cluster remove} names them. */
  public List<String> listUnreportedNames() {
    return Stream.concat(streamUnreportedWorkers(), hostsByUnknownDiskId.values().stream())
        .distinct()
        .toList();
  }

  /** Counts the failure domains that have not reported. An unknown host counts as one. */
  long countUnreportedDomains() {
    return Stream.concat(
            workers.listWorkers().stream()
                .filter(WorkerRecord::getHasOutdatedInventory)
                .map(worker -> worker.getInfo().getFailureDomain()),
            hostsByUnknownDiskId.values().stream())
        .distinct()
        .count();
  }

  /** Lists those that may have unrecorded outputs. Any worker reports the outputs of its host. */
  List<String> listUnscannedNames() {
    Set<String> hosts = hostsByUnknownDiskId.isEmpty() ? Set.of() : workers.listHosts();
    return Stream.concat(
            streamUnreportedWorkers(),
            hostsByUnknownDiskId.values().stream().filter(host -> !hosts.contains(host)))
        .distinct()
        .toList();
  }

  private Stream<String> streamUnreportedWorkers() {
    return workers.listWorkers().stream()
        .filter(WorkerRecord::getHasOutdatedInventory)
        .map(worker -> worker.getInfo().getNodeId());
  }

  /** Returns the end of a message about the unreported {@code names}, with the remedies. */
  static String describeUnreported(List<String> names) {
    String printed = names.stream().limit(MAX_PRINTED_NAMES).collect(Collectors.joining(", "));
    return "workers that have not reported since the metadata was restored (%s%s); start them, or remove them with 'stagger cluster remove'"
        .formatted(
            printed,
            names.size() > MAX_PRINTED_NAMES
                ? " and %d more".formatted(names.size() - MAX_PRINTED_NAMES)
                : "");
  }

  /** Returns whether the registration of {@code nodeId} must list its outputs and known hosts. */
  public boolean needsReport(String nodeId) {
    WorkerRecord worker = workers.findWorker(nodeId);
    return worker == null
        ? scope > 0
        : worker.getHasOutdatedInventory()
            || hostsByUnknownDiskId.containsValue(worker.getInfo().getHost());
  }

  /** Call it before the workers are marked as unreported. */
  void recordEntry(List<Long> restoreIds, long nextScope) {
    if (!restoreIds.isEmpty() || listUnreportedNames().isEmpty()) {
      firstScope = nextScope;
    }
    scope = nextScope;
    declaredIds.addAll(restoreIds);
  }

  /** Call it once the worker is in the table. {@code previous} had its node id until then. */
  void recordRegistration(Registration registration, WorkerInfo previous) {
    WorkerInfo worker = registration.getWorker();
    if (!previous.getNodeId().isEmpty() && previous.getDiskId() != worker.getDiskId()) {
      retiredDiskIds.add(previous.getDiskId());
    }
    hostsByUnknownDiskId.remove(worker.getDiskId());
    expiredDiskIds.remove(worker.getDiskId());
    removedHosts.remove(worker.getHost());
    if (registration.getKnownHostsCount() == 0) {
      return;
    }
    Set<Long> memberDiskIds = workers.listDiskIds();
    for (HostDisks known : registration.getKnownHostsList()) {
      for (long diskId : known.getDiskIdsList()) {
        if (!memberDiskIds.contains(diskId)
            && !retiredDiskIds.contains(diskId)
            && !expiredDiskIds.contains(diskId)) {
          hostsByUnknownDiskId.put(diskId, known.getHost());
        }
      }
    }
  }

  void recordExpiry(long diskId) {
    expiredDiskIds.add(diskId);
    if (expiredDiskIds.size() > MAX_EXPIRED_DISK_COUNT) {
      expiredDiskIds.removeFirst();
    }
  }

  boolean hasUnknownDisks(String host) {
    return hostsByUnknownDiskId.containsValue(host);
  }

  /** Ends the wait for the unknown disks of {@code host}. Its registered workers stay. */
  void removeHost(String host) {
    hostsByUnknownDiskId.forEach((diskId, diskHost) -> {
      if (diskHost.equals(host)) {
        retiredDiskIds.add(diskId);
      }
    });
    hostsByUnknownDiskId.values().removeIf(host::equals);
    removedHosts.add(host);
  }

  public boolean isHostRemoved(String host) {
    return removedHosts.contains(host) && !hasUnknownDisks(host);
  }

  Snapshot.Builder addToSnapshot(Snapshot.Builder snapshot) {
    RestoreRecord.Builder stored =
        RestoreRecord.newBuilder()
            .setFirstScope(firstScope)
            .addAllDeclaredIds(declaredIds)
            .addAllRetiredDiskIds(retiredDiskIds)
            .addAllExpiredDiskIds(expiredDiskIds)
            .addAllRemovedHosts(removedHosts);
    hostsByUnknownDiskId.forEach((diskId, host) ->
        stored.addUnknownDisks(UnknownDisk.newBuilder().setDiskId(diskId).setHost(host)));
    return snapshot.setRollbackScope(scope).setRestore(stored);
  }

  void restoreSnapshot(Snapshot snapshot) {
    RestoreRecord stored = snapshot.getRestore();
    scope = snapshot.getRollbackScope();
    firstScope = stored.getFirstScope();
    declaredIds.addAll(stored.getDeclaredIdsList());
    retiredDiskIds.addAll(stored.getRetiredDiskIdsList());
    expiredDiskIds.addAll(stored.getExpiredDiskIdsList());
    removedHosts.addAll(stored.getRemovedHostsList());
    stored
        .getUnknownDisksList()
        .forEach(disk -> hostsByUnknownDiskId.put(disk.getDiskId(), disk.getHost()));
  }

  /** Replays the detection of a restore by an earlier release. */
  void setScope(long nextScope) {
    scope = nextScope;
  }
}
