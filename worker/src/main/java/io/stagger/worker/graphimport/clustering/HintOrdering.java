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

  private final OwnedEdges edges;
  private final ShuffleThread thread;
  private final int[] positions;
  private final VertexKeys result;
  private final NeighborLabels neighbors;

  /** The number of positions of a partition. */
  private final double partitionSpan;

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
        .compute("sample edges", () -> new EdgeSample(edges))
        .thenCompose(sample -> neighbors.sendEdges(sample, positions))
        .thenCompose(_ -> neighbors.sendToSources(positions))
        .thenCompose(_ -> thread.compute("position vertices", this::positionVertices))
        .thenCompose(shortEdges -> shortEdges.sumOverThreads(thread))
        .thenCompose(fraction ->
            fraction < Partitioner.MIN_SHORT_EDGE_FRACTION
                ? new ClusterOrdering(edges).orderVertices()
                : CompletableFuture.completedFuture(result));
  }

  private Fraction positionVertices() {
    neighbors.visitVertices((vertex, neighborPositions, from, middle, to) -> {
      int position = positions[vertex];
      if (position != OrderHints.NO_POSITION) {
        measureEdges(vertex, neighborPositions, from, middle, to);
      } else if (from < to) {
        Arrays.sort(neighborPositions, from, to);
        position = neighborPositions[(from + to) >>> 1];
      }
      result.keys()[vertex] =
          position == OrderHints.NO_POSITION
              ? HashCommon.murmurHash3(edges.directory().getFirstIndex() + vertex) >>> 1
              : position;
    });
    return new Fraction(shortEdgeCount, neighbors.getEdgeCount());
  }

  /** Counts the vertex's short out-edges, and estimates the remote targets that it causes. */
  private void measureEdges(int vertex, int[] neighborPositions, int from, int middle, int to) {
    int shortCount = 0;
    for (int i = from; i < middle; i++) {
      shortCount += getSpan(vertex, neighborPositions[i]) < MAX_SHORT_SPAN ? 1 : 0;
    }
    shortEdgeCount += shortCount;
    int inDegree = 0;
    int maxSpan = 0;
    for (int i = middle; i < to; i++) {
      int span = getSpan(vertex, neighborPositions[i]);
      if (span > partitionSpan / 2 && span < MAX_SHORT_SPAN) {
        inDegree++;
        maxSpan = Math.max(maxSpan, span);
      }
    }
    double longEdgeCount =
        (double) (middle - from - shortCount)
            * edges.getDegree(vertex)
            / Math.max(1, middle - from);
    double edgesPerSample = (double) edges.targets().length / Math.max(1, neighbors.getEdgeCount());
    result.remoteTargetCounts()[vertex] =
        (float)
            (VertexKeys.TARGETS_PER_LONG_EDGE * longEdgeCount
                + VertexKeys.estimateRemoteCopies(
                    edgesPerSample * inDegree, 1 + 2.0 * maxSpan / partitionSpan));
  }

  private int getSpan(int vertex, int neighborPosition) {
    return neighborPosition == OrderHints.NO_POSITION
        ? Integer.MAX_VALUE
        : Math.abs(positions[vertex] - neighborPosition);
  }
}
