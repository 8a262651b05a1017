package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphMetadata;

/**
 * What is known of a dataset before its edges are read.
 *
 * @param partitionCount the number of partitions to aim for, or 0 to choose it from the graph
 */
public record GraphOptions(
    boolean textIds, boolean weighted, boolean undirected, int partitionCount) {
  GraphMetadata createMetadata(int[] firstVertices, long edgeCount) {
    return new GraphMetadata(firstVertices, edgeCount, textIds, weighted, undirected);
  }
}
