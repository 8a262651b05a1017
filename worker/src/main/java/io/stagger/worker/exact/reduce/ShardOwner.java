package io.stagger.worker.exact.reduce;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.RowTable;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.RowCodec;
import io.stagger.worker.exact.state.ThreadedLoop;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Updates the shards of this worker's root roles. An update needs the round's model and, unless the
 * sums are absolute, the total that they change. It waits until this worker has both.
 */
final class ShardOwner<M> {
  /** Fewer bytes are decoded sooner than another thread starts. */
  private static final int MIN_PARALLEL_BYTES = 1 << 20;

  private record Request(
      ReduceId id, int role, List<ByteBuffer> encodings, Consumer<ByteBuffer> onUpdate) {}

  /** {@code total} is null if the next round does not change it. */
  private record Outcome(ByteBuffer update, @Nullable ByteBuffer total) {}

  private final TaskExecutor executor;
  private final TotalStore totals;
  private final ThreadedLoop loop;
  private final List<Request> waitingRequests = new ArrayList<>();
  private RoundState<M> state;

  ShardOwner(TaskExecutor executor, TotalStore totals, RoundState<M> firstState) {
    this.executor = executor;
    this.totals = totals;
    loop = new ThreadedLoop(executor.getThreadCount());
    state = firstState;
  }

  void startRound(RoundState<M> next) {
    state = next;
    startReadyTasks();
  }

  void prepareTotal(ReduceId id, int role) {
    if (!id.isAbsolute()) {
      totals.fetchTotalIfMissing(id.round(), role);
    }
  }

  /**
   * Adds {@code encodings} to the total of {@code role}. Never calls {@code onUpdate} for a round
   * that this worker has completed: those that wait for it catch up from this worker instead.
   */
  void updateShard(
      ReduceId id, int role, List<ByteBuffer> encodings, Consumer<ByteBuffer> onUpdate) {
    waitingRequests.add(new Request(id, role, encodings, onUpdate));
    startReadyTasks();
  }

  void startReadyTasks() {
    for (Iterator<Request> requests = waitingRequests.iterator(); requests.hasNext(); ) {
      Request request = requests.next();
      int round = request.id().round();
      ByteBuffer previousTotal =
          request.id().isAbsolute()
              ? ByteBuffer.allocate(0)
              : totals.findTotal(round, request.role());
      if (round < state.round()) {
        requests.remove();
      } else if (round == state.round() && previousTotal != null) {
        requests.remove();
        startTask(request, previousTotal, state);
      }
    }
  }

  private void startTask(Request request, ByteBuffer previousTotal, RoundState<M> roundState) {
    executor.submitTask(
        Priority.URGENT,
        "reduce root",
        () -> computeOutcome(request.encodings(), previousTotal, roundState),
        outcome -> {
          request.onUpdate().accept(outcome.update());
          if (outcome.total() != null) {
            totals.storeTotal(roundState.round() + 1, request.role(), outcome.total());
          }
        });
  }

  private Outcome computeOutcome(
      List<ByteBuffer> encodings, ByteBuffer previousTotal, RoundState<M> roundState) {
    RowTable total = new RowTable();
    RowCodec.addEncodings(List.of(previousTotal), total);
    long byteCount = encodings.stream().mapToLong(ByteBuffer::remaining).sum();
    ParallelLoop decodingLoop = byteCount < MIN_PARALLEL_BYTES ? ParallelLoop.SEQUENTIAL : loop;
    decodingLoop.forEachIndex(
        encodings.size(),
        index -> RowCodec.addEncodings(encodings.subList(index, index + 1), total));
    // Whether a row of zeros is present would otherwise depend on failovers and restarts.
    total.removeZeroRows();
    return new Outcome(
        roundState.job().reduceShard(roundState.model(), total, loop),
        roundState.getPhase() == Phase.ITERATION
            ? RowCodec.encodeRows(total, total.listKeys())
            : null);
  }
}
