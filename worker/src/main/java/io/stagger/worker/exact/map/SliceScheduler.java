package io.stagger.worker.exact.map;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.RowPool;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs this worker's slices in the current round. It also computes the slices of suspected owners,
 * as backups, if their state fits in memory.
 */
public final class SliceScheduler<M> {
  /** The rest of the stage. */
  public interface Listener {
    void onBatch(SliceBatch batch);

    /** A task has ended. The listener must call {@link #startTasks}. */
    void onProgress();

    /** Returns the time until {@code worker} is idle in this round, if it is known. */
    OptionalLong findRemainingNanos(int worker);
  }

  /** {@code separateSums} is null if the task has added its sums to a shared batch. */
  private record TaskResult(Slice.Output output, @Nullable RowTable separateSums) {}

  private final Topology topology;
  private final OwnershipTable ownership;
  private final TaskExecutor executor;
  private final StageControl control;
  private final SliceStore<M> store;
  private final RowPool rowPool;
  private final IntPredicate needsBackups;
  private final Listener listener;
  private final SliceTimes times;
  private final RunningMaps running;
  private final ModelPreparer<M> modelPreparer;
  private final StreamPolicy streamPolicy;

  /**
   * This worker runs each partition's slices from the head, and thieves take them from the tail. A
   * home starts with the first rows and a thief with the last, so the same few slices move.
   */
  private final Map<Integer, Deque<Slice<M>>> pendingByPartition = new TreeMap<>();

  /** These cannot move, because a thief would add them to its other slices. */
  private final List<Slice<M>> pendingInherited = new ArrayList<>();

  private final BitSet startedSlices = new BitSet();

  /** As of the last call of {@link #updatePendingSlices}. */
  private final BitSet ownedSlices = new BitSet();

  private RoundState<M> state;
  private SliceBatch ownedBatch = new SliceBatch(false, new RowTable());
  private MergedBackups mergedBackups = new MergedBackups();
  private InheritedSlices inherited = new InheritedSlices();
  private int sealedBatchCount;
  private boolean hasBackupMemory;

  /** Also counts the tasks of earlier rounds. */
  private int taskCount;

  private final Map<MapKind, Integer> pendingCounts = new EnumMap<>(MapKind.class);

  /** The pending slices at the start of the round. */
  private int initialSliceCount;

  /** Changes whenever the results of running tasks become useless. */
  private int generation;

  /** {@code needsBackups} accepts the owners whose slices this worker should compute too. */
  public SliceScheduler(
      LongSupplier clock,
      Topology topology,
      OwnershipTable ownership,
      TaskExecutor executor,
      StageControl control,
      SliceStore<M> store,
      RowPool rowPool,
      IntPredicate needsBackups,
      RoundState<M> firstState,
      Listener listener) {
    this.topology = topology;
    this.ownership = ownership;
    this.executor = executor;
    this.control = control;
    this.store = store;
    this.rowPool = rowPool;
    this.needsBackups = needsBackups;
    this.state = firstState;
    this.listener = listener;
    times = new SliceTimes(firstState.job().transfersWholeCache());
    running = new RunningMaps(clock, times, executor.getThreadCount());
    modelPreparer = new ModelPreparer<>(clock, executor);
    streamPolicy = new StreamPolicy(firstState.job().estimateSumBytes());
  }

  /** Abandons the current round and queues all slices for {@code next}, which may be the same. */
  public void startRound(RoundState<M> next) {
    state = next;
    generation++;
    running.clear();
    modelPreparer.startRound(next);
    sealedBatchCount = 0;
    inherited = new InheritedSlices();
    ownedBatch = new SliceBatch(false, rowPool.createTable());
    mergedBackups = new MergedBackups();
    startedSlices.clear();
    updateBackupMemory();
    store.evictStaleCaches(this::isComputed);
    if (generation == 1 && topology.getPlacement().getBindingEpoch(topology.getLocalWorker()) > 0) {
      // A joiner owns slices before its first round only after a loss.
      inheritNewSlices();
    }
    updatePendingSlices();
    initialSliceCount = countPendingSlices();
  }

