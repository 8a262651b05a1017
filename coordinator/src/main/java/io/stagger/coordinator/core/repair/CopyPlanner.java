package io.stagger.coordinator.core.repair;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Plans the deletions and moves of copies that free disk space. An instance serves one plan, and
 * tracks the free space that each worker would have after it.
 */
public final class CopyPlanner {
  /** Bounds the cost of a plan on a large cluster. */
  private static final int MAX_MOVE_TARGETS = 16;

  record Copy(BlockId block, WorkerInfo holder) {}

  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private final Map<Long, Long> gainedBytesByIncarnation = new HashMap<>();
  private final Map<String, Long> storedBytesByHost = new HashMap<>();
  private final Comparator<WorkerInfo> freeSpaceOrder =
      Comparator.comparingLong(this::computeFreeBytes);

  /** The copies that running iterations probably map, whose deletion would free nothing yet. */
  private final Set<Copy> homeCopies = new HashSet<>();

  public CopyPlanner(ClusterState state, WorkerSessions sessions) {
    blocks = state.getBlocks();
    this.sessions = sessions;
    state.getJobs().listRunningStages().stream()
        .filter(stage -> stage.getKind() == StageKind.STAGE_KIND_ITERATE)
        .forEach(this::addHomeCopies);
  }

  private void addHomeCopies(JobStage stage) {
    List<BlockRef> unitBlocks = BlockTable.listUnitBlocks(stage.getSource());
    SlotTable slots = stage.getSlots();
    int[] homes = stage.getUnitSlots().homes();
    for (int unit = 0; unit < Math.min(homes.length, unitBlocks.size()); unit++) {
      homeCopies.add(new Copy(unitBlocks.get(unit).getId(), slots.getWorker(homes[unit])));
    }
  }

  /** Returns the space, by incarnation, that the deletion of all surplus copies would free. */
  public Map<Long, Long> sumSurplusBytes() {
    selectDeletions(Long.MAX_VALUE);
    return gainedBytesByIncarnation;
  }

  /**
   * Selects surplus copies on the workers that have less than {@code requiredFreeBytes}, from the
   * fullest holder of each block. Of equal ones the newest goes, because manifests name the others.
   */
  List<Copy> selectDeletions(long requiredFreeBytes) {
    List<Copy> deletions = new ArrayList<>();
    for (BlockId block : blocks.listBlocks()) {
      List<WorkerInfo> holders = new ArrayList<>(listResponsiveHolders(block).reversed());
      while (holders.size() > BlockClient.DURABLE_COPY_COUNT) {
        List<WorkerInfo> candidates =
            holders.stream().filter(holder -> isSurplus(holder, holders)).toList();
        Optional<WorkerInfo> fullest = findFullestHolder(block, candidates, requiredFreeBytes);
        if (fullest.isEmpty()) {
          break;
        }
        holders.remove(fullest.get());
        addFreeBytes(fullest.get(), blocks.getLength(block));
        deletions.add(new Copy(block, fullest.get()));
      }
    }
    return deletions;
  }

  /**
   * Selects new copies that make one surplus on a worker with less than {@code requiredFreeBytes}.
   * Each leaves its target at least as much space as that worker, so no block moves back.
   */
  List<Copy> selectMoves(long requiredFreeBytes) {
    addPendingFreeBytes();
    List<WorkerInfo> targets =
        sessions.listResponsive().stream()
            .sorted(freeSpaceOrder.reversed())
            .limit(MAX_MOVE_TARGETS)
            .toList();
    List<Copy> moves = new ArrayList<>();
    for (BlockId block : blocks.listBlocks()) {
      List<WorkerInfo> holders = listResponsiveHolders(block);
      Optional<WorkerInfo> source = findFullestHolder(block, holders, requiredFreeBytes);
      if (source.isEmpty()
          || isUnrecoverable(source.get())
          || !isDurable(holders)
          || !listUncountedHolders(block).isEmpty()) {
        continue;
      }
      long fileBytes = DiskSpace.estimateFileBytes(blocks.getLength(block));
      Set<String> usedDomains = blocks.listSchedulableDomains(block);
      targets.stream()
          .filter(target -> !usedDomains.contains(target.getFailureDomain()))
          .max(freeSpaceOrder)
          .filter(target ->
              computeFreeBytes(target) - fileBytes >= computeFreeBytes(source.get()) + fileBytes)
          .ifPresent(target -> {
            addFreeBytes(source.get(), blocks.getLength(block));
            addFreeBytes(target, -fileBytes);
            moves.add(new Copy(block, target));
          });
    }
    return moves;
  }

