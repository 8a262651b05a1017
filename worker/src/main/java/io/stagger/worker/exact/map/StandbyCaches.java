package io.stagger.worker.exact.map;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.stage.StageControl;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Uses the wait for a round's total to map the slices that this worker would steal first, and
 * discards their sums. A steal in the next round then costs one map instead of a rebuild.
 */
public final class StandbyCaches<M> {
  /** Below this ratio of a rebuild to a map, a cache saves less time than it costs to maintain. */
  private static final double MIN_REBUILD_COST = 2;

  private final OwnershipTable ownership;
  private final TaskExecutor executor;
  private final StageControl control;
  private final SliceStore<M> store;
  private final SliceScheduler<M> scheduler;
  private final Runnable onProgress;
  private final Queue<Slice<M>> pendingSlices = new ArrayDeque<>();
  private int plannedRound = -1;

  public StandbyCaches(
      OwnershipTable ownership,
      TaskExecutor executor,
      StageControl control,
      SliceStore<M> store,
      SliceScheduler<M> scheduler,
      Runnable onProgress) {
    this.ownership = ownership;
    this.executor = executor;
    this.control = control;
    this.store = store;
    this.scheduler = scheduler;
    this.onProgress = onProgress;
  }

  /** Starts tasks on the free threads. The round must have no other work for them. */
  public void startTasks() {
    RoundState<M> state = scheduler.getState();
    SliceTimes times = scheduler.getTimes();
    if (plannedRound != state.round()) {
      plannedRound = state.round();
      pendingSlices.clear();
      if (state.getPhase() == Phase.ITERATION
          && times.getRebuildNanos() > MIN_REBUILD_COST * times.getMapNanos()) {
        pendingSlices.addAll(store.listStandbySlices());
      }
    }
    while (executor.hasFreeThread() && !pendingSlices.isEmpty()) {
      Slice<M> slice = pendingSlices.element();
      if (!store.requestPoints(ownership.getPartition(slice.id), onProgress)) {
        return;
      }
      pendingSlices.remove();
      if (!slice.isBusy && slice.getMappedRound() < state.round()) {
        startTask(slice, state);
      }
    }
  }

  private void startTask(Slice<M> slice, RoundState<M> state) {
    slice.isBusy = true;
    executor.submitTimedTask(
        Priority.NORMAL,
        "standby map",
        slice.createCacheTask(state, store.getPoints(slice.id)),
        (_, durationNanos) -> {
          slice.isBusy = false;
          control.recordDiscardedWork(durationNanos);
          onProgress.run();
        });
  }
}
