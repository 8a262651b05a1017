package io.stagger.worker.exact.map;

import io.stagger.api.points.PointPartition;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.state.RoundState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Runs this member's slices in the current round, each at most once, and speculates on the next
 * round when no exact work is left.
 */
public final class SliceScheduler<M> {
  /** With no more slices than this left, a task is submitted only to a free thread. */
  private static final int MIN_GRANTABLE_SLICES_PER_THREAD = 24;

  private final StageServices services;
  private final SliceTable<M> table;
  private final PartitionLoader loader;
  private final RoundProgress progress;
  private final SliceQueue<M> queue;
  private final Consumer<SliceBatch> onBatch;
  private final Runnable onProgress;

  private final BitSet startedSlices = new BitSet();

  /** Slices whose mapper a task is using, perhaps for an earlier round. */
  private final BitSet busySlices = new BitSet();

  private final Queue<Runnable> speculativeStarts = new ArrayDeque<>();
  private final Int2LongMap speculationNanos = new Int2LongOpenHashMap();

  private RoundState<M> state;
  private SliceBatch ownedBatch = new SliceBatch(false);
  private boolean hasSealedBatch;

  private int runningCount;

  /** Changes whenever the results of running tasks become useless. */
  private int generation;

  /** {@code onProgress} runs whenever a task ends, and must call {@link #startTasks}. */
  public SliceScheduler(
      StageServices services,
      SliceTable<M> table,
      PartitionLoader loader,
      RoundState<M> firstState,
      Consumer<SliceBatch> onBatch,
      Runnable onProgress) {
    this.services = services;
    this.table = table;
    this.loader = loader;
    this.state = firstState;
    this.onBatch = onBatch;
    this.onProgress = onProgress;
    progress = new RoundProgress(services);
    queue = new SliceQueue<>(services, table, progress);
  }

  /** Abandons the current round and queues all slices for {@code next}, which may be the same. */
  public void startRound(RoundState<M> next) {
    state = next;
    generation++;
    runningCount = 0;
    hasSealedBatch = false;
    ownedBatch = new SliceBatch(false);
    startedSlices.clear();
    speculativeStarts.clear();
    table.evictStaleCaches(next);
    progress.startRound(next.previousModel() == null);
    updatePendingSlices();
  }

  /** Applies changes of ownership to the queue. */
  public void updatePendingSlices() {
    queue.setSlices(state, table.streamSlices().filter(this::isPending).toList());
  }

  /** Applies a change of the ownership of {@code slice} to the queue. */
  public void updatePendingSlice(Slice<M> slice) {
    queue.removeSlice(slice);
    if (isPending(slice)) {
      queue.addSlice(state, slice);
    }
  }

  /** Starts to load {@code partition} if necessary, and returns whether it is loaded. */
  public boolean prefetchPartition(int partition) {
    return loader.requestPoints(partition, onProgress);
  }

  public void startTasks() {
    while (canSubmitExactTask()) {
      Slice<M> slice =
          queue.removeNextSlice(
              next -> prefetchPartition(table.getPartition(next)) && !isBusy(next));
      if (slice == null) {
        break;
      }
      PointPartition points = loader.getPoints(table.getPartition(slice));
      startExactTask(slice, services.layout().selectRows(slice.getId(), points));
    }
    while (services.tasks().canStartMap() && isWaiting() && !speculativeStarts.isEmpty()) {
      speculativeStarts.remove().run();
    }
  }

  /**
   * Emits the sums of the owned slices that finished since the last call, and once even if none.
   */
  public void sealBatchIfWaiting() {
    if (isWaiting() && !(hasSealedBatch && ownedBatch.slices().isEmpty())) {
      hasSealedBatch = true;
      SliceBatch sealed = ownedBatch;
      ownedBatch = new SliceBatch(false);
      onBatch.accept(sealed);
    }
  }

  /** Queues maps on a provisional model of the next round, which prepare the slices' caches. */
  public void queueSpeculation(M provisionalModel) {
    speculativeStarts.clear();
    table
        .streamSlices()
        .forEach(slice -> speculativeStarts.add(() -> startSpeculation(slice, provisionalModel)));
  }

  /** Returns whether {@code slice}, which must not be busy, has a cache that this round uses. */
  public boolean canEncodeCache(Slice<M> slice) {
    return state.previousModel() != null && slice.getMapper().hasCacheOfRound(state.round() - 1);
  }

