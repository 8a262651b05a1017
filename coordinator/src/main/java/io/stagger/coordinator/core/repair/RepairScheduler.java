package io.stagger.coordinator.core.repair;

import io.stagger.coordinator.core.membership.WorkerDepartures;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.CutTable;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.ReplicaUpdate;
import io.stagger.coordinator.proto.ReplicaUpdates;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each block the copies of its {@link CopyGoals}, in the order of the {@link RepairQueue}. It
 * waits for no job and no joining worker, and visits only the blocks that have changed.
 */
public final class RepairScheduler {
  private static final int TICKS_PER_RETRY = 10;
  private static final int MAX_COPIES_PER_TARGET = 4;
  private static final long COPY_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Leaves the disks to the export that usually follows, and skips short-lived checkpoints. */
  private static final long THIRD_COPY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** The copies that end within this time share one pass over the queue. */
  private static final Duration PASS_DELAY = Duration.ofMillis(10);

  /** These bound the time for which one tick or pass holds the event loop. */
  private static final int MAX_BLOCKS_PER_PASS = 10_000;

  private static final int MAX_SKIPPED_BLOCKS = 64;

  /** {@code source} is the only live holder at the start, if there was only one. */
  private record Copy(
      WorkerInfo target, @Nullable WorkerInfo source, long startNanos, long requestNanos) {}

  private final Term term;
  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private final WorkerDepartures departures;
  private final RandomGenerator random;
  private final CopyGoals goals;
  private final RepairQueue queue = new RepairQueue();
  private final SequencedSet<BlockId> changedBlocks = new LinkedHashSet<>();
  private final SourceWindows windows = new SourceWindows(changedBlocks::add);
  private final List<CopyPlanner.Copy> queuedMoves = new ArrayList<>();
  private final Map<BlockId, Copy> runningCopies = new LinkedHashMap<>();

  /** The blocks with a new copy that the state does not have yet. */
  private final Set<BlockId> unrecordedBlocks = new HashSet<>();

  private final Set<ReplicaUpdate> unproposedUpdates = new LinkedHashSet<>();
  private long tickCount;
  private boolean hasDiskShortage;
  private boolean isPassScheduled;
  private boolean isStopped;

  public RepairScheduler(
      Term term,
      WorkerSessions sessions,
      WorkerDepartures departures,
      RandomGenerator random,
      int copyCount) {
    this.term = term;
    this.sessions = sessions;
    this.departures = departures;
    this.random = random;
    blocks = term.getState().getBlocks();
    goals = new CopyGoals(term.getState(), copyCount);
    blocks.setChangeListener(changedBlocks::add);
  }

  public void stop() {
    isStopped = true;
    blocks.setChangeListener(_ -> {});
  }

  /** Returns the size of the second copies that no disk had space for at their last attempt. */
  long getRequiredFreeBytes() {
    return queue.getBlockedBytes();
  }

  /** Copies blocks whose holders are up but do not answer. */
  public void requestExtraCopies(Collection<BlockId> blockIds) {
    requestExtraCopies(blockIds, Set.of());
  }

  /** Gives each block one more copy, on one of {@code avoidedTargets} only as a last resort. */
  public void requestExtraCopies(Collection<BlockId> blockIds, Set<WorkerInfo> avoidedTargets) {
    for (BlockId block : blockIds) {
      RepairQueue.Entry previous = queue.findEntry(block);
      if (!isCopying(block) && (previous == null || !previous.isForced)) {
        RepairQueue.Entry entry = queueBlock(block);
        entry.isForced = true;
        entry.triedTargets.addAll(avoidedTargets);
      }
    }
  }

  /** Makes the copies of {@code moves} after those of repair, for as long as a job is blocked. */
  void replaceMoves(List<CopyPlanner.Copy> moves) {
    queuedMoves.clear();
    queuedMoves.addAll(moves);
  }

