package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.BlockHeader.checkRange;

import io.stagger.api.graph.VertexIds;
import org.jspecify.annotations.Nullable;

/**
 * The vertices of one unit and their out-edges, in any order. The arrays may be reused buffers that
 * are longer than {@code edgeCount}.
 *
 * @param firstVertex the global index of local vertex 0
 * @param ids the user's id of each local vertex
 * @param sources the local index of each edge's source
 * @param targets the global index of each edge's target
 * @param weights the weight of each edge, or null if the graph has none
 */
public record UnitEdges(
    long firstVertex,
    VertexIds ids,
    int edgeCount,
    int[] sources,
    long[] targets,
    double @Nullable [] weights) {

  void checkBounds() {
    int vertexCount = ids.getCount();
    checkRange("the id count", vertexCount, 1, BlockHeader.MAX_COUNT);
    checkRange("firstVertex", firstVertex, 0, Long.MAX_VALUE - vertexCount);
    checkRange("edgeCount", edgeCount, 0, Math.min(sources.length, targets.length));
    if (weights != null) {
      checkRange("edgeCount", edgeCount, 0, weights.length);
    }
    long margins = 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      margins |= sources[edge] | (vertexCount - 1 - sources[edge]) | targets[edge];
    }
    for (int edge = 0; margins < 0 && edge < edgeCount; edge++) {
      checkRange("an edge's source", sources[edge], 0, vertexCount - 1);
      checkRange("an edge's target", targets[edge], 0, Long.MAX_VALUE);
    }
  }
}
