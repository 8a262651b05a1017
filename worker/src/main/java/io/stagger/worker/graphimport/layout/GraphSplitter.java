package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.rows.RowChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Splits one lane's edges by the partition of their source, and its owned ids likewise. */
final class GraphSplitter {
  private final IndexedGraph graph;
  private final VertexOrder order;
  private final PartitionLayout layout;
  private final int[] firstVertices;
  private final int partitionCount;

  GraphSplitter(IndexedGraph graph, VertexOrder order, PartitionLayout layout) {
    this.graph = graph;
    this.order = order;
    this.layout = layout;
    firstVertices = layout.metadata().firstVertices();
    partitionCount = layout.metadata().getPartitionCount();
  }

  /** Returns the non-empty fragments, and removes all edges from the graph. */
  List<PartitionFragment> splitGraph() {
    RowChunk[] edges = splitEdges();
    int[] ownedPartitions = layout.findPartitions(order.ownedIndexes());
    int[] ends = new int[partitionCount];
    IndexArrays.countIndexes(ownedPartitions, ends);
    IndexArrays.convertCountsToOffsets(ends);
    int[] ownedByPartition = new int[ownedPartitions.length];
    for (int owned = 0; owned < ownedPartitions.length; owned++) {
      ownedByPartition[ends[ownedPartitions[owned]]++] = owned;
    }
    List<PartitionFragment> fragments = new ArrayList<>();
    for (int partition = 0, start = 0; partition < partitionCount; start = ends[partition++]) {
      if (start < ends[partition] || edges[partition].sources().length > 0) {
        int[] owned = Arrays.copyOfRange(ownedByPartition, start, ends[partition]);
        fragments.add(createFragment(partition, owned, edges[partition]));
      }
    }
    return fragments;
  }

  private PartitionFragment createFragment(int partition, int[] owned, RowChunk edges) {
    int[] vertices = new int[owned.length];
    for (int i = 0; i < owned.length; i++) {
      vertices[i] = order.ownedIndexes()[owned[i]] - firstVertices[partition];
    }
    return new PartitionFragment(
        partition, vertices, graph.directory().ownedIds().selectIds(owned), edges);
  }

  private RowChunk[] splitEdges() {
    int[] lanePartitions = layout.findPartitions(order.laneIndexes());
    int[] counts = new int[partitionCount];
    IndexArrays.addValues(graph.laneDegrees(), lanePartitions, counts);
    RowChunk[] buckets = new RowChunk[partitionCount];
    for (int partition = 0; partition < partitionCount; partition++) {
      int count = counts[partition];
      double[] weights = new double[layout.metadata().weighted() ? count : 0];
      buckets[partition] = new RowChunk(new int[count], new int[count], weights);
    }
    int[] cursors = new int[partitionCount];
    for (RowChunk chunk : graph.edges()) {
      scatterEdges(chunk, lanePartitions, buckets, cursors);
    }
    graph.edges().clear();
    return buckets;
  }

  private void scatterEdges(
      RowChunk chunk, int[] lanePartitions, RowChunk[] buckets, int[] cursors) {
    int[] laneIndexes = order.laneIndexes();
    int[] sources = chunk.sources();
    for (int i = 0; i < sources.length; i++) {
      int partition = lanePartitions[sources[i]];
      RowChunk bucket = buckets[partition];
      int position = cursors[partition]++;
      bucket.sources()[position] = laneIndexes[sources[i]] - firstVertices[partition];
      bucket.targets()[position] = laneIndexes[chunk.targets()[i]];
      if (chunk.values().length > 0) {
        bucket.values()[position] = chunk.values()[i];
      }
    }
  }
}
