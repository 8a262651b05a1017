package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.PairOutbox;
import io.stagger.worker.graphimport.ids.SparseRows;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Coarsens a clustering, since label propagation leaves a large host in several clusters. At each
 * level, a cluster joins the neighbor to which it has the most edges, unless those are few compared
 * with its internal edges.
 */
final class ClusterMerger {
  /** The levels of the result, the finest included. */
  static final int LEVEL_COUNT = 3;

  /** One in this many internal edges votes for leaving a cluster as it is. */
  private static final int INTERNAL_EDGE_STRIDE = 32;

  /** More votes for one cluster do not improve the cut. */
  private static final int MAX_CLUSTER_VOTE_COUNT = 512;

  private static final int QUOTA_SLOT_COUNT = 1 << 18;

  private final ShuffleThread thread;
  private final int threadCount;
  private final int clustersPerThread;
  private final int[] firstClusters;
  private final List<int[]> levels = new ArrayList<>();

  ClusterMerger(ShuffleThread thread, int vertexCount) {
    this.thread = thread;
    threadCount = thread.getShuffle().getThreadCount();
    clustersPerThread =
        Math.min(Math.ceilDiv(vertexCount, threadCount), Integer.MAX_VALUE / threadCount);
    firstClusters = new int[threadCount + 1];
    for (int owner = 0; owner <= threadCount; owner++) {
      firstClusters[owner] = owner * clustersPerThread;
    }
  }

  /** Returns each owned vertex's cluster at each level, from fine to coarse. Collective. */
  CompletableFuture<List<int[]>> mergeClusters(LabelPropagation propagation) {
    return thread
        .compute("number clusters", () -> numberClusters(propagation.listOwnedOrigins()))
        .thenCompose(clusters -> {
          levels.add(clusters);
          return mergeLevel(
              propagation.getAdjacency(),
              clusters,
              thread.compute(
                  "number clusters", () -> numberClusters(propagation.listKeyOrigins())));
        });
  }

  /** Assigns the origins round-robin to the threads, since high indexes win more ties. */
  private int[] numberClusters(int[] origins) {
    for (int i = 0; i < origins.length; i++) {
      int row = Math.min(origins[i] / threadCount, clustersPerThread - 1);
      origins[i] = firstClusters[origins[i] % threadCount] + row;
    }
    return origins;
  }

  private CompletableFuture<List<int[]>> mergeLevel(
      Adjacency nodes, int[] nodeClusters, CompletableFuture<int[]> neighborClusters) {
    return neighborClusters
        .thenCompose(keyClusters ->
            thread.computeAllToAll(
                "contract clusters", () -> contractEdges(nodes, nodeClusters, keyClusters)))
        .thenCompose(packets ->
            thread.compute("sort neighbors", () -> SparseRows.decode(packets, clustersPerThread)))
        .thenCompose(rows ->
            thread
                .compute("choose parents", () -> chooseParents(rows))
                .thenCompose(this::findGrandparents)
                .thenCompose(roots -> addLevel(rows, roots)));
  }

  private CompletableFuture<List<int[]>> addLevel(SparseRows rows, int[] roots) {
    return lookUpValues(levels.getLast(), roots)
        .thenCompose(vertexClusters -> {
          levels.add(vertexClusters);
          return levels.size() == LEVEL_COUNT
              ? CompletableFuture.completedFuture(levels)
              : Adjacency.subscribe(thread, firstClusters, rows)
                  .thenCompose(clusters ->
                      mergeLevel(
                          clusters, roots, clusters.subscription().pullChanges(() -> roots)));
        });
  }

  private List<Packet> contractEdges(Adjacency nodes, int[] nodeClusters, int[] keyClusters) {
    PairOutbox outbox = new PairOutbox(threadCount);
    int[] sentCounts = new int[QUOTA_SLOT_COUNT];
    int quota = Math.ceilDiv(MAX_CLUSTER_VOTE_COUNT, threadCount);
    nodes.visitNodes(
        keyClusters,
        (node, clusters, from, to) -> {
          int slot = HashCommon.mix(nodeClusters[node]) & (QUOTA_SLOT_COUNT - 1);
          if (sentCounts[slot] < quota) {
            sentCounts[slot] += sendVotes(nodeClusters[node], clusters, from, to, outbox);
          }
        });
    return outbox.encodePackets();
  }

  private int sendVotes(int cluster, int[] neighborClusters, int from, int to, PairOutbox outbox) {
    int owner = cluster / clustersPerThread;
    int voteCount = 0;
    for (int edge = from; edge < to; edge++) {
      int neighborCluster = neighborClusters[edge];
      if (neighborCluster != cluster || edge % INTERNAL_EDGE_STRIDE == 0) {
        outbox.addPair(owner, cluster - firstClusters[owner], neighborCluster);
        voteCount++;
      }
    }
    return voteCount;
  }

  private int[] chooseParents(SparseRows rows) {
    int[] parents =
        IndexArrays.fillAscending(new int[clustersPerThread], firstClusters[thread.getIndex()]);
    VoteCounter counter = new VoteCounter();
    int[] offsets = rows.offsets();
    for (int row = 0; row < clustersPerThread; row++) {
      parents[row] =
          counter.findWinner(parents[row], rows.values(), offsets[row], offsets[row + 1]);
    }
    return parents;
  }

  private CompletableFuture<int[]> findGrandparents(int[] parents) {
    return lookUpValues(parents, parents)
        .thenCompose(
            ancestors -> thread.compute("find roots", () -> breakCycles(parents, ancestors)));
  }

  /** Makes the smaller of two clusters that chose each other their root. */
  private int[] breakCycles(int[] parents, int[] grandparents) {
    for (int row = 0; row < parents.length; row++) {
      int cluster = firstClusters[thread.getIndex()] + row;
      if (grandparents[row] == cluster) {
        grandparents[row] = Math.min(cluster, parents[row]);
      }
    }
    return grandparents;
  }

  /** Returns the value that the owner of each of {@code clusters} has for it. Collective. */
  private CompletableFuture<int[]> lookUpValues(int[] clusters, int[] ownedValues) {
    int[] keys = clusters.clone();
    return Subscription.subscribe(thread, firstClusters, keys)
        .thenCompose(subscription -> subscription.pullValues(() -> ownedValues))
        .thenCompose(values ->
            thread.compute("gather values", () -> IndexArrays.gatherValues(values, keys, keys)));
  }
}
