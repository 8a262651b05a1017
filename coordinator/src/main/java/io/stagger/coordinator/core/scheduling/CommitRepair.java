package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.storage.BlockClient;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CopyRequest;
import io.stagger.transport.proto.CopyResult;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives a second copy to each block of one pending commit that has lost a holder. */
final class CommitRepair {
  private static final long COPY_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();
  private static final int MAX_COPIES_PER_TARGET = 4;
  private static final int MAX_FAILURE_COUNT = 3;

  private static final class Repair {
    private final Set<WorkerInfo> failedTargets = new HashSet<>();
    private @Nullable WorkerInfo target;
    private long startNanos;

    /** The incarnation whose finished copy the manifest does not name yet, or 0. */
    private long newHolder;
  }

  private final Term term;
  private final WorkerSessions sessions;
  private final BlockTable blocks;
  private final Map<BlockId, Repair> repairs = new HashMap<>();

  CommitRepair(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    blocks = term.getState().getBlocks();
  }

  void recordResult(long incarnation, CopyResult result) {
    Repair repair = repairs.get(result.getBlock());
    if (repair == null || repair.target == null || repair.target.getIncarnation() != incarnation) {
      return;
    }
    if (result.getSynced()) {
      repair.newHolder = incarnation;
    } else {
      repair.failedTargets.add(repair.target);
    }
    repair.target = null;
  }

  /** Returns {@code manifest} with the holders that have finished a copy since the last call. */
  Manifest addHolders(Manifest manifest) {
    Manifest.Builder repaired = manifest.toBuilder();
    for (int index = 0; index < manifest.getEntriesCount(); index++) {
      Repair repair = repairs.get(manifest.getEntries(index).getBlock().getId());
      if (repair != null && repair.newHolder != 0) {
        repaired.getEntriesBuilder(index).getBlockBuilder().addHolders(repair.newHolder);
      }
    }
    repairs.values().forEach(repair -> repair.newHolder = 0);
    return repaired.build();
  }

  /** Requests the missing copies of {@code manifest}. Returns false if one cannot be made. */
  boolean tryRequestCopies(Manifest manifest) {
    List<WorkerInfo> workers =
        sessions.listResponsive().stream()
            .filter(worker -> !sessions.isLate(worker, LateWorkerPolicy.MIN_SILENCE))
            .toList();
    long nowNanos = term.getLoop().nanoTime();
    Map<WorkerInfo, Integer> copyCounts = new HashMap<>();
    for (Repair repair : repairs.values()) {
      WorkerInfo target = repair.target;
      if (target != null
          && (nowNanos - repair.startNanos > COPY_TIMEOUT_NANOS || !workers.contains(target))) {
        repair.failedTargets.add(target);
        repair.target = null;
      } else if (target != null) {
        copyCounts.merge(target, 1, Integer::sum);
      }
    }
    return manifest.getEntriesList().stream()
        .map(ManifestEntry::getBlock)
        .filter(block -> !blocks.isReferenced(block.getId()))
        .allMatch(block -> tryRequestCopy(block, workers, copyCounts));
  }

  private boolean tryRequestCopy(
      BlockRef block, List<WorkerInfo> workers, Map<WorkerInfo, Integer> copyCounts) {
    List<WorkerInfo> holders = blocks.listLiveHolders(block);
    if (WorkerTable.countFailureDomains(holders) >= BlockClient.DURABLE_COPY_COUNT) {
      return true;
    }
    Repair repair = repairs.computeIfAbsent(block.getId(), _ -> new Repair());
    if (holders.isEmpty() || repair.failedTargets.size() >= MAX_FAILURE_COUNT) {
      return false;
    } else if (repair.target != null || repair.newHolder != 0) {
      return true;
    }
    WorkerInfo target =
        workers.stream()
            .filter(worker ->
                !worker.getFailureDomain().equals(holders.getFirst().getFailureDomain())
                    && !repair.failedTargets.contains(worker)
                    && term.getState().getCuts().canReachAny(worker, holders))
            .min(Comparator.comparingInt(worker -> copyCounts.getOrDefault(worker, 0)))
            .orElse(null);
    if (target != null && copyCounts.getOrDefault(target, 0) < MAX_COPIES_PER_TARGET) {
      copyCounts.merge(target, 1, Integer::sum);
      repair.target = target;
      repair.startNanos = term.getLoop().nanoTime();
      term.sendMessage(
          Peer.of(target),
          LeaderMessage.newBuilder()
              .setCopy(CopyRequest.newBuilder().setBlock(block).addAllHolders(holders)));
    }
    return target != null;
  }
}