  /** Encodes the caches of {@code slices}, which must not be busy. */
  public void encodeCaches(
      List<Slice<M>> slices, boolean isMinimal, Consumer<List<ByteBuffer>> onEncoded) {
    slices.forEach(slice -> busySlices.set(slice.getId()));
    List<SliceMapper<M>> mappers = slices.stream().map(Slice::getMapper).toList();
    services
        .tasks()
        .runUrgent(
            "encode caches",
            () -> mappers.stream().map(mapper -> mapper.encodeCache(isMinimal)).toList(),
            caches -> {
              slices.forEach(slice -> busySlices.clear(slice.getId()));
              onEncoded.accept(caches);
              onProgress.run();
            });
  }

  public int getCacheAge(Slice<M> slice) {
    return slice.getMapper().getCacheAge(state);
  }

  public int getRound() {
    return state.round();
  }

  /** Until a slice has ended in this round, the estimate rests on the previous round. */
  public long estimateRemainingNanos() {
    return progress.getMarginNanos()
        + (isWaiting() ? 0 : progress.estimateRemainingNanos(queue.estimateWorkNanos()));
  }

  public RoundProgress getProgress() {
    return progress;
  }

  public SliceQueue<M> getQueue() {
    return queue;
  }

  public boolean hasStarted(Slice<M> slice) {
    return startedSlices.get(slice.getId());
  }

  public boolean hasStartedAny(BitSet slices) {
    return startedSlices.intersects(slices);
  }

  public boolean isBusy(Slice<M> slice) {
    return busySlices.get(slice.getId());
  }

  /** Returns whether no exact work is left in this round. */
  public boolean isWaiting() {
    return queue.isEmpty() && runningCount == 0;
  }

  /** A queued task saves its thread the wait for the event loop, but cannot be granted. */
  private boolean canSubmitExactTask() {
    return queue.getSliceCount()
            > MIN_GRANTABLE_SLICES_PER_THREAD * services.context().getThreadCount()
        ? services.tasks().canQueueMap()
        : services.tasks().canStartMap();
  }

  private boolean isPending(Slice<M> slice) {
    return slice.isComputedIn(state.round()) && !hasStarted(slice);
  }

  private void startExactTask(Slice<M> slice, PointPartition points) {
    int id = slice.getId();

    SliceMapper<M> mapper = slice.getMapper();
    SliceBatch batch = slice.isOwnedIn(state.round()) ? ownedBatch : new SliceBatch(true);
    int cacheAge = getCacheAge(slice);
    int taskGeneration = generation;
    startedSlices.set(id);
    busySlices.set(id);
    batch.slices().set(id);
    runningCount++;
    progress.recordTaskSubmission(cacheAge);
    services
        .tasks()
        .runMap(
            cacheAge == 0 ? "map" : "rebuild",
            mapper.createRoundTask(state, points, batch.sums()),
            (resultParts, durationNanos) -> {
              busySlices.clear(id);
              recordDiscardedWork(id, durationNanos, taskGeneration != generation);
              if (taskGeneration == generation) {
                runningCount--;
                batch.resultParts().addAll(resultParts);
                progress.recordTaskEnd(cacheAge, durationNanos);
                if (batch.isBackup()) {
                  onBatch.accept(batch);
                }
              }
              onProgress.run();
            });
  }

  /** Speculation counts as discarded to the extent that the exact map took time after all. */
  private void recordDiscardedWork(int id, long durationNanos, boolean isSuperseded) {
    long speculatedNanos = speculationNanos.remove(id);
    services
        .context()
        .recordDiscardedWork(
            isSuperseded ? durationNanos : Math.min(speculatedNanos, durationNanos));
  }

  private void startSpeculation(Slice<M> slice, M provisionalModel) {
    SliceMapper<M> mapper = slice.getMapper();
    if (isBusy(slice)
        || !slice.isComputedIn(state.round() + 1)
        || !mapper.hasCacheOfRound(state.round())) {
      return;
    }
    busySlices.set(slice.getId());
    services
        .tasks()
        .runMap(
            "speculate",
            () -> {
              mapper.mapProvisionalModel(provisionalModel);
              return slice.getId();
            },
            (id, durationNanos) -> {
              busySlices.clear(id);
              speculationNanos.put(slice.getId(), durationNanos);
              onProgress.run();
            });
  }
}
