package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.ReplicaUpdate;
import io.stagger.coordinator.proto.ReplicaUpdates;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CopyRequest;
import io.stagger.transport.proto.CopyResult;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Restores missing copies, and gives final results their third, at a bounded rate per worker. It
 * waits for no job and no joining worker. The blocks with the fewest safe copies go first, and each
 * failed attempt counts as a copy, so that blocks which keep failing cannot take every slot.
 */
final class RepairScheduler {
  private static final int RESULT_COPY_COUNT = 3;
  private static final int TICKS_PER_SCAN = 10;
  private static final int MAX_COPIES_PER_TARGET = 2;
  private static final long COPY_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Leaves the disks to the export that usually follows completion. */
  private static final long THIRD_COPY_DELAY_MILLIS = 2_000;

  private record Copy(WorkerInfo target, long startNanos) {}

  /** The copies of one block that have started since its last successful one. */
  private static final class Attempts {
    private int count;

    /** No target is tried again before every other one. */
    private final Set<WorkerInfo> triedTargets = new HashSet<>();
  }

  private final Term term;
  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private final RandomGenerator random;
  private final Set<BlockId> queuedBlocks = new LinkedHashSet<>();
  private final List<CopyPlanner.Copy> queuedMoves = new ArrayList<>();
  private final Map<BlockId, Copy> runningCopies = new HashMap<>();
  private final Map<BlockId, Attempts> attemptsByBlock = new HashMap<>();
  private final Set<ReplicaUpdate> unproposedUpdates = new LinkedHashSet<>();
  private long tickCount;
  private long healthyVersion = -1;
  private long requiredFreeBytes;

  RepairScheduler(Term term, WorkerSessions sessions, RandomGenerator random) {
    this.term = term;
    this.sessions = sessions;
    this.random = random;
    blocks = term.getState().getBlocks();
  }

  /** Returns the size of the second copies that no disk had space for at the last scan. */
  long getRequiredFreeBytes() {
    return requiredFreeBytes;
  }

  /** Copies blocks whose holders are up but do not answer. */
  void requestExtraCopies(Collection<BlockId> blockIds) {
    blockIds.stream().filter(block -> !runningCopies.containsKey(block)).forEach(queuedBlocks::add);
  }

  /** Makes the copies of {@code moves} after those of repair, for as long as a job is blocked. */
  void replaceMoves(List<CopyPlanner.Copy> moves) {
    queuedMoves.clear();
    queuedMoves.addAll(moves);
  }

  void recordLostBlocks(long incarnation, Heartbeat heartbeat) {
    Set<BlockId> unreadable = Set.copyOf(heartbeat.getUnreadableBlocksList());
    for (BlockId block : heartbeat.getLostBlocksList()) {
      boolean isUnreadable = unreadable.contains(block);
      if (containsIncarnation(
          isUnreadable ? blocks.listReadableHolders(block) : blocks.listHolders(block),
          incarnation)) {
        unproposedUpdates.add(
            ReplicaUpdate.newBuilder()
                .setBlock(block)
                .setIncarnation(incarnation)
                .setUnreadable(isUnreadable)
                .build());
      }
    }
  }

  /** Has {@code worker} verify and report the needed copies that it has, but that do not count. */
  void recoverCopies(Peer worker, List<BlockId> inventory) {
    Set<BlockId> lost =
        Set.copyOf(sessions.getLastHeartbeat(worker.incarnation()).getLostBlocksList());
    inventory.stream()
        .filter(block -> blocks.isReferenced(block) && blocks.isUnderReplicated(block))
        .filter(block ->
            !lost.contains(block)
                && !containsIncarnation(blocks.listReadableHolders(block), worker.incarnation()))
        .forEach(block -> requestCopy(worker, block));
  }

  private static boolean containsIncarnation(List<WorkerRecord> workers, long incarnation) {
    return workers.stream().anyMatch(worker -> worker.getInfo().getIncarnation() == incarnation);
  }

