package io.stagger.worker.graphimport.layout;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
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

  /** Starts a task that fails the job if an owned vertex has too many out-edges. */
  public void checkOutDegrees(long maxOutDegree) {
    getLane().failJobOnError(getLane().compute("check degrees", () -> checkDegrees(maxOutDegree)));
  }

  private int[] checkDegrees(long maxOutDegree) {
    int[] degrees = idOrder.rangeDegrees();
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      long degree = Integer.toUnsignedLong(degrees[vertex]);
      if (degree > maxOutDegree) {
        throw new StaggerException(
            ErrorCode.REFUSED,
            "vertex %s has %d out-edges, but the limit on these workers is %d"
                .formatted(directory.ownedIds().formatId(vertex), degree, maxOutDegree));
      }
    }
    return degrees;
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
