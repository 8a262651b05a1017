package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The registered workers, each with its current incarnation. */
public final class WorkerTable {
  /** Sorts worker-2 before worker-10. */
  private static final Comparator<String> NAME_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /** The order of an attempt's workers. */
  public static final Comparator<WorkerInfo> ATTEMPT_ORDER =
      Comparator.comparing(WorkerInfo::getFailureDomain, NAME_ORDER)
          .thenComparing(WorkerInfo::getNodeId, NAME_ORDER);

  private final Map<String, WorkerRecord> byNodeId = new TreeMap<>();
  private final Map<Long, WorkerRecord> byIncarnation = new HashMap<>();
  private final Set<WorkerInfo> tombstones = new LinkedHashSet<>();
  private final Map<String, Long> removalMillisByPath = new TreeMap<>();

  private Consumer<String> stateListener = _ -> {};

  /** {@code listener} gets the node id of each worker whose state or failure domain has changed. */
  void setStateListener(Consumer<String> listener) {
    stateListener = listener;
  }

  /** After a restore, a worker that has not reported may hold any block or output. */
  public static boolean isExpirable(WorkerRecord worker) {
    return worker.getInfo().getIsEphemeral()
        && !worker.getUp()
        && !worker.getHasOutdatedInventory();
  }

  public static int countFailureDomains(Collection<WorkerInfo> workers) {
    return (int) workers.stream().map(WorkerInfo::getFailureDomain).distinct().count();
  }

  public Collection<WorkerRecord> listWorkers() {
    return Collections.unmodifiableCollection(byNodeId.values());
  }

  /** Lists the workers that may get new stages and copies. */
  public List<WorkerInfo> listSchedulable() {
    return byNodeId.values().stream()
        .filter(worker -> worker.getUp() && !worker.getDraining())
        .map(WorkerRecord::getInfo)
        .toList();
  }

  /** Lists the disks of the present and the removed workers. */
  Set<Long> listDiskIds() {
    return Stream.concat(byNodeId.values().stream().map(WorkerRecord::getInfo), tombstones.stream())
        .map(WorkerInfo::getDiskId)
        .collect(Collectors.toSet());
  }

  public @Nullable WorkerRecord findWorker(String nodeId) {
    return byNodeId.get(nodeId);
  }

  public WorkerRecord getWorker(String nodeId) {
    WorkerRecord worker = byNodeId.get(nodeId);
    if (worker == null) {
      throw new StaggerException(ErrorCode.NOT_FOUND, "worker '" + nodeId + "' does not exist");
    }
    return worker;
  }

  /** Returns null for an incarnation that has been replaced. */
  public @Nullable WorkerRecord findIncarnation(long incarnation) {
    return byIncarnation.get(incarnation);
  }

  public Set<String> listHosts() {
    return listWorkers().stream()
        .map(worker -> worker.getInfo().getHost())
        .collect(Collectors.toSet());
  }

  public boolean isUp(long incarnation) {
    WorkerRecord worker = byIncarnation.get(incarnation);
    return worker != null && worker.getUp();
  }

  /** Returns 0 if no mounts of {@code incarnation} are recorded. */
  public long getMountsVersion(long incarnation) {
    WorkerRecord worker = byIncarnation.get(incarnation);
    return worker == null ? 0 : worker.getMounts().getVersion();
  }

  /** Returns whether {@code worker} was removed. With a new disk, its node id is a new worker. */
  public boolean isRemoved(WorkerInfo worker) {
    return tombstones.contains(createTombstone(worker));
  }

  /** Returns whether the last worker with {@code nodeId} was removed. */
  public boolean isNodeRemoved(String nodeId) {
    return !byNodeId.containsKey(nodeId)
        && tombstones.stream().anyMatch(tombstone -> tombstone.getNodeId().equals(nodeId));
  }

  void addTombstone(WorkerInfo worker) {
    tombstones.add(createTombstone(worker));
  }

  /** Notes that a removed machine had a file system of its own at {@code path}. */
  void recordRemovedPath(String path, long removalMillis) {
    removalMillisByPath.merge(path, removalMillis, Math::max);
  }

  Map<String, Long> getRemovalMillisByPath() {
    return Collections.unmodifiableMap(removalMillisByPath);
  }

  List<WorkerInfo> listTombstones() {
    return List.copyOf(tombstones);
  }

  private static WorkerInfo createTombstone(WorkerInfo worker) {
    return WorkerInfo.newBuilder()
        .setNodeId(worker.getNodeId())
        .setDiskId(worker.getDiskId())
        .build();
  }

  void putWorker(WorkerRecord worker) {
    // The logs of earlier releases register removed workers again.
    tombstones.remove(createTombstone(worker.getInfo()));
    WorkerRecord previous = findWorker(worker.getInfo().getNodeId());
    removeWorker(worker.getInfo().getNodeId());
    byNodeId.put(worker.getInfo().getNodeId(), worker);
    byIncarnation.put(worker.getInfo().getIncarnation(), worker);
    if (previous != null
        && (previous.getUp() != worker.getUp()
            || previous.getDraining() != worker.getDraining()
            || !previous
                .getInfo()
                .getFailureDomain()
                .equals(worker.getInfo().getFailureDomain()))) {
      stateListener.accept(worker.getInfo().getNodeId());
    }
  }

  void removeWorker(String nodeId) {
    WorkerRecord removed = byNodeId.remove(nodeId);
    if (removed != null) {
      byIncarnation.remove(removed.getInfo().getIncarnation());
    }
  }

  /** A job's shares follow the workers' memory, so all of it counts. */
  public static long computeMemoryCapacity(List<WorkerInfo> workers) {
    return workers.stream().mapToLong(WorkerInfo::getMemoryBytes).sum();
  }

  /** The capacity in metadata version 0, whose jobs have equal shares. */
  static long computeEqualShareCapacity(List<WorkerInfo> workers) {
    return workers.size() * workers.stream().mapToLong(WorkerInfo::getMemoryBytes).min().orElse(0);
  }
}
