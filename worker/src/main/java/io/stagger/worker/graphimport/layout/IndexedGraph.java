package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IdRange;
import io.stagger.worker.graphimport.rows.LaneRows;
import io.stagger.worker.graphimport.rows.RowChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One lane's view of a graph whose edges have not moved yet. A <em>lane vertex</em> is an index
 * into the id table of the lane and its siblings; an <em>owned vertex</em> is one of its directory
 * range.
 *
 * @param edges the lane's edges between lane vertices, until {@link RangeCutter} renumbers them
 * @param laneDegrees the number of out-edges of each lane vertex in {@code edges}
 * @param idOrder the vertices in the order of their ids
 */
public record IndexedGraph(
    IdDirectory directory, List<RowChunk> edges, int[] laneDegrees, VertexOrder idOrder) {

  /** Indexes the vertices of {@code rows}, whose first input holds the edges. Collective. */
  public static CompletableFuture<IndexedGraph> build(
      Lane lane, LaneRows rows, boolean undirected) {
    List<RowChunk> edges = rows.chunksByInput().getFirst();
    CompletableFuture<int[]> degrees =
        lane.compute(
            "count degrees", () -> countDegrees(edges, undirected, rows.ids().tableSize()));
    return IdRange.sortIds(lane, rows.ids())
        .thenCompose(range -> degrees.thenCompose(counts -> VertexOrder.numberIds(range, counts)))
        .thenApply(byId -> new IndexedGraph(byId.directory(), edges, degrees.join(), byId.order()));
  }

  public Lane getLane() {
    return directory.lane();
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
