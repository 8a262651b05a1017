package io.stagger.worker.fixedpoint.control;

import io.stagger.worker.fixedpoint.exchange.Routes;
import io.stagger.worker.fixedpoint.proto.Move;
import io.stagger.worker.fixedpoint.proto.Plan;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.Placement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The owners, relays, reducers and root that follow from a placement and a plan. */
public final class Roles {
  private final Topology topology;
  private final Routes routes;
  private final Placement placement;
  private final BitSet laggingWorkers = new BitSet();
  private final BitSet slowWorkers = new BitSet();
  private final int[] owners;
  private final int[] shards;
  private final int[] partitionCounts;

  private final int root;
  private final int[] reducers;
  private final int reducedPartitionCount;
  private final Map<Integer, int[]> partitionsByWorker = new HashMap<>();

  public Roles(Topology topology, Routes routes, Plan plan) {
    this.topology = topology;
    this.routes = routes;
    placement = topology.getPlacement();
    plan.getLaggingWorkersList().forEach(laggingWorkers::set);
    plan.getSlowWorkersList().forEach(slowWorkers::set);
    owners = new int[placement.getPartitionCount()];
    Arrays.setAll(owners, placement::getOwner);
    for (Map.Entry<Integer, Move> move : plan.getMovesMap().entrySet()) {
      if (placement.isLive(move.getValue().getOwner())) {
        owners[move.getKey()] = move.getValue().getOwner();
      }
    }
    shards = routes.computeShards(owners);
    partitionCounts = new int[topology.getWorkerCount()];
    for (int owner : owners) {
      partitionCounts[owner]++;
    }
    root =
        IntStream.concat(
                IntStream.of(plan.getPreferredRoot()), IntStream.range(0, partitionCounts.length))
            .filter(this::isUsable)
            .findFirst()
            .orElse(owners[0]);
    reducers = new int[partitionCounts.length];
    for (int group = 0; group < topology.getGroupCount(); group++) {
      int reducer = topology.findColumnWorker(group, topology.getColumn(root), this::isUsable);
      for (int worker : topology.listGroupWorkers(group)) {
        reducers[worker] = reducer < 0 ? root : reducer;
      }
    }
    reducedPartitionCount =
        IntStream.range(0, partitionCounts.length)
            .filter(worker -> getReducer(worker) == topology.getLocalWorker())
            .map(worker -> partitionCounts[worker])
            .sum();
  }

  private boolean isUsable(int worker) {
    return placement.isLive(worker) && !isLagging(worker);
  }

  public boolean isLagging(int worker) {
    return laggingWorkers.get(worker);
  }

  public boolean isSlow(int worker) {
    return slowWorkers.get(worker);
  }

  /** Returns the result of {@link Routes#computeShards}, which callers must not modify. */
  public int[] getShards() {
    return shards;
  }

  /** Returns whether every partition has the same owner and reducer in {@code other}. */
  boolean hasSameSolvers(Roles other) {
    return Arrays.equals(owners, other.owners) && Arrays.equals(reducers, other.reducers);
  }

  public int getRoot() {
    return root;
  }

  /** Returns the worker that runs a partition or a relay. */
  public int getOwner(int node) {
    if (!routes.isRelay(node)) {
      return owners[node];
    }
    int origin = routes.getOrigin(node);
    if (isUsable(origin) && !isSlow(origin)) {
      return origin;
    }
    // The relays of one worker go to different substitutes, which other changes rarely affect.
    int substitute =
        topology.findColumnWorker(
            topology.getGroup(origin), node, worker -> isUsable(worker) && !isSlow(worker));
    if (substitute >= 0) {
      return substitute;
    }
    return isUsable(origin) ? origin : getReducer(origin);
  }

  /**
   * Returns the worker through which {@code relay} sends to {@code receiver}. A substitute is in
   * another column, and uses the grid's links because a new link can take seconds to open.
   */
  public int findNextHop(int relay, int receiver) {
    int owner = getOwner(relay);
    int hop = topology.getColumnWorker(topology.getGroup(receiver), topology.getColumn(owner));
    return owner != routes.getOrigin(relay) && isUsable(hop) ? hop : receiver;
  }

  /** Returns the worker that sums the reports of the group of {@code worker}. */
  int getReducer(int worker) {
    return reducers[worker];
  }

  /**
   * Returns the workers of each column that has a usable worker in every group. The first of each
   * is in the first group.
   */
  List<int[]> listColumns() {
    return IntStream.range(
            0,
            IntStream.range(0, topology.getGroupCount())
                .map(group -> topology.listGroupWorkers(group).length)
                .min()
                .orElseThrow())
        .mapToObj(column ->
            IntStream.range(0, topology.getGroupCount())
                .map(group -> topology.getColumnWorker(group, column))
                .toArray())
        .filter(workers -> IntStream.of(workers).allMatch(this::isUsable))
        .toList();
  }

  /** Returns whether all reducers are in one column, and so have links to each other. */
  boolean hasAlignedReducers() {
    return IntStream.of(reducers)
        .distinct()
        .allMatch(reducer -> topology.getColumn(reducer) == topology.getColumn(root));
  }

  /** Returns the worker from which {@code worker} gets directives. The root is its own parent. */
  int getParent(int worker) {
    return getReducer(worker) == worker || worker == root ? root : getReducer(worker);
  }

  int[] listChildren(int worker) {
    return getReducer(worker) != worker && worker != root
        ? new int[0]
        : IntStream.range(0, partitionCounts.length)
            .filter(
                child -> child != worker && placement.isLive(child) && getParent(child) == worker)
            .toArray();
  }

  /** Returns whether a step can wait for {@code worker}. */
  boolean isNeeded(int worker) {
    return isUsable(worker) || partitionCounts[worker] > 0;
  }

  /** Returns the number of partitions whose owners report to this worker. */
  int countReducedPartitions() {
    return reducedPartitionCount;
  }

  public int[] listPartitions(int worker) {
    return partitionsByWorker.computeIfAbsent(
        worker,
        _ ->
            IntStream.range(0, owners.length)
                .filter(partition -> owners[partition] == worker)
                .toArray());
  }
}
