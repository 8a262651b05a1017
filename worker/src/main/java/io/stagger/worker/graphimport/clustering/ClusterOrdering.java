package io.stagger.worker.graphimport.clustering;

import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.ids.IdDictionary;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IdRange;
import io.stagger.worker.graphimport.ids.IdSegment;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.layout.VertexOrder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Orders the vertices by a hierarchy of clusters, so that each cluster is one range. */
final class ClusterOrdering {
  private static final int MIN_ROUND_COUNT = 3;
  private static final int MAX_ROUND_COUNT = 10;

  /**
   * The agreement is the share of sampled edges inside a cluster. It grows by more than this in
   * each round on a graph with hosts, and stays at 0.07 to 0.19 on a random graph.
   */
  private static final double MIN_AGREEMENT_PER_ROUND = 0.048;

  private static final double MIN_USEFUL_AGREEMENT = 0.25;
  private static final double TARGET_AGREEMENT = 0.64;
  private static final int DEGREE_KEY_BITS = 5;
  private static final int LEVEL_KEY_BITS =
      (Long.SIZE - 1 - DEGREE_KEY_BITS) / ClusterMerger.LEVEL_COUNT;

  /** The bits of a path key that hold the finest cluster and the degree class. */
  private static final long FINEST_LEVEL_MASK = ~(-1L << (LEVEL_KEY_BITS + DEGREE_KEY_BITS));

  private final IndexedGraph graph;
  private final IdDirectory directory;
  private final Lane lane;

  ClusterOrdering(IndexedGraph graph) {
    this.graph = graph;
    directory = graph.directory();
    lane = graph.getLane();
  }

  /** Returns the cluster order, or the id order if the graph has no clusters. Collective. */
  CompletableFuture<VertexOrder> orderVertices() {
    CompletableFuture<Double> meanDegree =
        new Fraction(2 * graph.countEdges(), directory.ownedIds().getCount()).sumOverLanes(lane);
    return new NeighborSampler(graph)
        .sampleNeighbors()
        .thenCombine(meanDegree, (sample, mean) -> new LabelPropagation(directory, sample, mean))
        .thenCompose(propagation -> propagateLabels(propagation, MIN_ROUND_COUNT));
  }

  private CompletableFuture<VertexOrder> propagateLabels(
      LabelPropagation propagation, int roundCount) {
    return propagation
        .runUntilRound(roundCount)
        .thenCompose(agreement -> agreement.sumOverLanes(lane))
        .thenCompose(agreement -> {
          if (agreement < Math.min(MIN_USEFUL_AGREEMENT, MIN_AGREEMENT_PER_ROUND * roundCount)) {
            return CompletableFuture.completedFuture(graph.idOrder());
          }
          if (agreement < TARGET_AGREEMENT && roundCount < MAX_ROUND_COUNT) {
            return propagateLabels(propagation, roundCount + 1);
          }
          return new ClusterMerger(lane, directory.getIdCount())
              .mergeClusters(propagation)
              .thenCompose(levels -> sortByClusters(levels, propagation.getDegrees()));
        });
  }

  /** Ranks the paths of clusters, and then the vertices by path rank and former index. */
  private CompletableFuture<VertexOrder> sortByClusters(List<int[]> levels, int[] degrees) {
    return lane.compute("sort clusters", () -> createPathKeys(levels, degrees))
        .thenCompose(keys -> new CycleGrouper(graph, keys, FINEST_LEVEL_MASK).groupCycles())
        .thenCompose(keys -> rankKeys(() -> keys))
        .thenCompose(paths -> rankKeys(() -> createVertexKeys(paths.ownedIndexes())))
        .thenCompose(order ->
            directory
                .subscription()
                .pullValues(order::ownedIndexes)
                .thenApply(indexes -> order.withIndexes(indexes, order.ownedIndexes())));
  }

  /**
   * A key is the hash of each cluster from coarse to fine, then the degree class, which puts the
   * highest-degree vertices of a cluster first. Two clusters with equal hashes only interleave.
   */
  private static long[] createPathKeys(List<int[]> levels, int[] degrees) {
    long[] keys = new long[levels.getFirst().length];
    for (int[] clusters : levels.reversed()) {
      for (int vertex = 0; vertex < keys.length; vertex++) {
        int hash = HashCommon.murmurHash3(clusters[vertex]) >>> (Integer.SIZE - LEVEL_KEY_BITS);
        keys[vertex] = (keys[vertex] << LEVEL_KEY_BITS) | hash;
      }
    }
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      keys[vertex] =
          (keys[vertex] << DEGREE_KEY_BITS) | Integer.numberOfLeadingZeros(degrees[vertex] | 1);
    }
    return keys;
  }

  private long[] createVertexKeys(int[] pathRanks) {
    long[] keys = new long[pathRanks.length];
    int firstIndex = directory.getFirstIndex();
    for (int vertex = 0; vertex < keys.length; vertex++) {
      keys[vertex] = ((long) pathRanks[vertex] << Integer.SIZE) | (firstIndex + vertex);
    }
    return keys;
  }

  /** Sorts a key for each owned vertex. The owned indexes of the result are the keys' ranks. */
  private CompletableFuture<VertexOrder> rankKeys(Supplier<long[]> keys) {
    IdDictionary dictionary = IdDictionary.create(false);
    return lane.compute("sort clusters", () -> dictionary.addIds(new VertexIds.Numeric(keys.get())))
        .thenCompose(keyIndexes ->
            dictionary
                .sortSharedIds(lane)
                .thenCompose(segment -> rankSegment(segment, keyIndexes)));
  }

  private CompletableFuture<VertexOrder> rankSegment(IdSegment segment, int[] keyIndexes) {
    CompletableFuture<int[]> degrees =
        lane.compute("count degrees", () -> sumDegrees(keyIndexes, segment.tableSize()));
    CompletableFuture<VertexOrder> keyOrder =
        IdRange.sortIds(lane, segment)
            .thenCompose(range -> degrees.thenCompose(sums -> VertexOrder.numberIds(range, sums)))
            .thenApply(VertexOrder.ById::order);
    return lane.computeAfter(keyOrder, "gather values", order -> selectRanks(order, keyIndexes));
  }

  private int[] sumDegrees(int[] keyIndexes, int keyCount) {
    int[] degrees = new int[keyCount];
    IndexArrays.addValues(graph.idOrder().rangeDegrees(), keyIndexes, degrees);
    return degrees;
  }

  private static VertexOrder selectRanks(VertexOrder keyOrder, int[] keyIndexes) {
    int[] keyRanks = keyOrder.laneIndexes();
    return keyOrder.withIndexes(
        keyRanks, IndexArrays.gatherValues(keyRanks, keyIndexes, keyIndexes));
  }
}
