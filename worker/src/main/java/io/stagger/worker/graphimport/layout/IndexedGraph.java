package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IdRange;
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
  /** Prepares for clustering while the ids are exchanged. */
  public interface Listener {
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
    CompletableFuture<int[]> degrees =
        thread.compute(
            "count degrees",
            () -> countDegrees(edges, undirected, rows.ids().tableSize(), listener));
    return IdRange.divideIds(thread, rows.ids())
        .thenCombine(degrees, (subscription, _) -> subscription)
        .thenCompose(subscription -> {
          CompletableFuture<IdRange> merged = IdRange.mergeIds(thread, rows.ids(), subscription);
          CompletableFuture<List<Packet>> encodedDegrees = subscription.preparePush(degrees.join());
          listener.onIdsDivided(encodedDegrees.thenCompose(_ -> degrees));
          return merged.thenCompose(range -> numberIds(range, edges, encodedDegrees, listener));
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
