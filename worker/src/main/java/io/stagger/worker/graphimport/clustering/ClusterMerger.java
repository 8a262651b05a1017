package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.PairOutbox;
import io.stagger.worker.graphimport.ids.RangeLookup;
import io.stagger.worker.graphimport.ids.SparseRows;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges small clusters into sites, by label propagation on the graph of clusters. A cluster
 * belongs to the owner of the vertex whose label it has.
 */
final class ClusterMerger {
  /** The first round needs no exchange. */
  private static final int ROUND_COUNT = 4;

  /** One in this many internal edges votes for leaving a cluster as it is. */
  private static final int INTERNAL_EDGE_STRIDE = 32;

  /** More edges of one cluster do not improve the cut. */
  private static final int MAX_CLUSTER_EDGE_COUNT = Byte.MAX_VALUE;

  private static final int QUOTA_SLOTS_PER_VERTEX = 16;

  private final IdDirectory directory;
  private final ShuffleThread thread;
  private final VertexLabels vertexLabels;

  /** The current label of each owned cluster. */
  private final int[] clusterLabels;

  ClusterMerger(IdDirectory directory, VertexLabels vertexLabels) {
    this.directory = directory;
    this.vertexLabels = vertexLabels;
    thread = directory.thread();
    clusterLabels = new int[directory.ownedIds().getCount()];
  }

  /** Returns the merged label for each of the owned vertices' {@code labels}. Collective. */
  CompletableFuture<int[]> mergeClusters(NeighborLabels neighbors, int[] labels) {
    thread.fuseNextOperations(2);
    CompletableFuture<List<Packet>> packets =
        thread.computeAllToAll("contract clusters", () -> contractEdges(neighbors, labels));
    int[] keys = vertexLabels.listVertices(labels);
    CompletableFuture<Subscription> vertexSubscription =
        Subscription.subscribe(thread, directory.firstIndexes(), keys);
    return thread.computeAfter(
        thread
            .computeAfter(packets, "merge clusters", this::runFirstRound)
            .thenCompose(edges ->
                Subscription.subscribe(thread, directory.firstIndexes(), edges.values())
                    .thenCompose(subscription -> runRounds(edges, subscription, 1)))
            .thenCompose(_ -> vertexSubscription)
            .thenCompose(subscription -> subscription.pullValues(() -> clusterLabels)),
        "merge clusters",
        values -> IndexArrays.gatherValues(values, keys, keys));
  }

  private List<Packet> contractEdges(NeighborLabels neighbors, int[] labels) {
    int threadCount = thread.getShuffle().getThreadCount();
    PairOutbox outbox = new PairOutbox(threadCount);
    RangeLookup owners = new RangeLookup(directory.firstIndexes());
    byte[] sentCounts =
        new byte
            [Integer.highestOneBit(
                Math.clamp((long) QUOTA_SLOTS_PER_VERTEX * labels.length, 1, 1 << 30))];
    int quota = Math.ceilDiv(MAX_CLUSTER_EDGE_COUNT, threadCount);
    neighbors.visitVertices((vertex, neighborLabels, from, to, _) -> {
      int slot = HashCommon.mix(labels[vertex]) & (sentCounts.length - 1);
      int count = sentCounts[slot];
      int cluster = vertexLabels.getVertex(labels[vertex]);
      int owner = owners.findRange(cluster);
      for (int edge = from; edge < to && count < quota; edge++) {
        if (neighborLabels[edge] != labels[vertex] || edge % INTERNAL_EDGE_STRIDE == 0) {
          outbox.addPair(owner, cluster - directory.firstIndexes()[owner], neighborLabels[edge]);
          count++;
        }
      }
      sentCounts[slot] = (byte) count;
    });
    return outbox.encodePackets();
  }

  /**
   * Returns the edges of the owned clusters, as global indexes. Labels only grow in this round, or
   * two clusters that choose each other would swap theirs in every round.
   */
  private SparseRows runFirstRound(List<Packet> packets) {
    SparseRows edges = SparseRows.decode(packets, clusterLabels.length);
    int[] offsets = edges.offsets();
    VoteCounter counter = new VoteCounter();
    for (int cluster = 0; cluster < clusterLabels.length; cluster++) {
      int label = vertexLabels.getLabel(directory.getFirstIndex() + cluster);
      clusterLabels[cluster] =
          Math.max(
              label,
              counter.findWinner(label, edges.values(), offsets[cluster], offsets[cluster + 1]));
    }
    return new SparseRows(offsets, vertexLabels.listVertices(edges.values()));
  }

  private CompletableFuture<Void> runRounds(
      SparseRows edges, Subscription subscription, int round) {
    if (round == ROUND_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    return thread
        .computeAfter(
            subscription.pullValues(() -> clusterLabels),
            "merge clusters",
            keyLabels -> updateLabels(edges, keyLabels))
        .thenCompose(_ -> runRounds(edges, subscription, round + 1));
  }

  private int[] updateLabels(SparseRows edges, int[] keyLabels) {
    int[] votes =
        IndexArrays.gatherValues(keyLabels, edges.values(), new int[edges.values().length]);
    int[] offsets = edges.offsets();
    VoteCounter counter = new VoteCounter();
    for (int cluster = 0; cluster < clusterLabels.length; cluster++) {
      clusterLabels[cluster] =
          counter.findWinner(clusterLabels[cluster], votes, offsets[cluster], offsets[cluster + 1]);
    }
    return clusterLabels;
  }
}