  /** Queues the slices that this worker has taken over, but for those that it has backed up. */
  public void onWorkersLost() {
    for (SliceBatch batch : mergedBackups.removeOwnedBatches(ownership::isOwned)) {
      inherited.addBatch(batch, batch.runningSlices.stream());
      if (batch.runningSlices.isEmpty()) {
        emitUnlessEmpty(batch);
      }
    }
    inheritNewSlices();
    updatePendingSlices();
  }

  private void inheritNewSlices() {
    inherited.addLoss(
        store.listSlices().stream()
            .mapToInt(slice -> slice.id)
            .filter(id -> ownership.isOwned(id) && !ownedSlices.get(id) && isPending(id)));
  }

  /** {@code slices} will join the batch of their thief that has {@code batchIndex}. */
  void onSlicesGranted(int[] slices, int batchIndex) {
    for (int slice : slices) {
      mergedBackups.recordGrant(slice, ownership.getOwner(slice), batchIndex);
    }
    updatePendingSlices();
  }

  /** Applies changes of ownership and suspicion to the queue. */
  public void updatePendingSlices() {
    updateBackupMemory();
    pendingByPartition.clear();
    pendingCounts.clear();
    pendingInherited.clear();
    inherited
        .streamSlices()
        .filter(this::isPending)
        .mapToObj(store::getSlice)
        .forEach(pendingInherited::add);
    pendingInherited.forEach(slice -> countPendingSlice(slice, 1));
    for (Slice<M> slice : store.listSlices()) {
      ownedSlices.set(slice.id, ownership.isOwned(slice.id));
      if (isPending(slice.id) && !inherited.contains(slice.id)) {
        Deque<Slice<M>> pending =
            pendingByPartition.computeIfAbsent(
                ownership.getPartition(slice.id), _ -> new ArrayDeque<>());
        if (ownership.getHome(slice.id) == topology.getLocalWorker()) {
          pending.addLast(slice);
        } else {
          pending.addFirst(slice);
        }
        countPendingSlice(slice, 1);
      }
    }
  }

  public void startTasks() {
    while (taskCount < executor.getThreadCount()) {
      if (modelPreparer.isPending()) {
        taskCount++;
        modelPreparer.startTask(
            state,
            () -> {
              taskCount--;
              listener.onProgress();
            });
        continue;
      }
      Slice<M> slice = removeNextSlice();
      if (slice == null) {
        return;
      }
      startTask(slice);
    }
  }

  /**
   * Emits the sums of the owned slices that finished since the last call, and once even if none.
   * The merged backups follow them. Requires {@link #canSealBatches}.
   */
  public void sealBatches() {
    if (sealedBatchCount == 0 || !ownedBatch.getSlices().isEmpty()) {
      sealedBatchCount++;
      SliceBatch sealed = ownedBatch;
      ownedBatch = new SliceBatch(false, rowPool.createTable());
      listener.onBatch(sealed);
    }
    mergedBackups.sealBatches().forEach(listener::onBatch);
  }

  /** Returns whether all maps of this round have ended, but for those of inherited slices. */
  public boolean canSealBatches() {
    return pendingByPartition.isEmpty() && running.streamSlices().allMatch(inherited::contains);
  }

  int getSealedBatchCount() {
    return sealedBatchCount;
  }

  /** Returns whether this worker owns any slice. */
  public boolean ownsSlices() {
    return store.listSlices().stream().anyMatch(slice -> ownership.isOwned(slice.id));
  }

  /** Lists the workers that own a slice which this one could compute. */
  public IntStream streamRemoteOwners() {
    return store.streamRemoteSlices().map(ownership::getOwner).distinct();
  }

  /** Returns whether no map is left in this round. */
  public boolean isWaiting() {
    return !hasPendingSlices() && running.isEmpty();
  }

  public long estimateRemainingNanos() {
    double pendingNanos = 0;
    for (MapKind kind : MapKind.values()) {
      pendingNanos += pendingCounts.getOrDefault(kind, 0) * times.estimateNanos(kind);
    }
    return modelPreparer.estimateRemainingNanos()
        + running.estimateRemainingNanos(countPendingSlices(), pendingNanos);
  }

  /** Returns how much longer this round would take without the caches of its slices. */
  public long estimateCacheRebuildNanos() {
    double extraNanos = times.estimateNanos(MapKind.REBUILD) - times.getMapNanos();
    return state.isAbsolute()
        ? 0
        : (long) (extraNanos * initialSliceCount) / executor.getThreadCount();
  }

