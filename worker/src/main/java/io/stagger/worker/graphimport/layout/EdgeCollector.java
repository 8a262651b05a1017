package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrays;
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
    /**
     * Overwrites {@code rows}. Each loop has one random access, so that its cache misses overlap.
     */
    void appendEdges(int[] rows, int[] newTargets, double[] newWeights, int[] cursors) {
      int[] positions = IndexArrays.claimPositions(rows, newTargets.length, cursors);
      IndexArrays.storeValues(newTargets, positions, 0, targets);
      for (int i = 0; i < newWeights.length; i++) {
        weights[positions[i]] = newWeights[i];
      }
    }

    int getRowStart(int vertex) {
      return vertex == 0 ? 0 : rowEnds[vertex - 1];
    }
  }

  private static final int BLOCK_COUNT_BITS = 7;

  private final ShuffleThread thread;
  private final boolean weighted;
  private CompletableFuture<SortedEdges> sorted = new CompletableFuture<>();

  public EdgeCollector(ShuffleThread thread, boolean weighted) {
    this.thread = thread;
    this.weighted = weighted;
  }

  /**
   * Returns the most edges of a thread for which its siblings' array and each packet fit in 31
   * bits.
   */
  public static long getMaxEdgeCount(int threadCount) {
    return Math.min(threadCount, ShuffleThread.MAX_SIBLING_COUNT) * 125_000_000L;
  }

  /**
   * Regroups the rows of {@code edges} that have no runs by blocks of sources, so that counting and
   * sorting them stay in the CPU cache.
   */
  public void groupBySourceBlock(List<RowChunk> edges, int vertexCount) {
    int shift =
        Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(vertexCount) - BLOCK_COUNT_BITS);
    List<RowChunk> chunks = edges.stream().filter(chunk -> chunk.runEnds().length == 0).toList();
    edges.removeIf(chunk -> chunk.runEnds().length == 0);
    int[] counts = new int[1 << BLOCK_COUNT_BITS];
    chunks.forEach(chunk -> countBlocks(chunk.sources(), shift, counts));
    RowChunk[] blocks = new RowChunk[counts.length];
    Arrays.setAll(blocks, block -> RowChunk.allocateEdges(counts[block], weighted));
    Arrays.fill(counts, 0);
    chunks.forEach(chunk -> scatterRows(chunk, shift, counts, blocks));
    edges.addAll(List.of(blocks));
  }

  private static void countBlocks(int[] sources, int shift, int[] counts) {
    for (int source : sources) {
      counts[source >>> shift]++;
    }
  }

  private static void scatterRows(RowChunk chunk, int shift, int[] cursors, RowChunk[] blocks) {
    for (int row = 0; row < chunk.sources().length; row++) {
      int source = chunk.sources()[row];
      blocks[source >>> shift].setRow(cursors[source >>> shift]++, source, chunk, row);
    }
  }

  /** Starts to sort a copy of {@code edges}, and overwrites their {@code degrees}. Collective. */
  public void startSorting(List<RowChunk> edges, CompletableFuture<int[]> degrees) {
    CompletableFuture<SortedEdges> allocated =
        thread.computeOnce(
            thread.combineWithSiblings(degrees, Function.identity()),
            "sort edges",
            this::allocateRows);
    sorted =
        thread.combineWithSiblings(
            thread.computeAfter(
                allocated, "sort edges", rows -> storeEdges(edges, degrees.join(), rows)),
            List::getFirst);
  }

  /** Drops the copy of {@link #startSorting}. Completes once no task reads the edges for it. */
  public CompletableFuture<Void> discardEdges() {
    CompletableFuture<Void> finished = CompletableFuture.allOf(sorted);
    sorted = new CompletableFuture<>();
    return finished;
  }

  /** Follows {@link #startSorting}, and removes the edges from {@code graph}. Collective. */
  public CompletableFuture<OwnedEdges> collectEdges(IndexedGraph graph) {
    thread.fuseNextOperations(2);
    CompletableFuture<long[]> edgeCounts = thread.computePrefixSums(graph.countEdges());
    CompletableFuture<List<Packet>> packets =
        thread.computeAfter(sorted, "send edges", rows -> encodeRuns(graph, rows));
    // The rows become garbage once they are encoded.
    sorted = new CompletableFuture<>();
    return thread.computeAfter(
        thread.allToAll(packets).thenCombine(edgeCounts, (runs, _) -> runs),
        "collect edges",
        runs -> decodeRuns(graph, runs, edgeCounts.join()[thread.getShuffle().getThreadCount()]));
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

  private static SortedEdges storeEdges(List<RowChunk> edges, int[] cursors, SortedEdges sorted) {
    int[] buffer = RowChunk.allocateSourceBuffer();
    for (RowChunk chunk : edges) {
      buffer = IntArrays.grow(buffer, chunk.targets().length, 0);
      System.arraycopy(chunk.expandSources(buffer), 0, buffer, 0, chunk.targets().length);
      sorted.appendEdges(buffer, chunk.targets(), chunk.values(), cursors);
    }
    return sorted;
  }

  private List<Packet> encodeRuns(IndexedGraph graph, SortedEdges sorted) {
    graph.edges().clear();
    Subscription subscription = graph.directory().subscription();
    int[] targets = IntArrays.EMPTY_ARRAY;
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int owner = 0; owner < thread.getShuffle().getThreadCount(); owner++) {
      int from = sorted.getRowStart(subscription.getFirstKey(owner));
      int to = sorted.getRowStart(subscription.getFirstKey(owner + 1));
      if (from < to) {
        targets = IntArrays.grow(targets, to - from, 0);
        IndexArrays.gatherRange(graph.idOrder().threadIndexes(), sorted.targets, from, to, targets);
        writer.writePackedInts(targets, 0, to - from);
        writer.writeDoubles(
            weighted ? Arrays.copyOfRange(sorted.weights, from, to) : sorted.weights);
        packets.add(new Packet(owner, writer.drainBuffer()));
      }
    }
    return packets;
  }

  private OwnedEdges decodeRuns(IndexedGraph graph, List<Packet> runs, long graphEdgeCount) {
    int[] degrees = graph.idOrder().rangeDegrees();
    int[] offsets = Arrays.copyOf(degrees, degrees.length + 1);
    IndexArrays.convertCountsToOffsets(offsets);
    int edgeCount = offsets[degrees.length];
    SortedEdges result =
        new SortedEdges(offsets.clone(), new int[edgeCount], new double[weighted ? edgeCount : 0]);
    for (Packet run : runs) {
      ColumnReader reader = new ColumnReader(run.content());
      int[] sources = graph.directory().subscription().expandPushedCounts(run.thread());
      result.appendEdges(sources, reader.readPackedInts(), reader.readDoubles(), result.rowEnds);
    }
    return new OwnedEdges(
        graph.directory(), offsets, result.targets, result.weights, graphEdgeCount);
  }
}
