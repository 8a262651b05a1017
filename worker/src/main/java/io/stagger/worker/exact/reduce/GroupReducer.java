package io.stagger.worker.exact.reduce;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds one shard of a group's sums in one round, forwards the sum to the roots, and relays their
 * total back.
 *
 * <p>It forwards once every healthy worker of the group has sent a partial, or after a timeout.
 * Later partials follow as further sums over other slices. A backup may duplicate a slice, so it is
 * forwarded on its own for the root to choose.
 */
final class GroupReducer {
  private final ReduceRouter router;
  private final TaskExecutor executor;
  private final Fanout upperFanout;
  private final TotalPublisher publisher;
  private final ScatterGather upperLevel;
  private final List<PartialSums> unsentPartials = new ArrayList<>();
  private @Nullable Cancellable lateTimer;
  private boolean isClosed;

  GroupReducer(ReduceRouter router, TaskExecutor executor, int round, int role) {
    this.router = router;
    this.executor = executor;
    upperFanout = router.createRootFanout(role);
    publisher = new TotalPublisher(router, round, role);
    upperLevel = new ScatterGather(router, upperFanout, round, publisher::publishTotal);
  }

  ScatterGather getUpperLevel() {
    return upperLevel;
  }

  void onPartial(int sender, PartialSums partial) {
    publisher.addSubscriber(sender);
    if (partial.isBackup()) {
      forwardSum(List.of(partial));
    } else {
      unsentPartials.add(partial);
      if (lateTimer == null) {
        lateTimer = router.scheduleLateTimeout(this::flushPartials);
      }
    }
    if (router.getGroupFanout().candidates().intStream().noneMatch(this::isAwaited)) {
      flushPartials();
    }
  }

  /** Frees the partials of a round that is complete. */
  void releasePartials() {
    upperLevel.releasePartials();
  }

  /** Stops forwarding, so that no sum of this placement epoch is sent under a later one. */
  void close() {
    isClosed = true;
    if (lateTimer != null) {
      lateTimer.cancel();
    }
  }

  private boolean isAwaited(int worker) {
    return !publisher.hasSubscriber(worker) && router.isHealthy(worker);
  }

  private void flushPartials() {
    if (lateTimer == null) {
      return;
    }
    lateTimer.cancel();
    lateTimer = null;
    forwardSum(List.copyOf(unsentPartials));
    unsentPartials.clear();
  }

  private void forwardSum(List<PartialSums> partials) {
    executor.submitTask(
        Priority.URGENT,
        "reduce group",
        () -> PartialSums.addAll(partials, upperFanout),
        sum -> {
          if (!isClosed) {
            upperLevel.sendPartial(sum);
          }
        });
  }
}
