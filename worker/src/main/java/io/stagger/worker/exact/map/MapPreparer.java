package io.stagger.worker.exact.map;

import io.stagger.api.exact.IncrementalMapper;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.util.BitSet;

/**
 * Uses the threads that wait for the end of a round to make the next round's maps cheaper. It
 * leaves one thread for the reduce and the network, for which all workers wait.
 */
public final class MapPreparer<M> {
  private final OwnershipTable ownership;
  private final TaskExecutor executor;
  private final SliceStore<M> store;
  private final SliceScheduler<M> scheduler;
  private final Runnable onProgress;
  private final BitSet preparedSlices = new BitSet();

  public MapPreparer(
      OwnershipTable ownership,
      TaskExecutor executor,
      SliceStore<M> store,
      SliceScheduler<M> scheduler,
      Runnable onProgress) {
    this.ownership = ownership;
    this.executor = executor;
    this.store = store;
    this.scheduler = scheduler;
    this.onProgress = onProgress;
  }

  public void startRound() {
    preparedSlices.clear();
  }

  public void startTasks() {
    RoundState<M> state = scheduler.getState();
    if (!state.job().preparesNextMap()
        || state.getPhase() == Phase.LAST_ROUND
        || !scheduler.hasIdleThread()) {
      return;
    }
    for (Slice<M> slice : store.listSlices()) {
      if (executor.countFreeThreads() <= 1) {
        return;
      }
      IncrementalMapper<M> mapper = slice.findMapperOfRound(state.round());
      if (mapper != null && ownership.isOwned(slice.id) && !preparedSlices.get(slice.id)) {
        startTask(slice, mapper, state.model());
      }
    }
  }

  private void startTask(Slice<M> slice, IncrementalMapper<M> mapper, M model) {
    preparedSlices.set(slice.id);
    slice.isBusy = true;
    executor.submitTask(
        Priority.NORMAL,
        "prepare map",
        store.createVerifiedTask(
            slice.id,
            _ ->
                () -> {
                  mapper.prepareNextMap(model);
                  return slice;
                }),
        _ -> {
          slice.isBusy = false;
          onProgress.run();
        });
  }
}