  /** Returns whether a thread has nothing to do, although others may still be mapping. */
  public boolean hasIdleThread() {
    return !hasPendingSlices() && taskCount < executor.getThreadCount();
  }

  /** Records the time that it took to encode and send the first batch of a round. */
  public void recordPublish(long nanos) {
    times.recordPublish(nanos);
  }

  /** Returns the time to publish the open batch. Only the first of a round is large. */
  long estimatePublishNanos() {
    return sealedBatchCount > 0 ? 0 : (long) times.getPublishNanos();
  }

  /** Returns the time of the first task of a slice that moves here. */
  double estimateMovedNanos() {
    return times.estimateNanos(state.isAbsolute() ? MapKind.MAP : MapKind.RESTORE);
  }

  RoundState<M> getState() {
    return state;
  }

  SliceTimes getTimes() {
    return times;
  }

  /** Lists the slices that have not started, in each partition the last to run first. */
  Stream<Slice<M>> streamPendingSlices() {
    return pendingByPartition.values().stream().flatMap(pending -> pending.reversed().stream());
  }

  private boolean isPending(int slice) {
    return startedSlices.get(slice)
        ? mergedBackups.isMerged(slice) && ownership.isOwned(slice)
        : isComputed(slice);
  }

  private boolean isComputed(int slice) {
    return hasBackupMemory ? isOwnedOrSuspected(slice) : ownership.isOwned(slice);
  }

  /** The backups of only some slices would not end a round. */
  private void updateBackupMemory() {
    hasBackupMemory = store.hasMemoryFor(this::isOwnedOrSuspected);
  }

  private boolean isOwnedOrSuspected(int slice) {
    int owner = ownership.getOwner(slice);
    return owner == topology.getLocalWorker() || needsBackups.test(owner);
  }

  private boolean hasPendingSlices() {
    return !pendingByPartition.isEmpty() || !pendingInherited.isEmpty();
  }

