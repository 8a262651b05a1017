package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Moves each edge to the owner of its source's id. The owner already has each sender's out-degrees,
 * so edges that are sorted by source travel as their targets alone.
 */
public final class EdgeCollector {
  /**
   * The edges of a thread and its siblings by source.
   *
   * @param rowEnds the end of each thread vertex in {@code targets}, once all edges are stored
   */
  private record SortedEdges(int[] rowEnds, int[] targets, double[] weights) {
    int getRowStart(int vertex) {
      return vertex == 0 ? 0 : rowEnds[vertex - 1];
    }
  }

  private final IndexedGraph graph;
  private final ShuffleThread thread;
  private final Subscription subscription;
  private final boolean weighted;

  public EdgeCollector(IndexedGraph graph, boolean weighted) {
    this.graph = graph;
    this.weighted = weighted;
    thread = graph.getThread();
    subscription = graph.directory().subscription();
  }

  /**
   * Returns the most edges of a thread for which its siblings' array and each packet fit in 31
   * bits.
   */
  public static long getMaxEdgeCount(int threadCount) {
    return Math.min(threadCount, 4) * 125_000_000L;
  }

  /**
   * Removes the graph's edges, and overwrites its thread degrees. This is a collective operation.
   */
  public CompletableFuture<OwnedEdges> collectEdges() {
    thread.fuseNextOperations(2);
    CompletableFuture<long[]> edgeCounts = thread.computePrefixSums(graph.countEdges());
    CompletableFuture<List<int[]>> degrees =
        thread.combineWithSiblings(
            CompletableFuture.completedFuture(graph.threadDegrees()), Function.identity());
    CompletableFuture<SortedEdges> allocated =
        thread.computeOnce(degrees, "sort edges", this::allocateRows);
    CompletableFuture<SortedEdges> sorted =
        thread.combineWithSiblings(
            thread.computeAfter(allocated, "sort edges", this::storeEdges), List::getFirst);
    return thread.computeAfter(
        thread
            .allToAll(thread.computeAfter(sorted, "send edges", this::encodeRuns))
            .thenCombine(edgeCounts, (packets, _) -> packets),
        "collect edges",
        packets -> decodeRuns(packets, edgeCounts.join()[thread.getShuffle().getThreadCount()]));
  }

  /** Replaces each sibling's degrees with the positions of its first edges. */
  private SortedEdges allocateRows(List<int[]> siblingDegrees) {
    int[][] cursorsBySibling = siblingDegrees.toArray(int[][]::new);
    int edgeCount = 0;
    for (int vertex = 0; vertex < cursorsBySibling[0].length; vertex++) {
      for (int[] cursors : cursorsBySibling) {
        int degree = cursors[vertex];
        cursors[vertex] = edgeCount;
        edgeCount = Math.addExact(edgeCount, degree);
      }
    }
    return new SortedEdges(
        siblingDegrees.getLast(), new int[edgeCount], new double[weighted ? edgeCount : 0]);
  }

  private SortedEdges storeEdges(SortedEdges sorted) {
    int[] buffer = RowChunk.allocateSourceBuffer();
    for (RowChunk chunk : graph.edges()) {
      int[] targets =
          IndexArrays.gatherValues(
              graph.idOrder().threadIndexes(), chunk.targets(), chunk.targets());
      appendEdges(
          chunk.expandSources(buffer), targets, chunk.values(), graph.threadDegrees(), sorted);
    }
    graph.edges().clear();
    return sorted;
  }

  /** Overwrites {@code rows}. Each loop has one random access, so that its cache misses overlap. */
  private static void appendEdges(
      int[] rows, int[] targets, double[] weights, int[] cursors, SortedEdges result) {
    int[] positions = IndexArrays.claimPositions(rows, targets.length, cursors);
    IndexArrays.storeValues(targets, positions, 0, result.targets);
    for (int i = 0; i < weights.length; i++) {
      result.weights[positions[i]] = weights[i];
    }
  }

  private List<Packet> encodeRuns(SortedEdges sorted) {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int owner = 0; owner < thread.getShuffle().getThreadCount(); owner++) {
      int from = sorted.getRowStart(subscription.getFirstKey(owner));
      int to = sorted.getRowStart(subscription.getFirstKey(owner + 1));
      if (from < to) {
        writer.writePackedInts(sorted.targets, from, to);
        writer.writeDoubles(
            weighted ? Arrays.copyOfRange(sorted.weights, from, to) : sorted.weights);
        packets.add(new Packet(owner, writer.drainBuffer()));
      }
    }
    return packets;
  }

  private OwnedEdges decodeRuns(List<Packet> packets, long graphEdgeCount) {
    int[] degrees = graph.idOrder().rangeDegrees();
    int[] offsets = Arrays.copyOf(degrees, degrees.length + 1);
    IndexArrays.convertCountsToOffsets(offsets);
    int edgeCount = offsets[degrees.length];
    SortedEdges result =
        new SortedEdges(offsets.clone(), new int[edgeCount], new double[weighted ? edgeCount : 0]);
    for (Packet packet : packets) {
      ColumnReader reader = new ColumnReader(packet.content());
      int[] targets = reader.readPackedInts();
      int[] sources = subscription.expandPushedCounts(packet.thread(), targets.length);
      appendEdges(sources, targets, reader.readDoubles(), result.rowEnds, result);
    }
    return new OwnedEdges(
        graph.directory(), offsets, result.targets, result.weights, graphEdgeCount);
  }
}
