package io.stagger.worker.exact.map;

import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.util.function.LongSupplier;

/**
 * Runs the work that all maps of a round share, in tasks that hold no slice. Thieves can therefore
 * take every slice of a slow worker, and the round then ends without it.
 */
final class ModelPreparer<M> {
  private static final int NO_ROUND = -1;

  private final LongSupplier clock;
  private final TaskExecutor executor;

  private int round = NO_ROUND;
  private boolean isPending;
  private long startNanos;

  /** The duration of the last preparation. */
  private long usualNanos;

  ModelPreparer(LongSupplier clock, TaskExecutor executor) {
    this.clock = clock;
    this.executor = executor;
  }

  /** A round that starts again keeps its preparation. */
  void startRound(RoundState<M> state) {
    if (state.round() != round) {
      round = state.round();
      isPending = state.job().preparesModel(state.model());
      startNanos = clock.getAsLong();
    }
  }

  /** Returns whether the maps must wait. */
  boolean isPending() {
    return isPending;
  }

  /** Adds one thread to the preparation, which is complete when any of its tasks ends. */
  void startTask(RoundState<M> state, Runnable onEnd) {
    executor.submitTask(
        Priority.NORMAL,
        "prepare model",
        () -> {
          state.job().prepareModel(state.model());
          return state.round();
        },
        preparedRound -> {
          if (isPending && preparedRound == round) {
            isPending = false;
            usualNanos = clock.getAsLong() - startNanos;
          }
          onEnd.run();
        });
  }

  long estimateRemainingNanos() {
    return isPending
        ? (long)
            RunningMaps.estimateTaskRemainder(
                (double) usualNanos, (double) (clock.getAsLong() - startNanos))
        : 0;
  }
}
