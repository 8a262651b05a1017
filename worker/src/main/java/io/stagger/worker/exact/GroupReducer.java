package io.stagger.worker.exact;

import io.stagger.transport.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds one column of a partition group's sums in one round, forwards the sum to the column's roots,
 * and relays their total back.
 *
 * <p>It forwards once every healthy member of the group has sent a partial, or after a timeout.
 * Later partials follow as further sums over other slices. A backup may duplicate a slice, so it is
 * forwarded on its own for the root to choose.
 */
final class GroupReducer {
  private final StageServices services;
  private final Fanout groupFanout;
  private final Fanout rootFanout;
  private final TotalPublisher publisher;
  private final ScatterGather roots;
  private final List<PartialSums> bufferedPartials = new ArrayList<>();
  private Cancellable lateTimer = () -> {};
  private boolean isClosed;

  GroupReducer(StageServices services, ReduceTopology topology, int round, int column) {
    this.services = services;
    groupFanout = topology.getMemberFanout();
    rootFanout = topology.createColumnFanout(column);
    publisher = new TotalPublisher(services, round, column);
    roots = new ScatterGather(services, rootFanout, round, publisher::publishTotal);
  }

  ScatterGather getRoots() {
    return roots;
  }

  void onPartial(int sender, PartialSums partial) {
    publisher.addSubscriber(sender);
    if (partial.isBackup()) {
      forwardSum(List.of(partial));
    } else {
      if (bufferedPartials.isEmpty()) {
        lateTimer =
            services
                .context()
                .getEventLoop()
                .schedule(services.router().getLateTimeout(), this::flushPartials);
      }
      bufferedPartials.add(partial);
    }
    if (groupFanout
        .candidates()
        .intStream()
        .filter(services.router()::isHealthy)
        .allMatch(publisher::hasSubscriber)) {
      flushPartials();
    }
  }

  /** Stops forwarding, so that no sum of this placement epoch is sent under a later one. */
  void close() {
    isClosed = true;
    lateTimer.cancel();
  }

  private void flushPartials() {
    lateTimer.cancel();
    if (!bufferedPartials.isEmpty()) {
      forwardSum(List.copyOf(bufferedPartials));
      bufferedPartials.clear();
    }
  }

  private void forwardSum(List<PartialSums> partials) {
    services
        .lanes()
        .runUrgent(
            "reduce group",
            () -> PartialSums.addAll(partials, rootFanout),
            sum -> {
              if (!isClosed) {
                roots.sendPartial(sum);
              }
            });
  }
}