  /** Lists the holders that are up, but whose copies are unreadable or selected for deletion. */
  List<WorkerInfo> listUncountedHolders(BlockId block) {
    List<WorkerRecord> readableHolders = blocks.listReadableHolders(block);
    return blocks.listHolders(block).stream()
        .filter(holder -> holder.getUp() && !readableHolders.contains(holder))
        .map(WorkerRecord::getInfo)
        .toList();
  }

  /** Returns the first responsive holder in each of the first two failure domains. */
  List<WorkerInfo> selectRemainingHolders(BlockId block) {
    Map<String, WorkerInfo> holdersByDomain = new LinkedHashMap<>();
    listResponsiveHolders(block)
        .forEach(holder -> holdersByDomain.putIfAbsent(holder.getFailureDomain(), holder));
    return holdersByDomain.values().stream().limit(BlockClient.DURABLE_COPY_COUNT).toList();
  }

  /** Adds the space of selected copies, and of deleted ones that a job still maps. */
  private void addPendingFreeBytes() {
    for (BlockId block : blocks.listBlocks()) {
      listUncountedHolders(block).stream()
          .filter(holder -> isDeletable(block, holder))
          .forEach(holder -> addFreeBytes(holder, blocks.getLength(block)));
    }
    for (WorkerInfo worker : sessions.listResponsive()) {
      addFreeBytes(worker, sumDeletedMappingBytes(worker));
    }
  }

  private long sumDeletedMappingBytes(WorkerInfo worker) {
    return getHeartbeat(worker).getAttemptsList().stream()
        .mapToLong(AttemptReport::getDeletedMappingBytes)
        .sum();
  }

  /** Returns whether the disk would stay in its reserve after its host has deleted every block. */
  private boolean isUnrecoverable(WorkerInfo worker) {
    long freeBytes = getHeartbeat(worker).getFreeDiskBytes();
    return freeBytes < 0 && freeBytes + sumStoredBytes(worker.getHost()) <= 0;
  }

  private long sumStoredBytes(String host) {
    if (storedBytesByHost.isEmpty()) {
      for (WorkerInfo worker : sessions.listResponsive()) {
        storedBytesByHost.merge(worker.getHost(), sumDeletedMappingBytes(worker), Long::sum);
      }
      for (BlockId block : blocks.listBlocks()) {
        for (WorkerRecord holder : blocks.listHolders(block)) {
          storedBytesByHost.merge(holder.getInfo().getHost(), blocks.getLength(block), Long::sum);
        }
      }
    }
    return storedBytesByHost.getOrDefault(host, 0L);
  }

  /**
   * Orders the holders in their reserve last, since their first moves make nothing writable. Moves
   * and deletions share the order, so that a move frees the space of its own source.
   */
  private Optional<WorkerInfo> findFullestHolder(
      BlockId block, List<WorkerInfo> holders, long requiredFreeBytes) {
    return holders.stream()
        .filter(
            holder -> isDeletable(block, holder) && computeFreeBytes(holder) < requiredFreeBytes)
        .min(
            Comparator.comparing(this::isUnrecoverable)
                .thenComparing(holder -> getHeartbeat(holder).getFreeDiskBytes() < 0)
                .thenComparing(holder -> homeCopies.contains(new Copy(block, holder)))
                .thenComparing(freeSpaceOrder));
  }

  private boolean isDeletable(BlockId block, WorkerInfo holder) {
    return block.getScope() >= getHeartbeat(holder).getFirstCollectableScope();
  }

  private static boolean isSurplus(WorkerInfo holder, List<WorkerInfo> holders) {
    return isDurable(holders.stream().filter(other -> !other.equals(holder)).toList());
  }

  private static boolean isDurable(List<WorkerInfo> holders) {
    return WorkerTable.countFailureDomains(holders) >= BlockClient.DURABLE_COPY_COUNT;
  }

  private List<WorkerInfo> listResponsiveHolders(BlockId block) {
    return blocks.listReadableHolders(block).stream()
        .filter(holder -> holder.getUp() && !holder.getDraining())
        .map(WorkerRecord::getInfo)
        .filter(sessions::isResponsive)
        .toList();
  }

  private long computeFreeBytes(WorkerInfo worker) {
    return getHeartbeat(worker).getFreeDiskBytes()
        + gainedBytesByIncarnation.getOrDefault(worker.getIncarnation(), 0L);
  }

  private void addFreeBytes(WorkerInfo worker, long byteCount) {
    gainedBytesByIncarnation.merge(worker.getIncarnation(), byteCount, Long::sum);
  }

  private Heartbeat getHeartbeat(WorkerInfo worker) {
    return sessions.getLastHeartbeat(worker.getIncarnation());
  }
}
