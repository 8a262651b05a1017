package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.ReplicaUpdate;
import io.stagger.coordinator.proto.ReplicaUpdates;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.SurplusCopy;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects copies beyond the durable two for deletion, only while full disks block a job or repair.
 *
 * <p>A copy is first committed as unreadable, so that no drain, repair or completion counts it. Its
 * worker stays a holder until it reports the deletion, which it makes only after the remaining
 * holders have verified their copies. If one fails, {@link RepairScheduler} recovers the copy.
 */
final class SurplusCopyPolicy {
  /** Exceeds the age of the free space in a heartbeat. */
  private static final int TICKS_PER_SCAN = 20;

  private record Candidate(BlockId block, long incarnation, int newerCopyCount) {}

  private final Term term;
  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private long tickCount;
  private boolean isProposing;

  SurplusCopyPolicy(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    blocks = term.getState().getBlocks();
  }

  /** Frees space on the workers that have less than {@code requiredFreeBytes}. */
  void onTick(long requiredFreeBytes) {
    if (requiredFreeBytes == 0 || isProposing || ++tickCount % TICKS_PER_SCAN != 0) {
      return;
    }
    List<ReplicaUpdate> updates = selectSurplusCopies(requiredFreeBytes);
    if (updates.isEmpty()) {
      requestDeletions();
      return;
    }
    isProposing = true;
    term.proposeEntry(
        LogEntry.newBuilder().setUpdateReplicas(ReplicaUpdates.newBuilder().addAllUpdates(updates)),
        _ -> {
          isProposing = false;
          requestDeletions();
        },
        _ -> isProposing = false);
  }

  /**
   * Selects at most one copy of each block. The newest go first, because manifests and backups name
   * the original holders.
   */
  private List<ReplicaUpdate> selectSurplusCopies(long requiredFreeBytes) {
    List<Candidate> candidates = new ArrayList<>();
    blocks.listBlocks().forEach(block -> candidates.addAll(listCandidates(block)));
    candidates.sort(Comparator.comparingInt(Candidate::newerCopyCount));
    Map<Long, Long> freeBytesByIncarnation = new HashMap<>();
    Map<BlockId, ReplicaUpdate> updates = new LinkedHashMap<>();
    for (Candidate copy : candidates) {
      long freeBytes =
          freeBytesByIncarnation.getOrDefault(
              copy.incarnation(), sessions.getLastHeartbeat(copy.incarnation()).getFreeDiskBytes());
      if (freeBytes < requiredFreeBytes && !updates.containsKey(copy.block())) {
        freeBytesByIncarnation.put(copy.incarnation(), freeBytes + blocks.getLength(copy.block()));
        updates.put(
            copy.block(),
            ReplicaUpdate.newBuilder()
                .setBlock(copy.block())
                .setIncarnation(copy.incarnation())
                .setUnreadable(true)
                .build());
      }
    }
    return List.copyOf(updates.values());
  }

  /** Lists each copy without which {@code block} is still in enough failure domains. */
  private List<Candidate> listCandidates(BlockId block) {
    List<WorkerInfo> holders = listResponsiveHolders(block).reversed();
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < holders.size(); index++) {
      List<WorkerInfo> otherHolders = new ArrayList<>(holders);
      WorkerInfo holder = otherHolders.remove(index);
      if (selectRemainingHolders(otherHolders).size() == BlockClient.DURABLE_COPY_COUNT) {
        candidates.add(new Candidate(block, holder.getIncarnation(), index));
      }
    }
    return candidates;
  }

  /** Uses only committed state, so it also repeats lost requests and those of earlier leaders. */
  private void requestDeletions() {
    for (BlockId block : blocks.listBlocks()) {
      List<WorkerRecord> readableHolders = blocks.listReadableHolders(block);
      blocks.listHolders(block).stream()
          .filter(holder -> holder.getUp() && !readableHolders.contains(holder))
          .forEach(holder -> requestDeletion(holder.getInfo(), block));
    }
  }

  private void requestDeletion(WorkerInfo holder, BlockId block) {
    SurplusCopy.Builder surplus =
        SurplusCopy.newBuilder()
            .setBlock(blocks.describeBlock(block))
            .addAllRemainingHolders(selectRemainingHolders(listResponsiveHolders(block)));
    term.sendMessage(Peer.of(holder), LeaderMessage.newBuilder().setSurplusCopy(surplus));
  }

  private List<WorkerInfo> listResponsiveHolders(BlockId block) {
    return blocks.listReadableHolders(block).stream()
        .filter(holder -> holder.getUp() && !holder.getDraining())
        .map(WorkerRecord::getInfo)
        .filter(sessions::isResponsive)
        .toList();
  }

  /** Returns the first of {@code holders} in each of the first two failure domains. */
  private static List<WorkerInfo> selectRemainingHolders(List<WorkerInfo> holders) {
    Map<String, WorkerInfo> holdersByDomain = new LinkedHashMap<>();
    holders.forEach(holder -> holdersByDomain.putIfAbsent(holder.getFailureDomain(), holder));
    return holdersByDomain.values().stream().limit(BlockClient.DURABLE_COPY_COUNT).toList();
  }
}
