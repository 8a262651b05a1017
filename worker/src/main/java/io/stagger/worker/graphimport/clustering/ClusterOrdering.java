package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.layout.VertexOrder;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Orders the vertices by a hierarchy of clusters, so that each cluster is one range. */
final class ClusterOrdering {
  private static final int MIN_ROUND_COUNT = 3;

  /** Merging clusters does the work of later rounds for less (journal/graph-partitioner.md). */
  private static final int MAX_ROUND_COUNT = 4;

  /**
   * The agreement is the share of sampled edges inside a cluster. It grows by more than this in
   * each round on a graph with hosts, and stays at 0.07 to 0.19 on a random graph.
   */
  private static final double MIN_AGREEMENT_PER_ROUND = 0.048;

  private static final double MIN_USEFUL_AGREEMENT = 0.25;

  private static final int DEGREE_KEY_BITS = 5;
  private static final int LEVEL_KEY_BITS = 17;

  /** Lets the sort divide a huge cluster among many threads. */
  private static final int SALT_KEY_BITS =
      Long.SIZE - DEGREE_KEY_BITS - ClusterMerger.LEVEL_COUNT * LEVEL_KEY_BITS;

  private final IndexedGraph graph;
  private final IdDirectory directory;
  private final ShuffleThread thread;

  ClusterOrdering(IndexedGraph graph) {
    this.graph = graph;
    directory = graph.directory();
    thread = graph.getThread();
  }

  /** Returns the cluster order, or the id order if the graph has no clusters. Collective. */
  CompletableFuture<VertexOrder> orderVertices() {
    CompletableFuture<Double> meanDegree =
        new Fraction(2 * graph.countEdges(), directory.ownedIds().getCount())
            .sumOverThreads(thread);
    return new NeighborSampler(graph)
        .sampleNeighbors(_ -> true)
        .thenCombine(meanDegree, (sample, mean) -> new LabelPropagation(directory, sample, mean))
        .thenCompose(propagation ->
            propagation.exchangeLabels().thenCompose(_ -> propagateLabels(propagation)));
  }

  private CompletableFuture<VertexOrder> propagateLabels(LabelPropagation propagation) {
    return propagation
        .runRound()
        .thenCompose(agreement -> {
          int roundCount = propagation.getRoundCount();
          if (roundCount < MIN_ROUND_COUNT) {
            return propagateLabels(propagation);
          }
          if (agreement < Math.min(MIN_USEFUL_AGREEMENT, MIN_AGREEMENT_PER_ROUND * roundCount)) {
            return CompletableFuture.completedFuture(graph.idOrder());
          }
          if (roundCount < MAX_ROUND_COUNT) {
            return propagateLabels(propagation);
          }
          return new ClusterMerger(thread, directory.getIdCount())
              .mergeClusters(propagation)
              .thenCompose(levels ->
                  thread.compute(
                      "sort keys",
                      () -> new KeySorter(graph, createPathKeys(levels, propagation.getDegrees()))))
              .thenCompose(KeySorter::orderVertices);
        });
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
      keys[vertex] = (keys[vertex] << SALT_KEY_BITS) | (vertex & ~(-1 << SALT_KEY_BITS));
    }
    return keys;
  }
}
