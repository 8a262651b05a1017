package io.stagger.worker.exact.map;

import io.stagger.api.exact.IncrementalMapper;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.runtime.Workload;
import io.stagger.worker.stage.StageControl;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Presents the pending slices of a round to the work stealer. Each slice is one unit of work. */
public final class SliceWorkload<M> implements Workload {
  /** A smaller lag, as a share of the round, is within the error of the estimates. */
  private static final double MIN_GAIN_SHARE = 0.1;

  /** A needless move of a whole cache costs little. At 0.04, slices start to oscillate. */
  private static final double MIN_GAIN_SHARE_WITH_WHOLE_CACHE = 0.06;

  /**
   * Both workers hold a grant's states twice. A slice beyond this limit moves without its state.
   */
  private static final int MAX_GRANT_BYTES = 64 << 20;

  /** A longer time between two ticks indicates a pause of this process. */
  private static final Duration MAX_TICK_GAP = FailureDetector.TICK_INTERVAL.multipliedBy(6);

  private final EventLoop loop;
  private final OwnershipTable ownership;
  private final TaskExecutor executor;
  private final StageControl control;
  private final SliceStore<M> store;
  private final SliceScheduler<M> scheduler;
  private final JoinerWarmUp<M> warmUp;
  private final Runnable onProgress;

  private long roundStartNanos;
  private long lastTickNanos;
  private boolean hasPausedInRound;

  public SliceWorkload(
      EventLoop loop,
      OwnershipTable ownership,
      TaskExecutor executor,
      StageControl control,
      SliceStore<M> store,
      SliceScheduler<M> scheduler,
      JoinerWarmUp<M> warmUp,
      Runnable onProgress) {
    this.loop = loop;
    this.ownership = ownership;
    this.executor = executor;
    this.control = control;
    this.store = store;
    this.scheduler = scheduler;
    this.warmUp = warmUp;
    this.onProgress = onProgress;
  }

  public void startRound() {
    roundStartNanos = loop.nanoTime();
    lastTickNanos = roundStartNanos;
    hasPausedInRound = false;
    scheduler.getTimes().startRound();
  }

  public void onTick() {
    hasPausedInRound = hasPaused();
    lastTickNanos = loop.nanoTime();
  }

  public long getElapsedNanos() {
    return loop.nanoTime() - roundStartNanos;
  }

  @Override
  public long estimateRemainingNanos() {
    return scheduler.estimateRemainingNanos() + scheduler.estimatePublishNanos();
  }

  @Override
  public double getNanosPerWork() {
    return scheduler.getTimes().getMapNanos();
  }

  /**
   * Nothing bounds the time of a rebuild, so the first is worth its risk only for a larger gain.
   */
  @Override
  public double estimateMovedNanosPerWork() {
    double nanos = scheduler.estimateMovedNanos();
    boolean isRisky = isMoveCostGuessed() && !scheduler.getState().job().transfersWholeCache();
    return isRisky && nanos > 0 ? nanos + (double) getMinGainNanos() : nanos;
  }

  @Override
  public double estimateColdNanosPerWork() {
    return scheduler.getTimes().estimateNanos(MapKind.REBUILD);
  }

  @Override
  public double getWork(int slice) {
    return 1;
  }

  /** Points are mapped from blocks that this worker holds already, but their state needs memory. */
  @Override
  public double getAcceptableWork() {
    boolean isGuess = isMoveCostGuessed() && scheduler.getState().job().transfersWholeCache();
    return (double)
        Math.min(store.countSpareSlices(), isGuess ? executor.getThreadCount() : Long.MAX_VALUE);
  }

  @Override
  public long getMinGainNanos() {
    double share =
        scheduler.getState().job().transfersWholeCache()
            ? MIN_GAIN_SHARE_WITH_WHOLE_CACHE
            : MIN_GAIN_SHARE;
    return (long) (share * (double) (getElapsedNanos() + estimateRemainingNanos()));
  }

  @Override
  public int getBatchIndex() {
    return scheduler.getSealedBatchCount();
  }

  @Override
  public IntStream streamStealableUnits() {
    return warmUp.isComplete() ? store.streamStealableSlices() : IntStream.empty();
  }

  @Override
  public boolean preparePartition(int partition) {
    return store.requestPoints(partition, onProgress);
  }

  @Override
  public IntStream streamMovableUnits() {
    RoundState<M> state = scheduler.getState();
    if (hasPaused() && !state.isAbsolute() && !state.job().transfersWholeCache()) {
      // The lag ends with this round, and a slice would be rebuilt there and again here.
      return IntStream.empty();
    }
    if (state.isRepeated()) {
      // A thief in the round's first reduce would add sums that this worker has added already.
      return IntStream.empty();
    }
    // A busy slice would move without its state.
    return scheduler
        .streamPendingSlices()
        .filter(slice -> !slice.isBusy)
        .mapToInt(slice -> slice.id)
        .filter(ownership::isOwned);
  }

  @Override
  public void releaseUnits(int[] ids, int batchIndex, Consumer<List<ByteBuffer>> onStates) {
    scheduler.onSlicesGranted(ids, batchIndex);
    RoundState<M> state = scheduler.getState();
    List<Slice<M>> busySlices = new ArrayList<>();
    List<Supplier<ByteBuffer>> encoders = new ArrayList<>();
    for (int id : ids) {
      Slice<M> slice = store.getSlice(id);
      IncrementalMapper<M> mapper = slice.findMapperOfRound(state.round() - 1);
      if (mapper != null && state.previousModel() != null) {
        encoders.add(mapper::encodeState);
        busySlices.add(slice);
        slice.isBusy = true;
      } else {
        ByteBuffer received = slice.findReceivedState(state.round() - 1);
        encoders.add(() -> received == null ? ByteBuffer.allocate(0) : received);
      }
    }
    executor.submitTask(
        Priority.URGENT,
        "encode states",
        () -> encodeStates(encoders),
        states -> {
          busySlices.forEach(slice -> slice.isBusy = false);
          onStates.accept(states);
          onProgress.run();
        });
  }

  @Override
  public void acceptUnits(int previousOwner, int round, int[] ids, List<ByteBuffer> states) {
    for (int index = 0; index < ids.length; index++) {
      store.getSlice(ids[index]).acceptState(states.get(index), round - 1);
    }
    IntStream.of(ids)
        .map(ownership::getPartition)
        .distinct()
        .forEach(partition -> control.recordReassignment(partition, previousOwner));
    scheduler.updatePendingSlices();
  }

  private boolean isMoveCostGuessed() {
    return !scheduler.getState().isAbsolute() && scheduler.getTimes().isRestoreCostGuessed();
  }

  private boolean hasPaused() {
    return hasPausedInRound || loop.nanoTime() - lastTickNanos > MAX_TICK_GAP.toNanos();
  }

  private static List<ByteBuffer> encodeStates(List<Supplier<ByteBuffer>> encoders) {
    List<ByteBuffer> states = new ArrayList<>();
    long byteCount = 0;
    for (Supplier<ByteBuffer> encoder : encoders) {
      ByteBuffer state = byteCount < MAX_GRANT_BYTES ? encoder.get() : ByteBuffer.allocate(0);
      byteCount += state.remaining();
      states.add(byteCount <= MAX_GRANT_BYTES ? state : ByteBuffer.allocate(0));
    }
    return states;
  }
}
