package io.stagger.worker.exact.state;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This worker's newest round state, and the updates that lead to it and beyond. It derives one
 * state at a time, from the updates of the round or from a snapshot of a later one.
 */
public final class ModelSequence<M> {
  /** The round of a worker that has no model. */
  public static final int NO_ROUND = -1;

  private record Snapshot<M>(int round, Callable<RoundState<M>> decoder) {}

  private final TaskExecutor executor;
  private final ParallelLoop loop;
  private final int shardCount;
  private final Consumer<RoundState<M>> onState;
  private final NavigableMap<Integer, ShardUpdates> updatesByRound = new TreeMap<>();

  /** All workers stay in the last round, so this is never the finished state. */
  private @Nullable RoundState<M> state;

  private @Nullable RoundState<M> finishedState;
  private @Nullable Snapshot<M> pendingSnapshot;
  private boolean isBusy;

  /** {@code onState} gets the states in the order of their rounds, the finished one included. */
  public ModelSequence(
      TaskExecutor executor, ParallelLoop loop, int shardCount, Consumer<RoundState<M>> onState) {
    this.executor = executor;
    this.loop = loop;
    this.shardCount = shardCount;
    this.onState = onState;
  }

  public int getRound() {
    return state == null ? NO_ROUND : state.round();
  }

  public @Nullable RoundState<M> findState() {
    return state;
  }

  /** Returns the model of {@code round}, if it is the previous, the current or the finished one. */
  public @Nullable M findModel(int round) {
    if (state == null) {
      return null;
    }
    if (round == state.round() + 1) {
      return finishedState == null ? null : finishedState.model();
    }
    if (round == state.round() - 1) {
      return state.previousModel();
    }
    return round == state.round() ? state.model() : null;
  }

  /** Returns whether the current round has ended, so that the next state needs no message. */
  public boolean hasNextState() {
    return isBusy || finishedState != null;
  }

  /** Lists the updates of {@code round} that have arrived. Those of the previous round are kept. */
  public List<ShardUpdate> listUpdates(int round) {
    ShardUpdates updates = updatesByRound.get(round);
    return updates == null ? List.of() : updates.listUpdates();
  }

  public boolean hasAllUpdates(int round) {
    return listUpdates(round).size() == shardCount;
  }

  /** Adds an update whose role is a shard of the group level. */
  public void addUpdate(ShardUpdate update) {
    int round = update.header().getRound();
    if (round >= getRound()
        && updatesByRound
            .computeIfAbsent(round, _ -> new ShardUpdates(shardCount))
            .addUpdate(update.header().getRole(), update)) {
      deriveNextState();
    }
  }

  /** Continues from the result of {@code decoder}, unless {@code round} is outdated by then. */
  public void addSnapshot(int round, Callable<RoundState<M>> decoder) {
    pendingSnapshot = new Snapshot<>(round, decoder);
    deriveNextState();
  }

  private void deriveNextState() {
    if (hasNextState()) {
      return;
    }
    Snapshot<M> snapshot = pendingSnapshot;
    pendingSnapshot = null;
    RoundState<M> current = state;
    ShardUpdates updates = updatesByRound.get(getRound());
    if (snapshot != null && snapshot.round() > getRound()) {
      startTask("load model", snapshot.decoder());
    } else if (current != null && updates != null && updates.isComplete()) {
      startTask("update model", () -> current.createNext(updates, loop));
    }
  }

  private void startTask(String name, Callable<RoundState<M>> task) {
    isBusy = true;
    executor.submitTask(
        Priority.URGENT,
        name,
        task,
        next -> {
          isBusy = false;
          if (next.getPhase() == Phase.FINISHED) {
            finishedState = next;
          } else {
            state = next;
            updatesByRound.headMap(next.round() - 1).clear();
          }
          onState.accept(next);
          deriveNextState();
        });
  }
}
