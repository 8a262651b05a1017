package io.stagger.api.graph;

import org.jspecify.annotations.Nullable;

/** Adapts the arrays of a partition to {@link GraphUnit}. */
record PartitionUnit(GraphPartition partition) implements GraphUnit {
  @Override
  public int getIndex() {
    return partition.index();
  }

  @Override
  public long getFirstVertex() {
    return partition.firstVertex();
  }

  @Override
  public int getVertexCount() {
    return partition.getVertexCount();
  }

  @Override
  public int getEdgeCount() {
    return partition.getEdgeCount();
  }

  @Override
  public int getOutDegree(int vertex) {
    return partition.outDegrees()[vertex];
  }

  @Override
  public VertexIds readIds() {
    return partition.ids();
  }

  @Override
  public int[] readSources() {
    return partition.sources();
  }

  @Override
  public double @Nullable [] readWeights() {
    return partition.weights();
  }
}
