package io.stagger.worker.exact.reduce;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.exact.proto.Annotations;
import io.stagger.worker.exact.reduce.CoverSelector.Cover;
import io.stagger.worker.exact.state.TotalSums;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Consumer;

/** Computes the global total of one shard in one round, with every slice covered exactly once. */
final class RootReducer {
  /** States follow in this order. A root skips NEARLY_COMPLETE if the job does not speculate. */
  private enum State {
    COLLECTING,
    /** A provisional total follows unless the missing slices arrive soon. */
    NEARLY_COMPLETE,
    COMPLETE,
    CLOSED
  }

  /** With fewer slices, a provisional model is too far from the exact one to save work. */
  private static final double MIN_PROVISIONAL_COVERAGE = 0.7;

  private static final Fanout SINGLE_SHARD = new Fanout(0, 1, 1, IntList.of());

  private final ReduceRouter router;
  private final TaskExecutor executor;
  private final int sliceCount;
  private final TotalPublisher publisher;
  private final Consumer<Annotations> onComplete;
  private CoverSelector selector = new CoverSelector();
  private Cancellable lateTimer = () -> {};
  private State state = State.COLLECTING;

  RootReducer(
      ReduceRouter router,
      TaskExecutor executor,
      int sliceCount,
      int round,
      int role,
      Consumer<Annotations> onComplete) {
    this.router = router;
    this.executor = executor;
    this.sliceCount = sliceCount;
    this.onComplete = onComplete;
    publisher = new TotalPublisher(router, round, role);
  }

  void onPartial(int sender, PartialSums partial, boolean allowsProvisionalTotal) {
    publisher.addSubscriber(sender);
    if (state == State.COMPLETE) {
      return;
    }
    selector.addPartial(sender, partial);
    if (selector.getReceivedSliceCount() == sliceCount) {
      Cover cover = selector.selectCover();
      if (cover.slices().cardinality() == sliceCount) {
        state = State.COMPLETE;
        selector = new CoverSelector();
        lateTimer.cancel();
        publishSum(cover);
      }
    } else if (state == State.COLLECTING
        && allowsProvisionalTotal
        && selector.getReceivedSliceCount() >= MIN_PROVISIONAL_COVERAGE * sliceCount) {
      state = State.NEARLY_COMPLETE;
      lateTimer = router.scheduleLateTimeout(() -> publishSum(selector.selectCover()));
    }
  }

  void close() {
    state = State.CLOSED;
    lateTimer.cancel();
  }

  private void publishSum(Cover cover) {
    State expectedState = state;
    executor.submitTask(
        Priority.URGENT,
        "reduce root",
        () -> PartialSums.addAll(cover.partials(), SINGLE_SHARD),
        sum -> {
          if (state == expectedState) {
            onSum(sum);
          }
        });
  }

  private void onSum(PartialSums sum) {
    boolean isExact = state == State.COMPLETE;
    publisher.publishTotal(
        new TotalSums(!isExact, sum.annotations().getAvoidedWorkersList(), sum.shards()));
    if (isExact) {
      onComplete.accept(sum.annotations());
    }
  }
}
