package io.stagger.api.graph;

import org.jspecify.annotations.Nullable;

/**
 * A range of a graph's vertices with all their out-edges, in a graph of any size. The vertex with
 * the <em>local index</em> {@code v} has the <em>global index</em> {@code getFirstVertex() + v}.
 *
 * <p>A unit may be a view of a file. Each {@code read} method may therefore decode a whole column,
 * and callers must not modify its result.
 */
public interface GraphUnit {
  /** Returns a view of {@code partition} that copies nothing. */
  static GraphUnit of(GraphPartition partition) {
    return new PartitionUnit(partition);
  }

  /** Returns the index of this unit in its dataset. */
  int getIndex();

  /** Returns the global index of local vertex 0. */
  long getFirstVertex();

  int getVertexCount();

  int getEdgeCount();

  /** Returns the number of out-edges of the vertex with the local index {@code vertex}. */
  int getOutDegree(int vertex);

  /** Returns the user's id of each local vertex. */
  VertexIds readIds();

  /** Returns the local index of each edge's source, in the order of {@link #readWeights}. */
  int[] readSources();

  /** Returns the weight of each edge, or null if the graph has none. */
  double @Nullable [] readWeights();
}