  public void recordLostBlocks(long incarnation, Heartbeat heartbeat) {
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
  public void recoverCopies(Peer worker, List<BlockId> inventory) {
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
  public void replaceDifferingCopies(Peer holder, List<BlockRef> storedBlocks) {
    storedBlocks.stream()
        .filter(blocks::differsFromManifest)
        .forEach(stored -> requestCopy(holder, stored.getId()));
  }

  public void onCopyResult(Peer sender, CopyResult result) {
    BlockId block = result.getBlock();
    Copy copy = runningCopies.get(block);
    if (copy != null && copy.target().getIncarnation() == sender.incarnation()) {
      if (result.getSynced() && copy.source() != null && blocks.isReferenced(block)) {
        windows.recordSuccess(
            copy.source(), blocks.getLength(block), copy.startNanos(), term.getLoop().nanoTime());
      }
      removeCopy(block);
      if (!result.getSynced() && queue.findEntry(block) != null) {
        queue.deferEntry(queueBlock(block));
      }
    }
    if (result.getSynced()) {
      unrecordedBlocks.add(block);
      unproposedUpdates.add(
          ReplicaUpdate.newBuilder()
              .setBlock(block)
              .setIncarnation(sender.incarnation())
              .setPresent(true)
              .build());
      schedulePass();
    }
  }

  private void schedulePass() {
    if (!isPassScheduled) {
      isPassScheduled = true;
      term.getLoop()
          .schedule(
              PASS_DELAY,
              () -> {
                isPassScheduled = false;
                startCopies();
              });
    }
  }

  public void onTick(boolean hasDiskShortage) {
    this.hasDiskShortage = hasDiskShortage;
    proposeUpdates();
    abandonCopies();
    goals.updateGoals(changedBlocks::add);
    if (++tickCount % TICKS_PER_RETRY == 0) {
      queue.retryDeferredEntries(MAX_BLOCKS_PER_PASS);
      windows.removeIdleWindows();
    }
    if (!hasDiskShortage) {
      queuedMoves.clear();
    }
    startCopies();
  }

  private void proposeUpdates() {
    if (unproposedUpdates.isEmpty()) {
      return;
    }
    List<ReplicaUpdate> updates = List.copyOf(unproposedUpdates);
    unproposedUpdates.clear();
    Runnable releaseBlocks =
        () ->
            updates.stream()
                .filter(update -> update.getPresent() && unrecordedBlocks.remove(update.getBlock()))
                .forEach(update -> changedBlocks.add(update.getBlock()));
    term.proposeEntry(
        LogEntry.newBuilder().setUpdateReplicas(ReplicaUpdates.newBuilder().addAllUpdates(updates)),
        _ -> releaseBlocks.run(),
        _ -> releaseBlocks.run());
  }

  /** Gives up the copies whose target is slow, silent or draining. */
  private void abandonCopies() {
    if (runningCopies.isEmpty()) {
      return;
    }
    long nowNanos = term.getLoop().nanoTime();
    Set<WorkerInfo> targets = new HashSet<>(sessions.listResponsive());
    new LinkedHashMap<>(runningCopies)
        .forEach((block, copy) -> {
          boolean isOverdue = nowNanos - copy.requestNanos() > COPY_TIMEOUT_NANOS;
          if (!targets.contains(copy.target()) || (isOverdue && !awaitsSource(block, copy))) {
            removeCopy(block);
            changedBlocks.add(block);
          } else if (isOverdue) {
            // The request or its result may be lost. The target joins a repetition to its running
            // copy.
            runningCopies.put(
                block, new Copy(copy.target(), copy.source(), copy.startNanos(), nowNanos));
            requestCopy(Peer.of(copy.target()), block);
          }
        });
  }

  /** Returns whether nothing shows that another target would get {@code block} sooner. */
  private boolean awaitsSource(BlockId block, Copy copy) {
    WorkerInfo source = copy.source();
    WorkerRecord target =
        term.getState().getWorkers().findIncarnation(copy.target().getIncarnation());
    return source != null
        && blocks.listLiveHolders(block).equals(List.of(source))
        && !windows.hasFastCopySince(source, copy.requestNanos())
        && target != null
        && target.getExclusionReason().isEmpty();
  }

  private @Nullable WorkerInfo findOnlyHolder(BlockId block) {
    List<WorkerInfo> holders = blocks.listLiveHolders(block);
    return holders.size() == 1 ? holders.getFirst() : null;
  }

  private void removeCopy(BlockId block) {
    WorkerInfo source = Objects.requireNonNull(runningCopies.remove(block)).source();
    if (source != null) {
      windows.releaseSlot(source);
    }
  }

  private boolean isCopying(BlockId block) {
    return runningCopies.containsKey(block) || unrecordedBlocks.contains(block);
  }

  /** A block without a live holder changes again when one returns, and one in flight at its end. */
  private void updateQueue() {
    for (int count = 0; count < MAX_BLOCKS_PER_PASS && !changedBlocks.isEmpty(); count++) {
      BlockId block = changedBlocks.removeFirst();
      RepairQueue.Entry entry = queue.findEntry(block);
      if (blocks.listLiveHolders(block).isEmpty()
          || (blocks.countSchedulableCopies(block) >= goals.getCopyCount(block)
              && (entry == null || !entry.isForced))) {
        queue.removeBlock(block);
      } else if (!isCopying(block)) {
        queueBlock(block);
      }
    }
  }

  private RepairQueue.Entry queueBlock(BlockId block) {
    return queue.putBlock(block, blocks.countSchedulableCopies(block), term.getLoop().nanoTime());
  }

  private void startCopies() {
    if (isStopped) {
      return;
    }
    updateQueue();
    if (!changedBlocks.isEmpty()) {
      // The queue lacks blocks that may be more urgent than its first.
      schedulePass();
      return;
    }
    if (queue.findReadyEntry(null) == null && queuedMoves.isEmpty()) {
      return;
    }
    List<WorkerInfo> targets =
        sessions.listResponsive().stream()
            .sorted(Comparator.comparingLong(this::getFreeBytes).reversed())
            .toList();
    List<WorkerInfo> freeSlots = listFreeSlots(targets);
    RepairQueue.Entry lastSkipped = null;
    int skippedCount = 0;
    for (int count = 0;
        count < MAX_BLOCKS_PER_PASS && skippedCount < MAX_SKIPPED_BLOCKS && !freeSlots.isEmpty();
        count++) {
      RepairQueue.Entry entry = queue.findReadyEntry(lastSkipped);
      if (entry == null) {
        break;
      } else if (awaitsWindow(entry.block) || !isRepairable(entry, targets)) {
        queue.deferEntry(entry);
      } else if (!tryStartCopy(entry, targets, freeSlots)) {
        lastSkipped = entry;
        skippedCount++;
      }
    }
    queuedMoves.removeIf(move -> tryStartMove(move, freeSlots));
  }

  private boolean awaitsWindow(BlockId block) {
    WorkerInfo source = findOnlyHolder(block);
    return source != null && windows.enqueueIfFull(source, block);
  }

  /** Lists each target once for every further copy that it can take, in random order. */
  private List<WorkerInfo> listFreeSlots(List<WorkerInfo> targets) {
    Map<Long, Integer> copyCounts = new HashMap<>();
    runningCopies
        .values()
        .forEach(copy -> copyCounts.merge(copy.target().getIncarnation(), 1, Integer::sum));
    List<WorkerInfo> freeSlots = new ArrayList<>();
    for (WorkerInfo worker : targets) {
      int slotCount = MAX_COPIES_PER_TARGET - copyCounts.getOrDefault(worker.getIncarnation(), 0);
      freeSlots.addAll(Collections.nCopies(slotCount, worker));
    }
    Collections.shuffle(freeSlots, random);
    return freeSlots;
  }

  /** Returns whether a copy is due and possible. {@code targets} has the emptiest disk first. */
  private boolean isRepairable(RepairQueue.Entry entry, List<WorkerInfo> targets) {
    BlockId block = entry.block;
    if (isCopying(block) || blocks.listLiveHolders(block).isEmpty()) {
      return false;
    }
    Set<String> usedDomains = blocks.listSchedulableDomains(block);
    int expectedCopyCount = countExpectedCopies(block, usedDomains);
    Optional<Long> maxFreeBytes =
        targets.stream()
            .filter(createCutFilter(block, targets))
            .filter(worker -> !usedDomains.contains(worker.getFailureDomain()))
            .findFirst()
            .map(this::getFreeBytes);
    boolean isUrgent = expectedCopyCount < BlockClient.DURABLE_COPY_COUNT;
    long fileBytes = DiskSpace.estimateFileBytes(blocks.getLength(block));
    queue.setBlockedBytes(
        entry, isUrgent && maxFreeBytes.orElse(fileBytes) < fileBytes ? fileBytes : 0);
    boolean isThirdCopyDue =
        expectedCopyCount < goals.getCopyCount(block)
            && !hasDiskShortage
            && queue.getBlockedBytes() == 0
            && term.getLoop().nanoTime() - entry.createNanos >= THIRD_COPY_DELAY_NANOS;
    return (isUrgent || entry.isForced || isThirdCopyDue)
        && maxFreeBytes.orElse(0L) > blocks.getLength(block);
  }

  /**
   * Accepts the targets that no recorded cut separates from the holders. A record may be outdated,
   * so a block that is not durable and has no such target tries the others. It takes only idle
   * ones, since a copy that cannot succeed must not delay those that can.
   */
  private Predicate<WorkerInfo> createCutFilter(BlockId block, List<WorkerInfo> targets) {
    CutTable cuts = term.getState().getCuts();
    List<WorkerInfo> holders = blocks.listLiveHolders(block);
    Predicate<WorkerInfo> isReachable = worker -> cuts.canReachAny(worker, holders);
    Set<String> usedDomains = blocks.listSchedulableDomains(block);
    if (cuts.listCuts().isEmpty()
        || usedDomains.size() >= BlockClient.DURABLE_COPY_COUNT
        || targets.stream()
            .filter(worker -> !usedDomains.contains(worker.getFailureDomain()))
            .filter(worker -> getFreeBytes(worker) > blocks.getLength(block))
            .anyMatch(isReachable)) {
      return isReachable;
    }
    Set<WorkerInfo> busyTargets = new HashSet<>();
    runningCopies.values().forEach(copy -> busyTargets.add(copy.target()));
    return worker -> !busyTargets.contains(worker);
  }

  /** A holder that restarts counts too, unless the block has no safe copy meanwhile. */
  private int countExpectedCopies(BlockId block, Set<String> safeDomains) {
    Set<String> domains = new HashSet<>(safeDomains);
    blocks.listReadableHolders(block).stream()
        .filter(holder -> !safeDomains.isEmpty() && departures.isRestarting(holder))
        .forEach(holder -> domains.add(holder.getInfo().getFailureDomain()));
    return domains.size();
  }

  private boolean tryStartCopy(
      RepairQueue.Entry entry, List<WorkerInfo> targets, List<WorkerInfo> freeSlots) {
    Set<String> usedDomains = blocks.listSchedulableDomains(entry.block);
    long length = blocks.getLength(entry.block);
    Predicate<WorkerInfo> cutFilter = createCutFilter(entry.block, targets);
    Predicate<WorkerInfo> isPossibleTarget =
        worker ->
            !usedDomains.contains(worker.getFailureDomain())
                && getFreeBytes(worker) > length
                && cutFilter.test(worker);
    if (targets.stream().filter(isPossibleTarget).allMatch(entry.triedTargets::contains)) {
      entry.triedTargets.clear();
    }
    for (int slot = 0; slot < freeSlots.size(); slot++) {
      WorkerInfo target = freeSlots.get(slot);
      if (isPossibleTarget.test(target) && entry.triedTargets.add(target)) {
        entry.isForced = false;
        queue.recordAttempt(entry);
        startCopy(entry.block, freeSlots.remove(slot));
        return true;
      }
    }
    return false;
  }

  private boolean tryStartMove(CopyPlanner.Copy move, List<WorkerInfo> freeSlots) {
    if (isCopying(move.block()) || !blocks.isReferenced(move.block())) {
      return true;
    } else if (!freeSlots.remove(move.holder())) {
      return false;
    }
    startCopy(move.block(), move.holder());
    return true;
  }

  private void startCopy(BlockId block, WorkerInfo target) {
    long nowNanos = term.getLoop().nanoTime();
    WorkerInfo source = findOnlyHolder(block);
    if (source != null) {
      windows.acquireSlot(source);
    }
    runningCopies.put(block, new Copy(target, source, nowNanos, nowNanos));
    requestCopy(Peer.of(target), block);
  }

  private long getFreeBytes(WorkerInfo worker) {
    return sessions.getLastHeartbeat(worker.getIncarnation()).getFreeDiskBytes();
  }

  /**
   * The target asks a draining holder last, whose link is needed for the blocks that only it has.
   */
  private void requestCopy(Peer target, BlockId block) {
    CopyRequest.Builder request = CopyRequest.newBuilder().setBlock(blocks.describeBlock(block));
    blocks.listReadableHolders(block).stream()
        .filter(WorkerRecord::getUp)
        .sorted(Comparator.comparing(WorkerRecord::getDraining))
        .forEach(holder -> request.addHolders(holder.getInfo()));
    term.sendMessage(target, LeaderMessage.newBuilder().setCopy(request));
  }
}
