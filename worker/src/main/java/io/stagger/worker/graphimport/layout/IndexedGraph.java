package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IdRange;
import io.stagger.worker.graphimport.ids.IdSegment;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.graphimport.rows.ThreadRows;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's view of a graph whose edges have not moved yet. A <em>thread vertex</em> is an index
 * into the id table of the thread and its siblings; an <em>owned vertex</em> is one of its
 * directory range.
 *
 * @param edges the thread's edges between thread vertices, until {@link RangeCutter} renumbers them
 * @param idOrder the vertices in the order of their ids
 * @param allThreadsFit whether every thread has passed the test of {@link Listener#canCluster}
 */
public record IndexedGraph(
    IdDirectory directory, List<RowChunk> edges, VertexOrder idOrder, boolean allThreadsFit) {
  private static final double MAX_LATE_SPEED = 0.6;

  /** Prepares for clustering while the ids are exchanged. */
  public interface Listener {
    /** Returns whether the order of the ids is unlikely to be kept. Equal on all threads. */
    boolean prefersClusters();

    void onIdsIndexed(IdSegment ids);

    /** May reorder {@code edges} before their sources are counted. Runs on a compute thread. */
    void prepareEdges(List<RowChunk> edges, int vertexCount);

    /**
     * Runs on every thread at the same point, so it may start collective operations.
     *
     * @param degrees the out-degree of each thread vertex, once the listener may overwrite them
     */
    void onIdsDivided(CompletableFuture<int[]> degrees);

    boolean canCluster(int ownedCount);
  }

  /** Indexes the vertices of {@code rows}, whose first input holds the edges. Collective. */
  public static CompletableFuture<IndexedGraph> build(
      ShuffleThread thread, ThreadRows rows, boolean undirected, Listener listener) {
    List<RowChunk> edges = rows.chunksByInput().getFirst();
    CompletableFuture<IdSegment> ids =
        rows.ids().thenAccept(listener::onIdsIndexed).thenCompose(_ -> rows.ids());
    thread.failJobOnError(ids);
    // Without locality all threads have similar ids, so the ranges need not wait for a slow one.
    boolean isLate =
        listener.prefersClusters()
            && !ids.isDone()
            && thread.getShuffle().getThreadSpeed(thread.getIndex()) < MAX_LATE_SPEED;
    if (listener.prefersClusters()) {
      // Unlike parsing, indexing shows a slow memory system, which also limits clustering.
      thread.fuseNextOperations(2);
      thread.shareSpeed(
          RowChunk.countEdges(edges),
          isLate
              ? CompletableFuture.completedFuture(0L)
              : ids.thenApply(_ -> thread.getComputeNanos()));
    }
    CompletableFuture<Subscription> divided = IdRange.divideIds(thread, ids, !isLate);
    CompletableFuture<IdSegment> routed = new CompletableFuture<>();
    CompletableFuture<int[]> degrees =
        thread.computeAfter(
            isLate ? routed : ids,
            "count degrees",
            segment -> countDegrees(edges, undirected, segment.tableSize(), listener));
    return divided.thenCompose(subscription -> {
      CompletableFuture<IdRange> merged = IdRange.mergeIds(thread, ids.join(), subscription);
      // All others wait for the ids of a late thread, so it counts only once those are sent.
      thread.failJobOnError(
          merged
              .thenCompose(_ -> thread.awaitCapacity())
              .thenRun(() -> routed.complete(ids.join())));
      CompletableFuture<List<Packet>> encodedDegrees = subscription.preparePush(degrees);
      listener.onIdsDivided(encodedDegrees.thenCompose(_ -> degrees));
      return CompletableFuture.allOf(merged, degrees)
          .thenCompose(_ -> numberIds(merged.join(), edges, encodedDegrees, listener));
    });
  }

  private static CompletableFuture<IndexedGraph> numberIds(
      IdRange range,
      List<RowChunk> edges,
      CompletableFuture<List<Packet>> degrees,
      Listener listener) {
    range.thread().fuseNextOperations(4);
    return VertexOrder.numberIds(range, degrees)
        .thenCombine(
            range
                .thread()
                .computePrefixSums(listener.canCluster(range.ownedIds().getCount()) ? 0 : 1),
            (byId, failures) ->
                new IndexedGraph(
                    byId.directory(), edges, byId.order(), failures[failures.length - 1] == 0));
  }

  public ShuffleThread getThread() {
    return directory.thread();
  }

  public long countEdges() {
    return RowChunk.countEdges(edges);
  }

  private static int[] countDegrees(
      List<RowChunk> edges, boolean undirected, int vertexCount, Listener listener) {
    int[] degrees = new int[vertexCount];
    if (undirected) {
      edges.addAll(edges.stream().map(RowChunk::reverseEdges).toList());
    }
    listener.prepareEdges(edges, vertexCount);
    for (RowChunk chunk : edges) {
      chunk.countSources(degrees);
    }
    return degrees;
  }
}
