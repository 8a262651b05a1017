package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Partitions single edges with integer ids, in a stable order. Each added page is sorted by itself,
 * within the CPU cache, and a partition is then gathered from all pages. One scatter of all edges
 * would miss the cache. One thread reuses an instance.
 */
public final class EdgePartitioner {
  private static final int MAX_PIECE_EDGE_COUNT = 1 << 13;

  /** {@code offsets} has the first edge of each partition, followed by the edge count. */
  private static final class SortedPage {
    long[] sources = LongArrays.EMPTY_ARRAY;
    long[] targets = LongArrays.EMPTY_ARRAY;
    double[] weights = DoubleArrays.EMPTY_ARRAY;
    int[] offsets = IntArrays.EMPTY_ARRAY;
  }

  private final int partitionCount;
  private final List<SortedPage> pages = new ArrayList<>();
  private final EdgeRuns piece;
  private final PageCodec codec = new PageCodec(INTEGERS);
  private PieceWriter writer = new PieceWriter();
  private int pageCount;
  private int edgeCount;

  public EdgePartitioner(boolean weighted, int partitionCount) {
    this.partitionCount = partitionCount;
    piece = new EdgeRuns(weighted, MAX_PIECE_EDGE_COUNT, MAX_PIECE_EDGE_COUNT);
    piece.offsets = Permutations.createIdentity(MAX_PIECE_EDGE_COUNT + 1);
    piece.hasSingleEdges = true;
  }

  public int getEdgeCount() {
    return edgeCount;
  }

  /** Also discards the page of a task that was cancelled while it wrote. */
  public void clearEdges() {
    writer = new PieceWriter();
    pageCount = 0;
    edgeCount = 0;
    piece.runCount = 0;
  }

  /** Copies {@code runs}, each of which has one edge and an entry in {@code partitions}. */
  public void addPage(EdgeRuns runs, int[] partitions) {
    if (pageCount == pages.size()) {
      pages.add(new SortedPage());
    }
    SortedPage page = pages.get(pageCount++);
    int count = runs.runCount;
    edgeCount += count;
    page.offsets = IntArrays.ensureCapacity(page.offsets, partitionCount + 2, 0);
    countEdges(partitions, count, page.offsets);
    if (runs.weighted) {
      page.weights = DoubleArrays.ensureCapacity(page.weights, count, 0);
      scatterWeights(runs, partitions, page.offsets.clone(), page.weights);
    }
    page.sources = loadIntoCache(page.sources, count);
    page.targets = loadIntoCache(page.targets, count);
    scatterEdges(runs, partitions, page);
  }

  /** Writes the edges to their partitions of {@code output}, and removes them. */
  public void flushEdges(TaskContext context, int output) {
    for (int partition = 0; partition < partitionCount; partition++) {
      writePartition(partition, context, output);
    }
    clearEdges();
  }

  /** Stores the first edge of each partition at its index plus 1, which the scatter advances. */
  private static void countEdges(int[] partitions, int count, int[] offsets) {
    Arrays.fill(offsets, 0);
    for (int edge = 0; edge < count; edge++) {
      offsets[partitions[edge] + 2]++;
    }
    Permutations.accumulateCounts(offsets);
  }

  /** Sequential writes are prefetched, and those of a scatter are not. */
  private static long[] loadIntoCache(long[] values, int count) {
    if (values.length < count) {
      return new long[count];
    }
    Arrays.fill(values, 0, count, 0);
    return values;
  }

  private static void scatterEdges(EdgeRuns runs, int[] partitions, SortedPage page) {
    long[] sources = runs.sources;
    long[] targets = runs.targets;
    long[] sortedSources = page.sources;
    long[] sortedTargets = page.targets;
    int[] cursors = page.offsets;
    for (int edge = 0, count = runs.runCount; edge < count; edge++) {
      int position = cursors[partitions[edge] + 1]++;
      sortedSources[position] = sources[edge];
      sortedTargets[position] = targets[edge];
    }
  }

  private static void scatterWeights(
      EdgeRuns runs, int[] partitions, int[] cursors, double[] sortedWeights) {
    for (int edge = 0; edge < runs.runCount; edge++) {
      sortedWeights[cursors[partitions[edge] + 1]++] = runs.weights[edge];
    }
  }

  private void writePartition(int partition, TaskContext context, int output) {
    for (int index = 0; index < pageCount; index++) {
      SortedPage page = pages.get(index);
      for (int from = page.offsets[partition], to = page.offsets[partition + 1]; from != to; ) {
        from += appendEdges(page, from, to);
        if (piece.runCount == MAX_PIECE_EDGE_COUNT) {
          flushPiece(partition, context, output);
        }
      }
    }
    flushPiece(partition, context, output);
  }

  /** Returns the number of edges that fitted in {@link #piece}. */
  private int appendEdges(SortedPage page, int from, int to) {
    int count = Math.min(to - from, MAX_PIECE_EDGE_COUNT - piece.runCount);
    System.arraycopy(page.sources, from, piece.sources, piece.runCount, count);
    System.arraycopy(page.targets, from, piece.targets, piece.runCount, count);
    if (piece.weighted) {
      System.arraycopy(page.weights, from, piece.weights, piece.runCount, count);
    }
    piece.runCount += count;
    return count;
  }

  private void flushPiece(int partition, TaskContext context, int output) {
    if (piece.runCount > 0) {
      codec.writePage(piece, 0, piece.runCount, writer).flushPiece(context, output, partition);
      piece.runCount = 0;
    }
  }
}
