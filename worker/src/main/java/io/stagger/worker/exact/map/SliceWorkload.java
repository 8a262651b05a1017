package io.stagger.worker.exact.map;

import io.stagger.api.exact.IncrementalMapper;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.runtime.Workload;
import io.stagger.worker.stage.StageControl;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Presents the pending slices of a round to the work stealer. Each slice is one unit of work. */
public final class SliceWorkload<M> implements Workload {
  /** A smaller lag, as a share of the round, is within the error of the estimates. */
  private static final double MIN_GAIN_SHARE = 0.1;

  /**
   * Both workers hold a grant's states twice. A slice beyond this limit moves without its state.
   */
  private static final int MAX_GRANT_BYTES = 64 << 20;

  private final EventLoop loop;
  private final OwnershipTable ownership;
  private final TaskExecutor executor;
  private final StageControl control;
  private final SliceStore<M> store;
  private final SliceScheduler<M> scheduler;
  private final Runnable onProgress;

  /** A slice moves at most once in a round. */
  private final BitSet receivedSlices = new BitSet();

  private long roundStartNanos;

  public SliceWorkload(
      EventLoop loop,
      OwnershipTable ownership,
      TaskExecutor executor,
      StageControl control,
      SliceStore<M> store,
      SliceScheduler<M> scheduler,
      Runnable onProgress) {
    this.loop = loop;
    this.ownership = ownership;
    this.executor = executor;
    this.control = control;
    this.store = store;
    this.scheduler = scheduler;
    this.onProgress = onProgress;
  }

  public void startRound() {
    roundStartNanos = loop.nanoTime();
    receivedSlices.clear();
  }

  public long getElapsedNanos() {
    return loop.nanoTime() - roundStartNanos;
  }

  @Override
  public long estimateRemainingNanos() {
    return scheduler.estimateRemainingNanos();
  }

  @Override
  public double getNanosPerWork() {
    return scheduler.getTimes().getMapNanos();
  }

  @Override
  public double estimateMovedNanosPerWork() {
    return scheduler.getTimes().getRebuildNanos();
  }

  @Override
  public double getWork(int slice) {
    return 1;
  }

  /**
   * Points are mapped from their blocks, and only the partitions that this worker holds can move.
   */
  @Override
  public double getAcceptableWork() {
    return Double.POSITIVE_INFINITY;
  }

  @Override
  public long getMinGainNanos() {
    return (long) (MIN_GAIN_SHARE * (double) (getElapsedNanos() + estimateRemainingNanos()));
  }

  @Override
  public IntStream streamStealableUnits() {
    return store.streamRemoteSlices();
  }

  @Override
  public boolean preparePartition(int partition) {
    return store.requestPoints(partition, onProgress);
  }

  @Override
  public IntStream streamMovableUnits() {
    return scheduler
        .streamPendingSlices()
        .mapToInt(slice -> slice.id)
        .filter(id -> ownership.isOwned(id) && !receivedSlices.get(id));
  }

  @Override
  public void releaseUnits(int[] ids, Consumer<List<ByteBuffer>> onStates) {
    scheduler.updatePendingSlices();
    RoundState<M> state = scheduler.getState();
    Map<Slice<M>, IncrementalMapper<M>> mappers = new HashMap<>();
    List<Slice<M>> slices = IntStream.of(ids).mapToObj(store::getSlice).toList();
    for (Slice<M> slice : slices) {
      IncrementalMapper<M> mapper = slice.findMapperOfRound(state.round() - 1);
      if (mapper != null && state.previousModel() != null) {
        mappers.put(slice, mapper);
        slice.isBusy = true;
      }
    }
    executor.submitTask(
        Priority.URGENT,
        "encode states",
        () -> encodeStates(slices, mappers),
        states -> {
          mappers.keySet().forEach(slice -> slice.isBusy = false);
          onStates.accept(states);
          onProgress.run();
        });
  }

  @Override
  public void acceptUnits(int previousOwner, int round, int[] ids, List<ByteBuffer> states) {
    for (int index = 0; index < ids.length; index++) {
      store.getSlice(ids[index]).acceptState(states.get(index), round - 1);
      receivedSlices.set(ids[index]);
    }
    IntStream.of(ids)
        .map(ownership::getPartition)
        .distinct()
        .forEach(partition -> control.recordReassignment(partition, previousOwner));
    scheduler.updatePendingSlices();
  }

  private static <M> List<ByteBuffer> encodeStates(
      List<Slice<M>> slices, Map<Slice<M>, IncrementalMapper<M>> mappers) {
    List<ByteBuffer> states = new ArrayList<>();
    long byteCount = 0;
    for (Slice<M> slice : slices) {
      IncrementalMapper<M> mapper = byteCount < MAX_GRANT_BYTES ? mappers.get(slice) : null;
      states.add(mapper == null ? ByteBuffer.allocate(0) : mapper.encodeState());
      byteCount += states.getLast().remaining();
    }
    return states;
  }
}
