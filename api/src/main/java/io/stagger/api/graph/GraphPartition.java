package io.stagger.api.graph;

import org.jspecify.annotations.Nullable;

/**
 * A contiguous range of a graph's vertices with all their out-edges. Callers must not modify the
 * arrays.
 *
 * <p>Vertices have dense <em>global indexes</em>. The vertex with <em>local index</em> {@code v}
 * has the global index {@code firstVertex + v}. Edges are in compressed sparse rows by target: row
 * {@code v < getVertexCount()} lists the edges into local vertex {@code v}, and row {@code
 * getVertexCount() + r} lists those into {@code remoteTargets[r]}. Duplicate edges and self-loops
 * are kept.
 *
 * @param index the index of this partition in its dataset
 * @param firstVertex the global index of local vertex 0
 * @param ids the user's id of each local vertex, in no particular order
 * @param outDegrees the number of out-edges of each local vertex
 * @param remoteTargets the distinct global indexes of targets in other partitions, ascending
 * @param rowOffsets the start of each row in {@code sources}, followed by the edge count
 * @param sources the local index of each edge's source, in no particular order within a row
 * @param weights the weight of each edge, or null if the graph has none
 */
public record GraphPartition(
    int index,
    int firstVertex,
    VertexIds ids,
    int[] outDegrees,
    int[] remoteTargets,
    int[] rowOffsets,
    int[] sources,
    double @Nullable [] weights) {

  // Not compact, since javac would drop @Nullable from the parameter in the class file.
  public GraphPartition(
      int index,
      int firstVertex,
      VertexIds ids,
      int[] outDegrees,
      int[] remoteTargets,
      int[] rowOffsets,
      int[] sources,
      double @Nullable [] weights) {
    this.index = index;
    this.firstVertex = firstVertex;
    this.ids = ids;
    this.outDegrees = outDegrees;
    this.remoteTargets = remoteTargets;
    this.rowOffsets = rowOffsets;
    this.sources = sources;
    this.weights = weights;
    checkLength("outDegrees", outDegrees.length, ids.getCount());
    checkLength("rowOffsets", rowOffsets.length, ids.getCount() + remoteTargets.length + 1);
    checkLength("sources", sources.length, rowOffsets[rowOffsets.length - 1]);
    if (weights != null) {
      checkLength("weights", weights.length, sources.length);
    }
  }

  private static void checkLength(String name, int length, int expectedLength) {
    if (length != expectedLength) {
      throw new IllegalArgumentException(
          "%s has length %d, expected %d".formatted(name, length, expectedLength));
    }
  }

  public int getVertexCount() {
    return outDegrees.length;
  }

  public int getEdgeCount() {
    return sources.length;
  }

  /** Returns the number of edges whose target is in this partition. */
  public int getLocalEdgeCount() {
    return rowOffsets[getVertexCount()];
  }
}
