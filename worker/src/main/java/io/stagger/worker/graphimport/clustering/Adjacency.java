package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.SparseRows;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.concurrent.CompletableFuture;

/**
 * The neighbors of the nodes that a thread owns, where a node is a vertex or a cluster.
 *
 * @param offsets the start of each owned node in {@code neighbors}, followed by their count
 * @param neighbors indexes into the keys of {@code subscription}
 */
record Adjacency(int[] offsets, int[] neighbors, Subscription subscription) {
  private static final int BATCH_NODE_COUNT = 256;

  /** Receives the values of a node's neighbors, from {@code values[from]} to before {@code to}. */
  @FunctionalInterface
  interface NodeVisitor {
    void visitNode(int node, int[] values, int from, int to);
  }

  /** Subscribes to the global indexes in {@code rows}, and takes over its arrays. Collective. */
  static CompletableFuture<Adjacency> subscribe(
      ShuffleThread thread, int[] firstIndexes, SparseRows rows) {
    return Subscription.subscribe(thread, firstIndexes, rows.values())
        .thenApply(subscription -> new Adjacency(rows.offsets(), rows.values(), subscription));
  }

  /**
   * Visits the nodes that have neighbors. Their {@code keyValues} are gathered in batches, by a
   * loop of its own, so that its cache misses overlap.
   */
  void visitNodes(int[] keyValues, NodeVisitor visitor) {
    int[] values = IntArrays.EMPTY_ARRAY;
    for (int from = 0; from < offsets.length - 1; from += BATCH_NODE_COUNT) {
      int to = Math.min(from + BATCH_NODE_COUNT, offsets.length - 1);
      int origin = offsets[from];
      values = IntArrays.grow(values, offsets[to] - origin, 0);
      IndexArrays.gatherRange(keyValues, neighbors, origin, offsets[to], values);
      for (int node = from; node < to; node++) {
        if (offsets[node] < offsets[node + 1]) {
          visitor.visitNode(node, values, offsets[node] - origin, offsets[node + 1] - origin);
        }
      }
    }
  }
}
