package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.ids.SparseRows;
import io.stagger.worker.graphimport.ids.Subscription;
import java.util.concurrent.CompletableFuture;

/**
 * The neighbors of the nodes that a lane owns, where a node is a vertex or a cluster.
 *
 * @param offsets the start of each owned node in {@code neighbors}, followed by their count
 * @param neighbors indexes into the keys of {@code subscription}
 */
record Adjacency(int[] offsets, int[] neighbors, Subscription subscription) {
  /** Subscribes to the global indexes in {@code rows}, and takes over its arrays. Collective. */
  static CompletableFuture<Adjacency> subscribe(Lane lane, int[] firstIndexes, SparseRows rows) {
    return Subscription.subscribe(lane, firstIndexes, rows.values())
        .thenApply(subscription -> new Adjacency(rows.offsets(), rows.values(), subscription));
  }
}
