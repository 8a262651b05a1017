package io.stagger.worker.graphimport.clustering;

import io.stagger.api.StaggerException;
import io.stagger.worker.graphimport.ids.OrderHints;
import io.stagger.worker.graphimport.layout.EdgeCollector;
import io.stagger.worker.graphimport.layout.GraphOptions;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.layout.OwnedEdges;
import io.stagger.worker.graphimport.layout.RangeCutter;
import io.stagger.worker.graphimport.layout.VertexKeys;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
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

  /** An edge is short if it spans less than the vertex count divided by this. */
  static final int SHORT_EDGE_DIVISOR = 64;

  /** Random ids give 0.03, and crawls in host order 0.7 to 0.9. */
  static final double MIN_SHORT_EDGE_FRACTION = 0.4;

  private static final int SAMPLE_STRIDE = 509;

  /** A sample of short edges that outweighs those of all other threads. */
  private static final Fraction RANGE_OVERRIDE = new Fraction(1L << 40, 1L << 40);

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

  /**
   * Returns whether to order {@code graph} by {@link #clusterVertices}. This is a collective
   * operation.
   *
   * @param canCluster if false on any thread, {@link #AUTO} chooses {@link #RANGE}
   */
  public CompletableFuture<Boolean> needsClustering(IndexedGraph graph, boolean canCluster) {
    if (this != AUTO || graph.directory().getIdCount() < MIN_CLUSTERED_VERTEX_COUNT) {
      return CompletableFuture.completedFuture(this == CLUSTER);
    }
    ShuffleThread thread = graph.getThread();
    return thread
        .compute("sample locality", () -> canCluster ? sampleShortEdges(graph) : RANGE_OVERRIDE)
        .thenCompose(sample -> sample.sumOverThreads(thread))
        .thenApply(fraction -> fraction < MIN_SHORT_EDGE_FRACTION);
  }

  /**
   * Takes over the edges of {@code graph}, and orders its vertices. This is a collective operation.
   */
  public static CompletableFuture<VertexKeys> clusterVertices(
      IndexedGraph graph, OrderHints hints, GraphOptions options) {
    CompletableFuture<OwnedEdges> collected =
        new EdgeCollector(graph, options.weighted()).collectEdges();
    if (!hints.hasFiles()) {
      return collected.thenCompose(edges -> new ClusterOrdering(edges).orderVertices());
    }
    int partitionCount =
        RangeCutter.getTargetPartitionCount(graph.getThread().getShuffle(), options);
    return collected
        .thenCombine(
            hints.findPositions(graph.directory()),
            (edges, positions) -> new HintOrdering(edges, positions, partitionCount))
        .thenCompose(HintOrdering::orderVertices);
  }

  private static Fraction sampleShortEdges(IndexedGraph graph) {
    int[] indexes = graph.idOrder().threadIndexes();
    int maxSpan = graph.directory().getIdCount() / SHORT_EDGE_DIVISOR;
    long shortCount = 0;
    long sampleCount = 0;
    for (RowChunk chunk : graph.edges()) {
      for (int i = 0; i < chunk.targets().length; i += SAMPLE_STRIDE) {
        int span = Math.abs(indexes[chunk.findSource(i)] - indexes[chunk.targets()[i]]);
        shortCount += span < maxSpan ? 1 : 0;
        sampleCount++;
      }
    }
    return new Fraction(shortCount, sampleCount);
  }
}
