package io.stagger.worker.exact.reduce;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.proto.TotalCopy;
import io.stagger.worker.exact.proto.TotalKey;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.exact.reduce.PartialCopies.Copy;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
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

    void releasePartials() {
      ownSums.releasePartials();
      groupReducers.values().forEach(GroupReducer::releasePartials);
    }

    void removeWorker(int lostWorker) {
      ownSums.removeReducer(lostWorker);
      groupReducers.values().forEach(reducer -> reducer.removeWorker(lostWorker));
      roots.values().forEach(root -> root.removeWorker(lostWorker));
    }
  }

  private final ReduceRouter router;
  private final GroupSumQueue sumQueue;
  private final int sliceCount;
  private final Listener listener;
  private final Topology topology;
  private final PartialCopies copies;
  private final TotalStore totals;
  private final ShardOwner<M> owner;
  private final NavigableMap<ReduceId, Roles> rolesById = new TreeMap<>();
  private ReduceId currentId = new ReduceId(0, true);

  public AllReduce(
      ReduceRouter router,
      Topology topology,
      TaskExecutor executor,
      int sliceCount,
      RoundState<M> firstState,
      Listener listener) {
    this.router = router;
    sumQueue = new GroupSumQueue(executor);
    this.sliceCount = sliceCount;
    this.listener = listener;
    this.topology = topology;
    copies = new PartialCopies(router, topology);
    totals = new TotalStore(router);
    owner = new ShardOwner<>(executor, totals, firstState);
  }

  public void startRound(RoundState<M> state) {
    currentId = new ReduceId(state.round(), state.isAbsolute());
    Map<ReduceId, Roles> expired =
        rolesById.headMap(new ReduceId(state.round() - RETAINED_ROUND_COUNT, false));
    expired.values().forEach(roles -> roles.groupReducers().values().forEach(GroupReducer::close));
    expired.clear();
    rolesById.headMap(currentId).values().forEach(Roles::releasePartials);
    totals.startRound(state.round());
    if (!state.isAbsolute()) {
      totals.prefetchTotals(state.round());
    }
    copies.startRound(state.round());
    owner.startRound(state);
    updateRoutes();
  }

  /** Adds sums of this worker to the current reduce. */
  public void contributeSums(PartialSums partial) {
    contributeCopy(new Copy(currentId, partial));
  }

  /** Removes all sums of this worker from the current reduce. */
  public void retractSums() {
    getRoles(currentId).ownSums().retractPartials();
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
      RootReducer root =
          roles
              .roots()
              .computeIfAbsent(
                  header.getRole(),
                  role ->
                      new RootReducer(
                          router, topology, owner, sliceCount, id, role, listener::onResultBlocks));
      if (header.getRetraction()) {
        root.removePartials(sender);
      } else {
        root.onPartial(sender, partial);
      }
    } else {
      GroupReducer reducer =
          roles
              .groupReducers()
              .computeIfAbsent(
                  header.getRole(), role -> new GroupReducer(router, sumQueue, id, role));
      if (header.getRetraction()) {
        reducer.removePartials(sender);
      } else {
        reducer.onPartial(sender, partial);
      }
    }
  }

  public void onPartialCopy(int sender, Partial header, ByteBuffer payload) {
    copies.onShard(sender, header, payload);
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
   * Forgets the partial sums of {@code lostWorkers}, which would overlap those of the new owners,
   * and contributes this worker's copies of them as backups. All other sums, and the updates, stay
   * valid. {@link #updateRoutes} must follow.
   */
  public void removeWorkers(int[] lostWorkers) {
    for (int worker : lostWorkers) {
      rolesById.values().forEach(roles -> roles.removeWorker(worker));
      totals.removeWorker(worker);
    }
    copies.removeWorkers(lostWorkers).forEach(this::contributeCopy);
    copies.sendCopies();
  }

  private void contributeCopy(Copy copy) {
    getRoles(copy.id()).ownSums().sendPartial(copy.partial());
    copies.addContribution(copy);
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
}
