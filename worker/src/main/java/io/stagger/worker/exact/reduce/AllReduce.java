package io.stagger.worker.exact.reduce;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.proto.TotalCopy;
import io.stagger.worker.exact.proto.TotalKey;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.runtime.TaskExecutor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One worker's part in the reduces of all rounds. It takes any role for which a partial arrives,
 * also in a round whose model it does not have yet.
 */
public final class AllReduce<M> {
  /** Receives the outcomes of reduces. */
  public interface Listener {
    /** The role of {@code update} is a shard of the group level. */
    void onUpdate(ShardUpdate update);

    /** This worker is the first root of the last round, and {@code blocks} cover all slices. */
    void onResultBlocks(List<BlockRef> blocks);
  }

  /** A worker that is further behind than this gets no updates, and needs a snapshot. */
  private static final int RETAINED_ROUND_COUNT = 1;

  private record Roles(
      PartialSender ownSums,
      Map<Integer, GroupReducer> groupReducers,
      Map<Integer, RootReducer> roots) {
    Stream<PartialSender> streamSenders() {
      return Stream.concat(
          Stream.of(ownSums), groupReducers.values().stream().map(GroupReducer::getUpperLevel));
    }

    void discardPartials(int[] lostWorkers) {
      ownSums.releasePartials();
      groupReducers.values().forEach(reducer -> reducer.discardPartials(lostWorkers));
      roots.values().forEach(root -> root.discardPartials(lostWorkers));
    }
  }

  private final ReduceRouter router;
  private final GroupSumQueue sumQueue;
  private final int sliceCount;
  private final Listener listener;
  private final TotalStore totals;
  private final ShardOwner<M> owner;
  private final NavigableMap<ReduceId, Roles> rolesById = new TreeMap<>();
  private ReduceId currentId = new ReduceId(0, true);

  public AllReduce(
      ReduceRouter router,
      TaskExecutor executor,
      int sliceCount,
      RoundState<M> firstState,
      Listener listener) {
    this.router = router;
    sumQueue = new GroupSumQueue(executor);
    this.sliceCount = sliceCount;
    this.listener = listener;
    totals = new TotalStore(router);
    owner = new ShardOwner<>(executor, totals, firstState);
  }

  public void startRound(RoundState<M> state) {
    currentId = new ReduceId(state.round(), state.isAbsolute());
    Map<ReduceId, Roles> expired =
        rolesById.headMap(new ReduceId(state.round() - RETAINED_ROUND_COUNT, false));
    expired.values().forEach(roles -> roles.discardPartials(new int[0]));
    expired.clear();
    rolesById.headMap(currentId).values().stream()
        .flatMap(Roles::streamSenders)
        .forEach(PartialSender::releasePartials);
    totals.startRound(state.round());
    owner.startRound(state);
    updateRoutes();
  }

  /** Adds sums of this worker to the current reduce. */
  public void contributeSums(PartialSums partial) {
    getRoles(currentId).ownSums().sendPartial(partial);
  }

  public void onPartial(int sender, Partial header, ByteBuffer payload) {
    if (header.getRound() < currentId.round() - RETAINED_ROUND_COUNT) {
      return;
    }
    ReduceId id = new ReduceId(header.getRound(), header.getAbsolute());
    Roles roles = getRoles(id);
    roles.streamSenders().forEach(PartialSender::recordProgress);
    PartialSums partial = PartialSums.fromMessage(header, payload);
    if (router.isRoot(header.getRole())) {
      roles
          .roots()
          .computeIfAbsent(header.getRole(), role -> createRoot(id, role))
          .onPartial(sender, partial);
    } else {
      roles
          .groupReducers()
          .computeIfAbsent(header.getRole(), role -> new GroupReducer(router, sumQueue, id, role))
          .onPartial(sender, partial);
    }
  }

  public void onUpdate(ShardUpdate update) {
    Update header = update.header();
    Roles roles = rolesById.get(new ReduceId(header.getRound(), header.getAbsolute()));
    if (roles == null) {
      return;
    }
    roles.streamSenders().forEach(PartialSender::recordProgress);
    if (!router.isRoot(header.getRole())) {
      listener.onUpdate(update);
      return;
    }
    GroupReducer reducer = roles.groupReducers().get(router.getSenderRole(header.getRole()));
    if (reducer != null) {
      reducer.onRootUpdate(update);
    }
  }

  public void onTotalRequest(int sender, TotalKey request) {
    totals.onRequest(sender, request);
  }

  public void onTotalCopy(int sender, TotalCopy copy, ByteBuffer payload) {
    totals.onCopy(sender, copy, payload);
    owner.startReadyTasks();
  }

  /** Called on each tick. Returns a round in which a root of this worker cannot get its total. */
  public OptionalInt findRoundWithLostTotal() {
    return totals.findRoundWithLostTotal();
  }

  /** Moves roles away from newly suspected workers, and back to those that answered. */
  public void updateRoutes() {
    streamActiveSenders().forEach(PartialSender::updateRoutes);
  }

  public void onWaitTick() {
    router.probeWorkers(router.getGroupFanout().candidates().intStream());
    streamActiveSenders().forEach(PartialSender::onWaitTick);
  }

  /**
   * Forgets all partial sums. Those of {@code lostWorkers} may have reached only some reducers, and
   * would overlap those of the new owners, so all workers contribute again. Updates stay valid.
   */
  public void discardPartials(int[] lostWorkers) {
    rolesById.values().forEach(roles -> roles.discardPartials(lostWorkers));
    totals.stopAwaiting(lostWorkers);
  }

  private Stream<PartialSender> streamActiveSenders() {
    return rolesById.tailMap(currentId).values().stream().flatMap(Roles::streamSenders);
  }

  private Roles getRoles(ReduceId id) {
    return rolesById.computeIfAbsent(
        id,
        _ ->
            new Roles(
                new PartialSender(router, router.getGroupFanout(), id),
                new TreeMap<>(),
                new TreeMap<>()));
  }

  private RootReducer createRoot(ReduceId id, int role) {
    return new RootReducer(
        router,
        owner,
        sliceCount,
        id,
        role,
        annotations -> {
          if (annotations.getLastRound()) {
            listener.onResultBlocks(annotations.getResultBlocksList());
          }
        });
  }
}
