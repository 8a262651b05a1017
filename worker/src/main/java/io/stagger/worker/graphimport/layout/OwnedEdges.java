package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IdDirectory;

/**
 * The out-edges of the vertices whose ids a thread owns, grouped by source.
 *
 * @param offsets the start of each owned vertex in {@code targets}, followed by their count
 * @param targets global indexes in the order of the ids
 * @param weights empty if the graph has none
 * @param graphEdgeCount the number of edges of all threads
 */
public record OwnedEdges(
    IdDirectory directory, int[] offsets, int[] targets, double[] weights, long graphEdgeCount) {
  public int getVertexCount() {
    return offsets.length - 1;
  }

  public int getDegree(int vertex) {
    return offsets[vertex + 1] - offsets[vertex];
  }
}
