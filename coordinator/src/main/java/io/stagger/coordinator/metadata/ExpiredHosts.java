package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.MountTable;
import io.stagger.transport.proto.WorkerInfo;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps one record for all expired hosts that may have had files of their own. It is a worker that
 * is down, with the mounts of all of them, so every check of an input still finds a host absent.
 * Only an operator, or the return of all those hosts, removes it.
 */
final class ExpiredHosts {
  static final String NODE_ID = "expired-hosts";

  private static final String LOCAL_CLUSTER_HOST = "127.0.0.1";
  private static final int MAX_HOST_COUNT = 1_000;

  /** Stands for the hosts beyond {@link #MAX_HOST_COUNT}. No host has this name. */
  private static final String OTHER_HOSTS = "*";

  /** The identity of a path that the hosts did not share. */
  private static final long UNSHARED_IDENTITY = -1;

  private final WorkerTable workers;

  ExpiredHosts(WorkerTable workers) {
    this.workers = workers;
  }

  /** Call it once {@code expired} has left the table. */
  void recordExpiry(WorkerRecord expired) {
    if (!mayHaveOwnFiles(expired)) {
      return;
    }
    WorkerRecord previous = workers.findWorker(NODE_ID);
    WorkerRecord.Builder record =
        previous != null
            ? previous.toBuilder()
            : WorkerRecord.newBuilder()
                .setInfo(
                    WorkerInfo.newBuilder()
                        .setNodeId(NODE_ID)
                        .setHost(NODE_ID)
                        .setFailureDomain(NODE_ID))
                .setDraining(true)
                .setMounts(expired.getMounts());
    if (record.hasMounts() && expired.hasMounts()) {
      record.setMounts(mergeMounts(record.getMounts(), expired.getMounts()));
    } else {
      record.clearMounts();
    }
    String host =
        record.getExpiredHostsCount() < MAX_HOST_COUNT ? expired.getInfo().getHost() : OTHER_HOSTS;
    if (!record.getExpiredHostsList().contains(host)) {
      record.addExpiredHosts(host);
    }
    workers.putWorker(record.build());
  }

  /** A host with a registered worker answers for its own files again. */
  void recordRegistration(String host) {
    WorkerRecord record = workers.findWorker(NODE_ID);
    if (record == null || !record.getExpiredHostsList().contains(host)) {
      return;
    }
    WorkerRecord.Builder reduced = record.toBuilder().clearExpiredHosts();
    record.getExpiredHostsList().stream()
        .filter(other -> !other.equals(host))
        .forEach(reduced::addExpiredHosts);
    if (reduced.getExpiredHostsCount() == 0) {
      workers.removeWorker(NODE_ID);
    } else {
      workers.putWorker(reduced.build());
    }
  }

  private boolean mayHaveOwnFiles(WorkerRecord expired) {
    String host = expired.getInfo().getHost();
    if (host.equals(LOCAL_CLUSTER_HOST) || workers.listHosts().contains(host)) {
      return false;
    }
    Set<Map.Entry<String, Long>> remainingMounts = new HashSet<>();
    workers.listWorkers().stream()
        .filter(WorkerRecord::getUp)
        .forEach(worker ->
            remainingMounts.addAll(worker.getMounts().getIdentitiesByPathMap().entrySet()));
    return !expired.hasMounts()
        || !remainingMounts.containsAll(expired.getMounts().getIdentitiesByPathMap().entrySet());
  }

  private static MountTable mergeMounts(MountTable first, MountTable second) {
    Map<String, Long> merged = new TreeMap<>(first.getIdentitiesByPathMap());
    merged.putAll(second.getIdentitiesByPathMap());
    merged.replaceAll((path, identity) ->
        identity.equals(first.getIdentitiesByPathMap().get(path))
                && second.containsIdentitiesByPath(path)
            ? identity
            : UNSHARED_IDENTITY);
    return MountTable.newBuilder().putAllIdentitiesByPath(merged).build();
  }
}
