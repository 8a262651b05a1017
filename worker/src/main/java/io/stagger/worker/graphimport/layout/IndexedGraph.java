package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IdRange;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.graphimport.rows.ThreadRows;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's view of a graph whose edges have not moved yet. A <em>thread vertex</em> is an index
 * into the id table of the thread and its siblings; an <em>owned vertex</em> is one of its
 * directory range.
 *
 * @param edges the thread's edges between thread vertices, until {@link RangeCutter} renumbers them
 * @param threadDegrees the number of out-edges of each thread vertex in {@code edges}
 * @param idOrder the vertices in the order of their ids
 */
public record IndexedGraph(
    IdDirectory directory, List<RowChunk> edges, int[] threadDegrees, VertexOrder idOrder) {

  /** Indexes the vertices of {@code rows}, whose first input holds the edges. Collective. */
  public static CompletableFuture<IndexedGraph> build(
      ShuffleThread thread, ThreadRows rows, boolean undirected) {
    List<RowChunk> edges = rows.chunksByInput().getFirst();
    CompletableFuture<int[]> degrees =
        thread.compute(
            "count degrees", () -> countDegrees(edges, undirected, rows.ids().tableSize()));
    return IdRange.sortIds(thread, rows.ids())
        .thenCompose(range -> degrees.thenCompose(counts -> VertexOrder.numberIds(range, counts)))
        .thenApply(byId -> new IndexedGraph(byId.directory(), edges, degrees.join(), byId.order()));
  }

  public ShuffleThread getThread() {
    return directory.thread();
  }

  public long countEdges() {
    long edgeCount = 0;
    for (RowChunk chunk : edges) {
      edgeCount += chunk.targets().length;
    }
    return edgeCount;
  }

  private static int[] countDegrees(List<RowChunk> edges, boolean undirected, int vertexCount) {
    int[] degrees = new int[vertexCount];
    if (undirected) {
      edges.addAll(edges.stream().map(RowChunk::reverseEdges).toList());
    }
    for (RowChunk chunk : edges) {
      chunk.countSources(degrees);
    }
    return degrees;
  }
}
