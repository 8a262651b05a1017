package io.stagger.worker.exact.reduce;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.proto.Total;
import io.stagger.worker.exact.state.TotalSums;
import io.stagger.worker.runtime.TaskExecutor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One worker's part in the reduces of all rounds. It takes any role for which a partial arrives,
 * also in a round whose model it does not have, because a role needs no state from earlier rounds.
 */
public final class AllReduce {
  /** Receives the outcomes of reduces. */
  public interface Listener {
    void onTotal(int round, TotalSums total);

    /** This worker is the first root of the last round, and {@code blocks} cover all slices. */
    void onResultBlocks(List<BlockRef> blocks);
  }

  /** A worker that is further behind than this gets no totals, and needs a snapshot. */
  private static final int RETAINED_ROUND_COUNT = 2;

  private record RoundRoles(
      ScatterGather ownSums,
      Map<Integer, GroupReducer> groupReducers,
      Map<Integer, RootReducer> roots) {}

  private final ReduceRouter router;
  private final TaskExecutor executor;
  private final int sliceCount;
  private final Listener listener;
  private final NavigableMap<Integer, RoundRoles> rolesByRound = new TreeMap<>();
  private int currentRound;

  public AllReduce(ReduceRouter router, TaskExecutor executor, int sliceCount, Listener listener) {
    this.router = router;
    this.executor = executor;
    this.sliceCount = sliceCount;
    this.listener = listener;
  }

  public void startRound(int round) {
    for (RoundRoles roles : rolesByRound.headMap(round).values()) {
      roles.ownSums().releasePartials();
      roles.groupReducers().values().forEach(GroupReducer::releasePartials);
    }
    currentRound = round;
    closeRoles(rolesByRound.headMap(round - RETAINED_ROUND_COUNT));
    updateRoutes();
  }

  /** Adds sums of this worker to the reduce of the current round. */
  public void contributeSums(PartialSums partial) {
    getRoles(currentRound).ownSums().sendPartial(partial);
  }

  public void onPartial(int sender, Partial header, ByteBuffer payload) {
    int round = header.getRound();
    if (round < currentRound - RETAINED_ROUND_COUNT) {
      return;
    }
    RoundRoles roles = getRoles(round);
    PartialSums partial = PartialSums.fromMessage(header, payload);
    if (router.isRoot(header.getRole())) {
      roles
          .roots()
          .computeIfAbsent(header.getRole(), role -> createRoot(round, role))
          .onPartial(sender, partial);
    } else {
      roles
          .groupReducers()
          .computeIfAbsent(
              header.getRole(), role -> new GroupReducer(router, executor, round, role))
          .onPartial(sender, partial);
    }
  }

  public void onTotal(Total header, ByteBuffer payload) {
    RoundRoles roles = rolesByRound.get(header.getRound());
    if (roles == null) {
      return;
    }
    if (!router.isRoot(header.getRole())) {
      roles.ownSums().onShardTotal(header, payload);
      return;
    }
    GroupReducer reducer = roles.groupReducers().get(router.getSenderRole(header.getRole()));
    if (reducer != null) {
      reducer.getUpperLevel().onShardTotal(header, payload);
    }
  }

  /** Moves roles away from newly suspected workers, and back to those that answered. */
  public void updateRoutes() {
    streamActiveSenders().forEach(ScatterGather::updateRoutes);
  }

  public void onWaitTick() {
    router.probeWorkers(router.getGroupFanout().candidates().intStream());
    streamActiveSenders().forEach(ScatterGather::onWaitTick);
  }

  /**
   * Forgets all partial sums at a new placement epoch. Those of a lost worker may have reached only
   * some reducers, and would overlap those of the new owners, so all workers contribute again.
   */
  public void discardPartials() {
    closeRoles(rolesByRound);
  }

  private Stream<ScatterGather> streamActiveSenders() {
    return rolesByRound.tailMap(currentRound).values().stream()
        .flatMap(roles ->
            Stream.concat(
                Stream.of(roles.ownSums()),
                roles.groupReducers().values().stream().map(GroupReducer::getUpperLevel)));
  }

  private RoundRoles getRoles(int round) {
    return rolesByRound.computeIfAbsent(
        round,
        _ ->
            new RoundRoles(
                new ScatterGather(
                    router,
                    router.getGroupFanout(),
                    round,
                    total -> listener.onTotal(round, total)),
                new TreeMap<>(),
                new TreeMap<>()));
  }

  private RootReducer createRoot(int round, int role) {
    return new RootReducer(
        router,
        executor,
        sliceCount,
        round,
        role,
        annotations -> {
          if (annotations.getLastRound()) {
            listener.onResultBlocks(annotations.getResultBlocksList());
          }
        });
  }

  private static void closeRoles(Map<Integer, RoundRoles> rounds) {
    for (RoundRoles roles : rounds.values()) {
      roles.groupReducers().values().forEach(GroupReducer::close);
      roles.roots().values().forEach(RootReducer::close);
    }
    rounds.clear();
  }
}
