package io.stagger.worker.exact.reduce;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.exact.member.StageServices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds one shard of a team's sums in one round, forwards the sum to the next level, and relays that
 * level's total back.
 *
 * <p>It forwards once every subteam with a healthy member has sent a partial, or after a timeout.
 * Later partials follow as further sums over other slices. A backup may duplicate a slice, so it is
 * forwarded on its own for the root to choose.
 */
final class TeamReducer {
  private final StageServices services;
  private final List<IntList> subteams;
  private final Fanout upperFanout;
  private final TotalPublisher publisher;
  private final ScatterGather upperLevel;
  private final Set<PartialSums> forwardedPartials =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private CoverSelector selector = new CoverSelector();
  private @Nullable Cancellable lateTimer;
  private int series;
  private boolean isClosed;

  TeamReducer(StageServices services, ReduceTopology topology, int round, int role) {
    this.services = services;
    subteams = topology.listSubteams(role);
    upperFanout = topology.createUpperFanout(role);
    publisher = new TotalPublisher(services, round, role);
    upperLevel = new ScatterGather(services, upperFanout, round, publisher::publishTotal);
  }

  ScatterGather getUpperLevel() {
    return upperLevel;
  }

  void onPartial(int sender, PartialSums partial) {
    publisher.addSubscriber(sender);
    if (partial.isBackup()) {
      forwardSum(List.of(partial));
    } else {
      selector.addPartial(sender, partial);
      if (lateTimer == null) {
        lateTimer =
            services
                .context()
                .getEventLoop()
                .schedule(services.router().getLateTimeout(), this::flushPartials);
      }
    }
    if (subteams.stream().noneMatch(this::isAwaited)) {
      flushPartials();
    }
  }

  /** Frees the partials of a round that is complete. */
  void releasePartials() {
    selector = new CoverSelector();
    startSeries();
    upperLevel.releasePartials();
  }

  /** Stops forwarding, so that no sum of this placement epoch is sent under a later one. */
  void close() {
    isClosed = true;
    if (lateTimer != null) {
      lateTimer.cancel();
    }
  }

  private boolean isAwaited(IntList subteam) {
    return subteam.intStream().noneMatch(publisher::hasSubscriber)
        && subteam.intStream().anyMatch(services.router()::isHealthy);
  }

  private void flushPartials() {
    if (lateTimer == null) {
      return;
    }
    lateTimer.cancel();
    lateTimer = null;
    List<PartialSums> selected = selector.selectCover().partials();
    // A substitute in the level below has superseded a reducer whose sums are already forwarded.
    if (selected.stream().filter(forwardedPartials::contains).count() < forwardedPartials.size()) {
      startSeries();
    }
    List<PartialSums> unsent =
        selected.stream().filter(partial -> !forwardedPartials.contains(partial)).toList();
    if (!unsent.isEmpty()) {
      forwardedPartials.addAll(unsent);
      forwardSum(unsent);
    }
  }

  private void startSeries() {
    series++;
    forwardedPartials.clear();
  }

  private void forwardSum(List<PartialSums> partials) {
    int sumSeries = series;
    services
        .tasks()
        .runUrgent(
            "reduce group",
            () -> PartialSums.addAll(partials, sumSeries, upperFanout),
            sum -> {
              if (!isClosed) {
                upperLevel.sendPartial(sum);
              }
            });
  }
}
