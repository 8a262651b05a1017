package io.stagger.worker.exact.map;

import io.stagger.api.exact.RowTable;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.runtime.Topology;

/**
 * Has a worker that joins map one slice for which no round waits, before it steals any. The first
 * map of a JVM takes about 50 times as long as later ones, and nobody can steal a running task.
 */
public final class JoinerWarmUp<M> {
  private final OwnershipTable ownership;
  private final TaskExecutor executor;
  private final SliceStore<M> store;
  private final SliceScheduler<M> scheduler;
  private final Runnable onProgress;
  private boolean isStarted;
  private boolean isComplete;

  public JoinerWarmUp(
      Topology topology,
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
    isComplete = topology.getPlacement().getBindingEpoch(topology.getLocalWorker()) == 0;
    isStarted = isComplete;
  }

  boolean isComplete() {
    return isComplete;
  }

  public void startTaskIfIdle() {
    if (!isStarted && scheduler.hasIdleThread()) {
      store
          .streamStealableSlices()
          .filter(slice -> store.requestPoints(ownership.getPartition(slice), onProgress))
          .findFirst()
          .ifPresent(this::startTask);
    }
  }

  private void startTask(int slice) {
    isStarted = true;
    RoundState<M> state = scheduler.getState();
    executor.submitTask(
        Priority.NORMAL,
        "warm up",
        store.createVerifiedTask(
            slice, points -> new Slice<M>(slice).createRoundTask(state, points, new RowTable())),
        _ -> {
          isComplete = true;
          onProgress.run();
        });
  }
}