  /** The holder reports each such copy as lost, and fetches the committed content if it can. */
  void replaceDifferingCopies(Peer holder, List<BlockRef> storedBlocks) {
    storedBlocks.stream()
        .filter(blocks::differsFromManifest)
        .forEach(stored -> requestCopy(holder, stored.getId()));
  }

  void onCopyResult(Peer sender, CopyResult result) {
    if (result.getSynced()) {
      attemptsByBlock.remove(result.getBlock());
      unproposedUpdates.add(
          ReplicaUpdate.newBuilder()
              .setBlock(result.getBlock())
              .setIncarnation(sender.incarnation())
              .setPresent(true)
              .build());
    } else {
      runningCopies.remove(result.getBlock());
    }
  }

  void onTick(boolean hasDiskShortage) {
    proposeUpdates();
    long nowNanos = term.getLoop().nanoTime();
    runningCopies
        .values()
        .removeIf(copy ->
            nowNanos - copy.startNanos() > COPY_TIMEOUT_NANOS
                || !sessions.isResponsive(copy.target()));
    if (++tickCount % TICKS_PER_SCAN == 0 && healthyVersion != term.getState().getVersion()) {
      scanBlocks(hasDiskShortage);
    }
    if (!hasDiskShortage) {
      queuedMoves.clear();
    }
    if (!queuedBlocks.isEmpty() || !queuedMoves.isEmpty()) {
      startCopies();
    }
  }

  private void proposeUpdates() {
    if (unproposedUpdates.isEmpty()) {
      return;
    }
    List<ReplicaUpdate> updates = List.copyOf(unproposedUpdates);
    unproposedUpdates.clear();
    term.proposeEntry(
        LogEntry.newBuilder().setUpdateReplicas(ReplicaUpdates.newBuilder().addAllUpdates(updates)),
        _ -> updates.forEach(update -> runningCopies.remove(update.getBlock())),
        _ -> {});
  }

  private void scanBlocks(boolean hasDiskShortage) {
    queuedBlocks.clear();
    blocks.listBlocks().stream().filter(blocks::isUnderReplicated).forEach(queuedBlocks::add);
    List<WorkerInfo> responsiveWorkers = sessions.listResponsive();
    requiredFreeBytes =
        queuedBlocks.stream()
            .filter(block -> isBlockedByFullDisks(block, responsiveWorkers))
            .mapToLong(block -> DiskSpace.estimateFileBytes(blocks.getLength(block)))
            .sum();
    int resultCopyCount =
        Math.min(
            RESULT_COPY_COUNT,
            WorkerTable.countFailureDomains(term.getState().getWorkers().listSchedulable()));
    boolean hasDeferredResult = false;
    for (JobRecord job : term.getState().getJobs().listJobs()) {
      if (hasDiskShortage
          || requiredFreeBytes > 0
          || Math.abs(term.getLoop().currentTimeMillis() - job.getEndMillis())
              < THIRD_COPY_DELAY_MILLIS) {
        hasDeferredResult = true;
      } else {
        BlockTable.listBlockIds(job.getLastRound()).stream()
            .filter(block -> blocks.countSchedulableCopies(block) < resultCopyCount)
            .forEach(queuedBlocks::add);
      }
    }
    if (queuedBlocks.isEmpty() && !hasDeferredResult) {
      healthyVersion = term.getState().getVersion();
    }
    attemptsByBlock.keySet().retainAll(queuedBlocks);
    queuedBlocks.removeAll(runningCopies.keySet());
    sortQueue();
  }

  private void sortQueue() {
    record Candidate(BlockId block, int safeCopyCount, int attemptCount) {}
    List<BlockId> sortedBlocks =
        queuedBlocks.stream()
            .map(block ->
                new Candidate(
                    block,
                    blocks.countSchedulableCopies(block),
                    attemptsByBlock.computeIfAbsent(block, _ -> new Attempts()).count))
            .sorted(
                Comparator.<Candidate>comparingInt(
                        candidate -> candidate.safeCopyCount() + candidate.attemptCount())
                    .thenComparingInt(Candidate::safeCopyCount))
            .map(Candidate::block)
            .toList();
    queuedBlocks.clear();
    queuedBlocks.addAll(sortedBlocks);
  }

