package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.rows.RowChunk;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Gives one sort key to the vertices of a short cycle in which each has one out-edge. Nothing
 * leaves such a cycle, so it converges slowest when partitions cut it. Label propagation does cut
 * it, since it weighs all edges equally.
 *
 * <p>A <em>chain vertex</em> has one out-edge, which leads to its <em>successor</em>. In each
 * round, it takes its successor's group key if that is less than its own.
 */
final class CycleGrouper {
  /** Groups cycles of up to 5 vertices whole, and longer ones in pieces. */
  private static final int ROUND_COUNT = 4;

  /** The group key of all other vertices, which spreads along a chain that ends. */
  private static final int NO_GROUP = -1;

  private final IndexedGraph graph;
  private final IdDirectory directory;
  private final Lane lane;
  private final long[] sortKeys;
  private final long groupMask;
  private final IntArrayList chainVertices = new IntArrayList();
  private GroupKeys groupKeys = GroupKeys.createUngrouped(0);

  /**
   * A group key is a vertex's sort key with a hash in the bits of {@code groupMask}.
   *
   * @param sortKeys a non-negative key for each owned vertex
   */
  CycleGrouper(IndexedGraph graph, long[] sortKeys, long groupMask) {
    this.graph = graph;
    this.sortKeys = sortKeys;
    this.groupMask = groupMask;
    directory = graph.directory();
    lane = graph.getLane();
  }

  /** Modifies and returns the sort keys. This is a collective operation. */
  CompletableFuture<long[]> groupCycles() {
    return directory
        .subscription()
        .pullValues(graph.idOrder()::rangeDegrees)
        .thenCompose(degrees -> lane.compute("find successors", () -> findSuccessors(degrees)))
        .thenCompose(directory.subscription()::pushSums)
        .thenCompose(successors -> lane.compute("group cycles", () -> createGroups(successors)))
        .thenCompose(successors ->
            Subscription.subscribe(lane, directory.firstIndexes(), successors)
                .thenCompose(subscription -> propagateKeys(subscription, successors, ROUND_COUNT)));
  }

  /** Returns for each lane vertex its successor's global index if this lane has that edge, or 0. */
  private int[] findSuccessors(int[] outDegrees) {
    int[] successors = new int[outDegrees.length];
    int[] buffer = RowChunk.allocateSourceBuffer();
    for (RowChunk chunk : graph.edges()) {
      addSuccessors(chunk.expandSources(buffer), chunk.targets(), outDegrees, successors);
    }
    return successors;
  }

  private void addSuccessors(int[] sources, int[] targets, int[] outDegrees, int[] successors) {
    int[] globalIndexes = graph.idOrder().laneIndexes();
    for (int edge = 0; edge < targets.length; edge++) {
      if (outDegrees[sources[edge]] == 1) {
        successors[sources[edge]] = globalIndexes[targets[edge]];
      }
    }
  }

  /** Puts each chain vertex in a group of its own, and returns the successors of those vertices. */
  private int[] createGroups(int[] ownedSuccessors) {
    groupKeys = GroupKeys.createUngrouped(sortKeys.length);
    int[] outDegrees = graph.idOrder().rangeDegrees();
    IntArrayList successors = new IntArrayList();
    for (int vertex = 0; vertex < sortKeys.length; vertex++) {
      if (outDegrees[vertex] == 1) {
        chainVertices.add(vertex);
        successors.add(ownedSuccessors[vertex]);
        int hash = HashCommon.murmurHash3(directory.getFirstIndex() + vertex);
        groupKeys.setKey(vertex, sortKeys[vertex] ^ (hash & groupMask));
      }
    }
    return successors.toIntArray();
  }

  /** {@code positions} locate each chain vertex's successor in the values of the subscription. */
  private CompletableFuture<long[]> propagateKeys(
      Subscription subscription, int[] positions, int roundCount) {
    if (roundCount == 0) {
      return lane.compute("group cycles", this::replaceSortKeys);
    }
    return subscription
        .pullValues(groupKeys::upperHalves)
        .thenCombine(subscription.pullValues(groupKeys::lowerHalves), GroupKeys::new)
        .thenCompose(keys -> lane.compute("group cycles", () -> mergeGroups(keys, positions)))
        .thenCompose(_ -> propagateKeys(subscription, positions, roundCount - 1));
  }

  private GroupKeys mergeGroups(GroupKeys successorKeys, int[] positions) {
    for (int index = 0; index < positions.length; index++) {
      int vertex = chainVertices.getInt(index);
      groupKeys.setKey(
          vertex, Math.min(groupKeys.getKey(vertex), successorKeys.getKey(positions[index])));
    }
    return groupKeys;
  }

  private long[] replaceSortKeys() {
    for (int vertex : chainVertices) {
      if (groupKeys.getKey(vertex) != NO_GROUP) {
        sortKeys[vertex] = groupKeys.getKey(vertex);
      }
    }
    return sortKeys;
  }

  /** Long keys in two halves, since a subscription carries ints. */
  private record GroupKeys(int[] upperHalves, int[] lowerHalves) {
    static GroupKeys createUngrouped(int vertexCount) {
      int[] halves = new int[vertexCount];
      Arrays.fill(halves, NO_GROUP);
      return new GroupKeys(halves, halves.clone());
    }

    long getKey(int index) {
      return (long) upperHalves[index] << Integer.SIZE | Integer.toUnsignedLong(lowerHalves[index]);
    }

    void setKey(int index, long key) {
      upperHalves[index] = (int) (key >>> Integer.SIZE);
      lowerHalves[index] = (int) key;
    }
  }
}
