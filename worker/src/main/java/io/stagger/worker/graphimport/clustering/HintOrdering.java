package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.OrderHints;
import io.stagger.worker.graphimport.layout.OwnedEdges;
import io.stagger.worker.graphimport.layout.VertexKeys;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Orders the vertices as an earlier result did, and puts each new vertex beside its median
 * neighbor. If that order does not keep a sample of the edges short, it clusters the graph instead.
 */
final class HintOrdering {
  /** Exceeds the largest sites. A random order has 12% of such edges. */
  private static final int MAX_SHORT_SPAN = Integer.MAX_VALUE / 16;

  /** One old vertex in this many tests the order and estimates the work. */
  private static final int SAMPLE_STRIDE = 8;

  /** Above this share of new vertices all are sampled, since a new one may have only in-edges. */
  private static final double MAX_NEW_FRACTION = 0.01;

  private final OwnedEdges edges;
  private final ShuffleThread thread;
  private final int[] positions;
  private final VertexKeys result;
  private final NeighborLabels neighbors;

  /** The number of positions of a partition. */
  private final double partitionSpan;

  private int stride;
  private long testedEdgeCount;
  private long shortEdgeCount;

  /** Takes the {@code positions} of the owned vertices. */
  HintOrdering(OwnedEdges edges, int[] positions, int partitionCount) {
    this.edges = edges;
    this.positions = positions;
    thread = edges.directory().thread();
    result = new VertexKeys(edges);
    neighbors = new NeighborLabels(edges.directory());
    partitionSpan = (double) Integer.MAX_VALUE / partitionCount;
  }

  /** This is a collective operation. */
  CompletableFuture<VertexKeys> orderVertices() {
    return thread
        .compute("sample edges", this::sampleEdges)
        .thenCompose(sample -> neighbors.sendEdges(sample, positions))
        .thenCompose(_ -> neighbors.sendToSources(positions))
        .thenCompose(_ -> thread.compute("position vertices", this::positionVertices))
        .thenCompose(shortEdges -> shortEdges.sumOverThreads(thread))
        .thenCompose(fraction ->
            fraction < Partitioner.MIN_SHORT_EDGE_FRACTION
                ? new ClusterOrdering(edges).orderVertices()
                : CompletableFuture.completedFuture(result));
  }

  private EdgeSample sampleEdges() {
    int newCount = 0;
    for (int position : positions) {
      newCount += position == OrderHints.NO_POSITION ? 1 : 0;
    }
    stride = newCount > MAX_NEW_FRACTION * positions.length ? 1 : SAMPLE_STRIDE;
    return new EdgeSample(
        edges, vertex -> vertex % stride == 0 || positions[vertex] == OrderHints.NO_POSITION);
  }

  private Fraction positionVertices() {
    neighbors.visitVertices((vertex, neighborPositions, from, middle, to) -> {
      int position = positions[vertex];
      testedEdgeCount += vertex % stride == 0 ? middle - from : 0;
      if (position != OrderHints.NO_POSITION) {
        measureEdges(vertex, neighborPositions, from, middle);
      } else if (from < to) {
        Arrays.sort(neighborPositions, from, to);
        position = neighborPositions[(from + to) >>> 1];
      }
      result.keys()[vertex] =
          position == OrderHints.NO_POSITION
              ? HashCommon.murmurHash3(edges.directory().getFirstIndex() + vertex) >>> 1
              : position;
    });
    return new Fraction(shortEdgeCount, testedEdgeCount);
  }

  /** Counts the vertex's short out-edges, and estimates the remote targets that it causes. */
  private void measureEdges(int vertex, int[] neighborPositions, int from, int to) {
    int remoteCount = 0;
    for (int i = from; i < to; i++) {
      int span = getSpan(vertex, neighborPositions[i]);
      shortEdgeCount += span < MAX_SHORT_SPAN ? 1 : 0;
      remoteCount += span > partitionSpan / 2 ? 1 : 0;
    }
    result.remoteTargetCounts()[vertex] =
        VertexKeys.TARGETS_PER_LONG_EDGE
            * stride
            * remoteCount
            * edges.getDegree(vertex)
            / Math.max(1, to - from);
  }

  private int getSpan(int vertex, int neighborPosition) {
    return neighborPosition == OrderHints.NO_POSITION
        ? Integer.MAX_VALUE
        : Math.abs(positions[vertex] - neighborPosition);
  }
}
