package io.stagger.worker.exact;

import io.stagger.api.points.PointPartition;
import io.stagger.worker.exact.proto.Thief;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Runs this member's slices in the current round, each at most once, and speculates on the next
 * round when no exact work is left.
 */
final class SliceScheduler<M> {
  private final StageServices services;
  private final SliceTable<M> table;
  private final PartitionLoader loader;
  private final RoundProgress progress;
  private final SliceOrder order;
  private final Consumer<SliceBatch> onBatch;
  private final Runnable onProgress;

  private final SequencedSet<Slice<M>> pendingSlices = new LinkedHashSet<>();
  private final BitSet startedSlices = new BitSet();

  /** Slices whose mapper a task is using, perhaps for an earlier round. */
  private final BitSet busySlices = new BitSet();

  private final Queue<Runnable> speculativeStarts = new ArrayDeque<>();
  private final Int2LongMap speculationNanos = new Int2LongOpenHashMap();

  private RoundState<M> state;
  private SliceBatch ownedBatch = new SliceBatch(false);
  private boolean hasSealedBatch;
  private boolean isOrderStale;
  private int runningCount;

  /** Changes whenever the results of running tasks become useless. */
  private int generation;

  /** {@code onProgress} runs whenever a task ends, and must call {@link #startTasks}. */
  SliceScheduler(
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
    order = new SliceOrder(services, progress);
  }

  /** Abandons the current round and queues all slices for {@code next}, which may be the same. */
  void startRound(RoundState<M> next) {
    state = next;
    generation++;
    runningCount = 0;
    hasSealedBatch = false;
    ownedBatch = new SliceBatch(false);
    startedSlices.clear();
    pendingSlices.clear();
    speculativeStarts.clear();
    progress.startRound();
    updatePendingSlices();
  }

  /** Applies changes of ownership to the queue. */
  void updatePendingSlices() {
    Comparator<Slice<M>> comparator =
        order.createComparator(table, state.round(), pendingSlices.size());
    pendingSlices.clear();
    table
        .streamSlices()
        .filter(slice -> slice.isComputedIn(state.round()) && !startedSlices.get(slice.getId()))
        .sorted(comparator)
        .forEachOrdered(pendingSlices::add);
    isOrderStale = false;
  }

  void recordForecast(int round, Thief thief) {
    order.recordForecast(round, thief);
    isOrderStale = true;
  }

  void startTasks() {
    if (isOrderStale && services.lanes().canStartMap()) {
      updatePendingSlices();
    }
    Iterator<Slice<M>> candidates = pendingSlices.iterator();
    while (services.lanes().canStartMap() && candidates.hasNext()) {
      Slice<M> slice = candidates.next();
      PointPartition points = loader.requestPoints(table.getPartition(slice), onProgress);
      if (points != null && !busySlices.get(slice.getId())) {
        candidates.remove();
        startExactTask(slice, services.layout().selectRows(slice.getId(), points));
      }
    }
    while (services.lanes().canStartMap() && isWaiting() && !speculativeStarts.isEmpty()) {
      speculativeStarts.remove().run();
    }
  }

  /**
   * Emits the sums of the owned slices that finished since the last call, and once even if none.
   */
  void sealBatchIfWaiting() {
    if (isWaiting() && !(hasSealedBatch && ownedBatch.slices().isEmpty())) {
      hasSealedBatch = true;
      SliceBatch sealed = ownedBatch;
      ownedBatch = new SliceBatch(false);
      onBatch.accept(sealed);
    }
  }

  /** Queues maps on a provisional model of the next round, which prepare the slices' caches. */
  void queueSpeculation(M provisionalModel) {
    speculativeStarts.clear();
    table
        .streamSlices()
        .forEach(slice -> speculativeStarts.add(() -> startSpeculation(slice, provisionalModel)));
  }

  /** Encodes the caches of {@code slices}, which must not be busy. */
  void encodeCaches(List<Slice<M>> slices, Consumer<List<ByteBuffer>> onEncoded) {
    slices.forEach(slice -> busySlices.set(slice.getId()));
    List<SliceMapper<M>> mappers = slices.stream().map(Slice::getMapper).toList();
    services
        .lanes()
        .runUrgent(
            "encode caches",
            () -> mappers.stream().map(SliceMapper::encodeCache).toList(),
            caches -> {
              slices.forEach(slice -> busySlices.clear(slice.getId()));
              onEncoded.accept(caches);
              onProgress.run();
            });
  }

  int getRound() {
    return state.round();
  }

  long estimateRemainingNanos() {
    return isWaiting() ? 0 : progress.estimateNanos(pendingSlices.size());
  }

  RoundProgress getProgress() {
    return progress;
  }

  /** Returns a view of the slices that have yet to start, in the order in which they will. */
  SequencedSet<Slice<M>> getPendingSlices() {
    return Collections.unmodifiableSequencedSet(pendingSlices);
  }

  boolean hasStarted(Slice<M> slice) {
    return startedSlices.get(slice.getId());
  }

  boolean hasStartedAny(BitSet slices) {
    return startedSlices.intersects(slices);
  }

  boolean isBusy(Slice<M> slice) {
    return busySlices.get(slice.getId());
  }

  /** Returns whether no exact work is left in this round. */
  boolean isWaiting() {
    return pendingSlices.isEmpty() && runningCount == 0;
  }

  private void startExactTask(Slice<M> slice, PointPartition points) {
    int id = slice.getId();
    RoundState<M> taskState = state;
    SliceMapper<M> mapper = slice.getMapper();
    SliceBatch batch = slice.isOwnedIn(state.round()) ? ownedBatch : new SliceBatch(true);
    boolean needsReplay = mapper.needsReplay(state);
    int taskGeneration = generation;
    long startNanos = services.getNanoTime();
    startedSlices.set(id);
    busySlices.set(id);
    batch.slices().set(id);
    runningCount++;
    progress.recordTaskStart(needsReplay);
    services
        .lanes()
        .runMap(
            needsReplay ? "rebuild" : "map",
            () -> mapper.computeRound(taskState, points, batch.sums()),
            resultParts -> {
              long durationNanos = services.getNanoTime() - startNanos;
              busySlices.clear(id);
              recordDiscardedWork(id, durationNanos, taskGeneration != generation);
              if (taskGeneration == generation) {
                runningCount--;
                batch.resultParts().addAll(resultParts);
                if (needsReplay) {
                  progress.recordRebuild(durationNanos);
                } else {
                  progress.recordTask(durationNanos);
                }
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
    long startNanos = services.getNanoTime();
    busySlices.set(slice.getId());
    services
        .lanes()
        .runMap(
            "speculate",
            () -> {
              mapper.mapProvisionalModel(provisionalModel);
              return slice.getId();
            },
            id -> {
              busySlices.clear(id);
              speculationNanos.put(slice.getId(), services.getNanoTime() - startNanos);
              onProgress.run();
            });
  }
}
