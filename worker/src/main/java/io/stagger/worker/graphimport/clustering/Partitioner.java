package io.stagger.worker.graphimport.clustering;

import io.stagger.api.StaggerException;
import io.stagger.worker.graphimport.layout.GraphOptions;
import io.stagger.worker.graphimport.layout.OwnedEdges;
import io.stagger.worker.graphimport.layout.RangeCutter;
import io.stagger.worker.graphimport.layout.VertexKeys;
import java.util.concurrent.CompletableFuture;

/** Chooses the order of the vertices, whose ranges become the partitions. */
public enum Partitioner {
  /** {@link #RANGE} if a sample of the edges shows locality, and {@link #CLUSTER} otherwise. */
  AUTO,
  /** The order of the ids. */
  RANGE,
  /** The order of clusters found by label propagation. */
  CLUSTER;

  /** A smaller graph iterates in less time than clustering takes. */
  private static final int MIN_CLUSTERED_VERTEX_COUNT = 2048;

  /** Random ids give 0.03, and crawls in site order 0.7 to 0.9. */
  static final double MIN_SHORT_EDGE_FRACTION = 0.4;

  public static Partitioner parse(String name) {
    return switch (name) {
      case "auto" -> AUTO;
      case "range" -> RANGE;
      case "cluster" -> CLUSTER;
      default ->
          throw StaggerException.invalidInput(
              "partitioner must be auto, range or cluster, but is '%s'".formatted(name));
    };
  }

  /** Returns whether to cluster a graph whose share of short edges is {@code locality}. */
  public boolean prefersClusters(double locality) {
    return this == AUTO ? locality < MIN_SHORT_EDGE_FRACTION : this == CLUSTER;
  }

  /** Returns whether the choice of {@link #prefersClusters} stands once the ids are indexed. */
  public boolean confirmsClusters(int vertexCount, boolean fitsInMemory) {
    return this == CLUSTER || (fitsInMemory && vertexCount >= MIN_CLUSTERED_VERTEX_COUNT);
  }

  /** Orders the vertices by their {@code edges}. This is a collective operation. */
  public static CompletableFuture<VertexKeys> clusterVertices(OwnedEdges edges) {
    return new ClusterOrdering(edges).orderVertices();
  }

  /** Like {@link #clusterVertices}, but prefers the {@code positions} of an earlier result. */
  public static CompletableFuture<VertexKeys> reuseOrder(
      OwnedEdges edges, int[] positions, GraphOptions options) {
    int partitionCount =
        RangeCutter.getTargetPartitionCount(edges.directory().thread().getShuffle(), options);
    return new HintOrdering(edges, positions, partitionCount).orderVertices();
  }
}
