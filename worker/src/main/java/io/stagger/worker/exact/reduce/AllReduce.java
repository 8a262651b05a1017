package io.stagger.worker.exact.reduce;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.proto.Total;
import io.stagger.worker.exact.state.TotalSums;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One member's part in the reduces of all rounds. It takes any role for which a partial arrives,
 * also in a round whose model it does not have, because a role needs no state from earlier rounds.
 */
public final class AllReduce {
  /** Receives the outcomes of reduces. */
  public interface Listener {
    void onTotal(int round, TotalSums total);

    /** This member is the first root of the last round, and {@code blocks} cover all slices. */
    void onResultBlocks(List<BlockRef> blocks);
  }

  /** A member that is further behind than this gets no totals, and needs a snapshot. */
  public static final int RETAINED_ROUND_COUNT = 2;

  private record RoundRoles(
      ScatterGather ownSums, Map<Integer, TeamReducer> teams, Map<Integer, RootReducer> roots) {}

  private final StageServices services;
  private final ReduceTopology topology;
  private final Listener listener;
  private final NavigableMap<Integer, RoundRoles> rolesByRound = new TreeMap<>();
  private int currentRound;
  private boolean allowsProvisionalTotal;

  public AllReduce(StageServices services, Listener listener) {
    this.services = services;
    this.listener = listener;
    topology =
        new ReduceTopology(
            services.context().getAssignment().getMembersList(),
            services.context().getGroups(),
            services.context().getMemberIndex(),
            services.options().usesGrid());
  }

  public Fanout getMemberFanout() {
    return topology.getMemberFanout();
  }

  public void startRound(int round, boolean allowsProvisionalTotal) {
    for (RoundRoles roles : rolesByRound.headMap(round).values()) {
      roles.ownSums().releasePartials();
      roles.teams().values().forEach(TeamReducer::releasePartials);
    }
    currentRound = round;
    this.allowsProvisionalTotal = allowsProvisionalTotal;
    closeRoles(rolesByRound.headMap(round - RETAINED_ROUND_COUNT));
    updateRoutes();
  }

  /** Adds sums of this member to the reduce of the current round. */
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
    if (topology.isRoot(header.getRole())) {
      roles
          .roots()
          .computeIfAbsent(header.getRole(), role -> createRoot(round, role))
          .onPartial(sender, partial, allowsProvisionalTotal);
    } else {
      roles
          .teams()
          .computeIfAbsent(
              header.getRole(), role -> new TeamReducer(services, topology, round, role))
          .onPartial(sender, partial);
    }
  }

  public void onTotal(Total header, ByteBuffer payload) {
    RoundRoles roles = rolesByRound.get(header.getRound());
    if (roles == null) {
      return;
    }
    if (topology.isMemberLevel(header.getRole())) {
      roles.ownSums().onShardTotal(header, payload);
      return;
    }
    TeamReducer reducer = roles.teams().get(topology.getSenderRole(header.getRole()));
    if (reducer != null) {
      reducer.getUpperLevel().onShardTotal(header, payload);
    }
  }

  /** Moves roles away from newly suspected members, and back to those that answered. */
  public void updateRoutes() {
    streamActiveSenders().forEach(ScatterGather::updateRoutes);
  }

  public void onWaitTick() {
    getMemberFanout().candidates().forEach(services.monitor()::probeIfSilent);
    streamActiveSenders().forEach(ScatterGather::onWaitTick);
  }

  /**
   * Forgets all partial sums at a new placement epoch. Those of a lost member may have reached only
   * some reducers, and would overlap those of the new owners, so all members contribute again.
   */
  public void discardPartials() {
    closeRoles(rolesByRound);
  }

  private Stream<ScatterGather> streamActiveSenders() {
    return rolesByRound.tailMap(currentRound).values().stream()
        .flatMap(roles ->
            Stream.concat(
                Stream.of(roles.ownSums()),
                roles.teams().values().stream().map(TeamReducer::getUpperLevel)));
  }

  private RoundRoles getRoles(int round) {
    return rolesByRound.computeIfAbsent(
        round,
        _ ->
            new RoundRoles(
                new ScatterGather(
                    services, getMemberFanout(), round, total -> listener.onTotal(round, total)),
                new TreeMap<>(),
                new TreeMap<>()));
  }

  private RootReducer createRoot(int round, int role) {
    return new RootReducer(
        services,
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
      roles.teams().values().forEach(TeamReducer::close);
      roles.roots().values().forEach(RootReducer::close);
    }
    rounds.clear();
  }
}
