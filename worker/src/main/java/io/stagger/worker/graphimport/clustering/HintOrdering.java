package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.OrderHints;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.layout.VertexOrder;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Orders the vertices as an earlier result did, and puts each new vertex beside its median
 * neighbor. If that order does not keep a sample of the edges short, it clusters the graph instead.
 */
final class HintOrdering {
  /** The edges of one vertex in this many test the order. */
  private static final int TEST_STRIDE = 64;

  /** Lets the sort divide many vertices with one position among threads. */
  private static final int SALT_KEY_BITS = 8;

  private final IndexedGraph graph;
  private final ShuffleThread thread;
  private final int[] positions;
  private long testedEdgeCount;
  private long shortEdgeCount;

  /** Takes over the {@code positions} of the owned vertices. */
  HintOrdering(IndexedGraph graph, int[] positions) {
    this.graph = graph;
    this.positions = positions;
    thread = graph.getThread();
  }

  /** This is a collective operation. */
  CompletableFuture<VertexOrder> orderVertices() {
    return new NeighborSampler(graph)
        .sampleNeighbors(
            vertex -> vertex % TEST_STRIDE == 0 || positions[vertex] == OrderHints.NO_POSITION)
        .thenApply(NeighborSample::adjacency)
        .thenCompose(adjacency ->
            thread.computeAfter(
                adjacency.subscription().pullValues(() -> positions),
                "position vertices",
                keyPositions -> positionVertices(adjacency, keyPositions)))
        .thenCompose(shortEdges -> shortEdges.sumOverThreads(thread))
        .thenCompose(fraction ->
            fraction < Partitioner.MIN_SHORT_EDGE_FRACTION
                ? new ClusterOrdering(graph).orderVertices()
                : thread
                    .compute("sort keys", () -> new KeySorter(graph, createKeys()))
                    .thenCompose(KeySorter::orderVertices));
  }

  private Fraction positionVertices(Adjacency adjacency, int[] keyPositions) {
    adjacency.visitNodes(keyPositions, this::positionVertex);
    return new Fraction(shortEdgeCount, testedEdgeCount);
  }

  private void positionVertex(int vertex, int[] neighborPositions, int from, int to) {
    int position = positions[vertex];
    if (vertex % TEST_STRIDE == 0) {
      testedEdgeCount += to - from;
      for (int i = from; i < to; i++) {
        boolean isShort =
            (position | neighborPositions[i]) >= 0
                && Math.abs(position - neighborPositions[i])
                    < Integer.MAX_VALUE / Partitioner.SHORT_EDGE_DIVISOR;
        shortEdgeCount += isShort ? 1 : 0;
      }
    }
    if (position == OrderHints.NO_POSITION) {
      Arrays.sort(neighborPositions, from, to);
      positions[vertex] = neighborPositions[(from + to) >>> 1];
    }
  }

  private long[] createKeys() {
    long[] keys = new long[positions.length];
    int firstIndex = graph.directory().getFirstIndex();
    for (int vertex = 0; vertex < keys.length; vertex++) {
      int hash = HashCommon.murmurHash3(firstIndex + vertex);
      long position = positions[vertex] == OrderHints.NO_POSITION ? hash >>> 1 : positions[vertex];
      keys[vertex] = (position << SALT_KEY_BITS) | (hash & ~(-1 << SALT_KEY_BITS));
    }
    return keys;
  }
}