  private int countPendingSlices() {
    return pendingCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  private void countPendingSlice(Slice<M> slice, int increment) {
    pendingCounts.merge(slice.getMapKind(state), increment, Integer::sum);
  }

  private @Nullable Slice<M> removeNextSlice() {
    Slice<M> slice = inherited.hasPriority() ? removeInheritedSlice() : removeMovableSlice();
    if (slice != null) {
      return slice;
    }
    return inherited.hasPriority() ? removeMovableSlice() : removeInheritedSlice();
  }

  private @Nullable Slice<M> removeInheritedSlice() {
    for (Slice<M> slice : pendingInherited) {
      if (isRunnable(slice)) {
        pendingInherited.remove(slice);
        countPendingSlice(slice, -1);
        return slice;
      }
    }
    return null;
  }

  private boolean isRunnable(Slice<M> slice) {
    return !slice.isBusy
        && store.requestPoints(ownership.getPartition(slice.id), listener::onProgress);
  }

  /** Takes from the partition that its thief would finish last, which leaves the most to steal. */
  private @Nullable Slice<M> removeMovableSlice() {
    long remainingNanos = estimateRemainingNanos();
    Deque<Slice<M>> latest = null;
    double latestNanos = -1;
    for (Map.Entry<Integer, Deque<Slice<M>>> entry : pendingByPartition.entrySet()) {
      Deque<Slice<M>> pending = entry.getValue();
      double endNanos =
          (double) listener.findRemainingNanos(store.getPeer(entry.getKey())).orElse(remainingNanos)
              + pending.size() * estimateMovedNanos();
      if (store.isAwaitingReplica(entry.getKey())) {
        // Replicas are sent in the order of their partitions, so the last of these wins.
        endNanos = Double.POSITIVE_INFINITY;
      }
      if ((endNanos > latestNanos || Double.isInfinite(endNanos))
          && isRunnable(pending.getFirst())) {
        latest = pending;
        latestNanos = endNanos;
      }
    }
    if (latest == null) {
      return null;
    }
    Slice<M> slice = latest.removeFirst();
    if (latest.isEmpty()) {
      pendingByPartition.remove(ownership.getPartition(slice.id));
    }
    countPendingSlice(slice, -1);
    return slice;
  }

  private void startTask(Slice<M> slice) {
    SliceBatch sharedBatch = chooseBatch(slice.id);
    MapKind kind = slice.getMapKind(state);
    int taskGeneration = generation;
    startedSlices.set(slice.id);
    mergedBackups.setMerged(slice.id, false);
    slice.isBusy = true;
    taskCount++;
    running.addTask(slice.id, kind);
    sharedBatch.runningSlices.set(slice.id);
    executor.submitTimedTask(
        Priority.NORMAL,
        kind.taskName,
        store.createVerifiedTask(slice.id, points -> createTask(slice, points, sharedBatch)),
        (result, durationNanos) -> {
          slice.isBusy = false;
          taskCount--;
          if (taskGeneration == generation) {
            running.removeTask(slice.id);
            sharedBatch.runningSlices.clear(slice.id);
            recordDuration(kind, durationNanos);
            completeSlice(slice.id, result, sharedBatch);
          } else {
            control.recordDiscardedWork(durationNanos);
          }
          listener.onProgress();
        });
  }

  private SliceBatch chooseBatch(int slice) {
    SliceBatch batch = inherited.findBatch(slice);
    if (batch != null) {
      return batch;
    }
    return ownership.isOwned(slice)
        ? ownedBatch
        : mergedBackups.chooseBatch(slice, ownership.getOwner(slice));
  }

  /** The task adds to {@code sharedBatch}, unless it is a backup with small sums. */
  private Callable<TaskResult> createTask(
      Slice<M> slice, PointPartition points, SliceBatch sharedBatch) {
    boolean hasOwnTable =
        !ownership.isOwned(slice.id)
            && !MergedBackups.isAlwaysMerged(state.job().estimateSumBytes());
    RowTable sums = hasOwnTable ? new RowTable() : sharedBatch.getSums();
    Callable<Slice.Output> roundTask = slice.createRoundTask(state, points, sums);
    return () -> {
      Slice.Output output = roundTask.call();
      if (hasOwnTable) {
        if (!MergedBackups.needsMerge(sums)) {
          return new TaskResult(output, sums);
        }
        sharedBatch.getSums().addAll(sums, 1);
      }
      return new TaskResult(output, null);
    };
  }

  private void completeSlice(int slice, TaskResult result, SliceBatch sharedBatch) {
    if (result.separateSums != null) {
      SliceBatch backup = new SliceBatch(true, result.separateSums);
      backup.addSlice(slice, result.output);
      listener.onBatch(backup);
    } else {
      sharedBatch.addSlice(slice, result.output);
    }
    if (inherited.contains(slice)) {
      if (inherited.removeSlice(slice)) {
        emitUnlessEmpty(sharedBatch);
      }
    } else if (!sharedBatch.isBackup()) {
      streamIfSparse(sharedBatch);
    } else if (result.separateSums == null) {
      mergedBackups.setMerged(slice, true);
      if (ownership.isOwned(slice)) {
        updatePendingSlices();
      }
    }
  }

  private void emitUnlessEmpty(SliceBatch batch) {
    if (!batch.getSlices().isEmpty()) {
      listener.onBatch(batch);
    }
  }

  /** Closes {@code batch} during the maps, and emits it after its last task. */
  private void streamIfSparse(SliceBatch batch) {
    // The results of the last round must be stored before the batch is sent.
    if (!batch.isStreamed()
        && sealedBatchCount == 0
        && !pendingByPartition.isEmpty()
        && state.getPhase() != Phase.LAST_ROUND
        && streamPolicy.shouldStream(batch, initialSliceCount)) {
      batch.markStreamed();
      ownedBatch = new SliceBatch(false, rowPool.createTable());
    }
    if (batch.isStreamed() && batch.runningSlices.isEmpty()) {
      listener.onBatch(batch);
    }
  }

  private void recordDuration(MapKind kind, long nanos) {
    switch (kind) {
      case MAP -> times.recordMap(nanos);
      case RESTORE -> times.recordRestore(nanos);
      case REBUILD -> times.recordRebuild(nanos);
    }
    // No slice has a cache in a first round of absolute sums.
    if (state.isAbsolute() && !state.isRepeated()) {
      times.recordRebuild(nanos);
    }
  }
}