  /** Returns whether {@code block} has a source and possible targets, all of which lack space. */
  private boolean isBlockedByFullDisks(BlockId block, List<WorkerInfo> workers) {
    Set<String> usedDomains = blocks.listSchedulableDomains(block);
    long maxFreeBytes =
        workers.stream()
            .filter(worker -> !usedDomains.contains(worker.getFailureDomain()))
            .mapToLong(
                worker -> sessions.getLastHeartbeat(worker.getIncarnation()).getFreeDiskBytes())
            .max()
            .orElse(Long.MAX_VALUE);
    return maxFreeBytes < DiskSpace.estimateFileBytes(blocks.getLength(block))
        && !blocks.listLiveHolders(block).isEmpty();
  }

  private void startCopies() {
    Map<Long, Integer> copyCounts = new HashMap<>();
    runningCopies
        .values()
        .forEach(copy -> copyCounts.merge(copy.target().getIncarnation(), 1, Integer::sum));
    List<WorkerInfo> freeSlots = new ArrayList<>();
    List<WorkerInfo> workers = sessions.listResponsive();
    for (WorkerInfo worker : workers) {
      int slotCount = MAX_COPIES_PER_TARGET - copyCounts.getOrDefault(worker.getIncarnation(), 0);
      freeSlots.addAll(Collections.nCopies(slotCount, worker));
    }
    Collections.shuffle(freeSlots, random);
    for (Iterator<BlockId> queue = queuedBlocks.iterator();
        queue.hasNext() && !freeSlots.isEmpty(); ) {
      // A block that finds no source or target now returns with the next scan.
      startCopy(queue.next(), workers, freeSlots);
      queue.remove();
    }
    queuedMoves.removeIf(move -> tryStartMove(move, freeSlots));
  }

  private boolean tryStartMove(CopyPlanner.Copy move, List<WorkerInfo> freeSlots) {
    if (runningCopies.containsKey(move.block()) || !blocks.isReferenced(move.block())) {
      return true;
    } else if (!freeSlots.remove(move.holder())) {
      return false;
    }
    runningCopies.put(move.block(), new Copy(move.holder(), term.getLoop().nanoTime()));
    requestCopy(Peer.of(move.holder()), move.block());
    return true;
  }

  private void startCopy(BlockId block, List<WorkerInfo> workers, List<WorkerInfo> freeSlots) {
    if (blocks.listLiveHolders(block).isEmpty()) {
      return;
    }
    Set<String> usedDomains = blocks.listSchedulableDomains(block);
    Predicate<WorkerInfo> isPossibleTarget =
        worker ->
            !usedDomains.contains(worker.getFailureDomain())
                && sessions.getLastHeartbeat(worker.getIncarnation()).getFreeDiskBytes()
                    > blocks.getLength(block);
    Attempts attempts = attemptsByBlock.computeIfAbsent(block, _ -> new Attempts());
    if (workers.stream().filter(isPossibleTarget).allMatch(attempts.triedTargets::contains)) {
      attempts.triedTargets.clear();
    }
    for (int slot = 0; slot < freeSlots.size(); slot++) {
      WorkerInfo target = freeSlots.get(slot);
      if (isPossibleTarget.test(target) && attempts.triedTargets.add(target)) {
        attempts.count++;
        runningCopies.put(block, new Copy(freeSlots.remove(slot), term.getLoop().nanoTime()));
        requestCopy(Peer.of(target), block);
        return;
      }
    }
  }

  private void requestCopy(Peer target, BlockId block) {
    CopyRequest.Builder request =
        CopyRequest.newBuilder()
            .setBlock(blocks.describeBlock(block))
            .addAllHolders(blocks.listLiveHolders(block));
    term.sendMessage(target, LeaderMessage.newBuilder().setCopy(request));
  }
}
