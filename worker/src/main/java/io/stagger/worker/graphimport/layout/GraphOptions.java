package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphMetadata;

/**
 * What is known of a dataset before its edges are read.
 *
 * @param partitionCount the number of partitions to aim for, or 0 to choose it from the graph
 * @param remoteTargetWork the cost of a distinct remote target in a round, in local edges
 */
public record GraphOptions(
    boolean textIds,
    boolean weighted,
    boolean undirected,
    int partitionCount,
    int remoteTargetWork) {
  GraphMetadata createMetadata(int[] firstVertices, long edgeCount) {
    return new GraphMetadata(firstVertices, edgeCount, textIds, weighted, undirected);
  }
}
