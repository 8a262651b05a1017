package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.worker.dataset.GraphBlock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The arrays of a unit that runs, and the passes over its edges. Not thread-safe. */
final class VertexState {
  /** Receives the values of consecutive far rows, and may overwrite them. */
  interface RowConsumer {
    void acceptRows(int firstRow, double[] values, int count);
  }

  private static final int CACHE_LINE_BYTES = 64;

  private final UnitJob job;
  private final Kernel kernel;
  private final GraphBlock block;
  private final VertexProgram program;
  private final double[] values;

  /** The combination over each vertex's far in-edges, as far as it has arrived. */
  private final double[] inbound;

  private final double[] contributions;

  /** Keeps the compiler from removing loads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  /** Shares {@code values} with the caller. */
  VertexState(UnitJob job, GraphBlock block, VertexProgram program, double[] values) {
    this.job = job;
    this.block = block;
    this.program = program;
    this.values = values;
    kernel = job.getKernel();
    inbound = new double[values.length];
    contributions = new double[2 * Integer.highestOneBit(values.length)];
    contributions[contributions.length - 1] = job.getIdentity();
    clearInbound();
    kernel.mapValues(program, values, contributions);
  }

  double[] getValues() {
    return values;
  }

  double[] getInbound() {
    return inbound;
  }

  double[] getContributions() {
    return contributions;
  }

  void clearInbound() {
    Arrays.fill(inbound, job.getIdentity());
  }

  /** The buffers of one thread with the same {@code index}, 0 or 1, share their arrays. */
  EdgeBuffer createBuffer(int index) {
    return new EdgeBuffer(block, job.getJob().usesWeights(), Scratch.getEdgeStorage(index));
  }

  /**
   * Runs one Gauss-Seidel sweep over the loaded {@code tile}, and returns its change.
   *
   * @param onInvalid runs in place of each invalid update
   */
  double sweepTile(EdgeBuffer tile, Runnable onInvalid) {
    return kernel.sweepTile(
        tile, program, inbound, values, contributions, values, contributions, onInvalid);
  }

  /** Runs one Gauss-Seidel sweep, and returns its change. */
  double sweepVertices() {
    return sweepTiles(values, contributions);
  }

  /** Stores one synchronous update of the values in {@code nextValues}. Returns the residual. */
  double computeNextValues(double[] nextValues) {
    return sweepTiles(nextValues, Scratch.getDoubles(1, values.length));
  }

  private double sweepTiles(double[] nextValues, double[] nextContributions) {
    EdgeBuffer tile = createBuffer(0);
    double change = 0;
    for (int vertex = 0; vertex < values.length; vertex = tile.endVertex) {
      tile.loadTile(vertex);
      change +=
          kernel.sweepTile(
              tile, program, inbound, values, contributions, nextValues, nextContributions, null);
    }
    return change;
  }

  void setValues(double[] newValues) {
    System.arraycopy(newValues, 0, values, 0, values.length);
    kernel.mapValues(program, values, contributions);
  }

  /** Returns the most calls of {@code combine} that a contribution passes through in a near row. */
  int computeNearDepth() {
    int[] offsets = block.getNearOffsets().toArray(GraphBlock.INT32);
    int maxLength = 0;
    for (int vertex = 0; vertex < values.length; vertex++) {
      maxLength = Math.max(maxLength, offsets[vertex + 1] - offsets[vertex]);
    }
    return Math.min(maxLength, Kernel.CHUNK_EDGES) + countLevels(maxLength) + 3;
  }

  /** Bounds the levels of the pairwise combination of the chunks of {@code edgeCount} edges. */
  private static int countLevels(int edgeCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(edgeCount / Kernel.CHUNK_EDGES);
  }

  /**
   * Combines the contributions by far row. Returns the most calls of {@code combine} that one of
   * them passes through: those in its chunk, and those that combine the chunks of its row.
   */
  int combineFarRows(RowConsumer consumer) {
    scanFarRows(null, Kernel.CHUNK_EDGES, consumer);
    int edgeCount = block.getFarEdgeCount();
    return Math.min(edgeCount, Kernel.CHUNK_EDGES) + countLevels(edgeCount) + 2;
  }

  /** Sums {@link ShortFloats} {@code changes} by far row, without a bound on the rounding error. */
  void sumFarRows(short[] changes, RowConsumer consumer) {
    // The sweeps have evicted them, and a sequential read is ten times as fast as random ones.
    for (int vertex = 0; vertex < values.length; vertex += CACHE_LINE_BYTES / Short.BYTES) {
      prefetchedBits ^= changes[vertex];
    }
    scanFarRows(changes, EdgeBuffer.MAX_FAR_EDGES, consumer);
  }

  /**
   * Combines the chunks of a row pairwise: for each bit i of {@code openChunkCount}, {@code
   * openLevels[i]} has the combination of 2^i of them.
   *
   * @param changes the terms, or null for the contributions
   */
  private void scanFarRows(short @Nullable [] changes, int chunkEdges, RowConsumer consumer) {
    EdgeBuffer edges = createBuffer(0);
    double[] rows = new double[chunkEdges + 1];
    double[] openLevels = new double[Integer.SIZE];
    int openChunkCount = 0;
    int firstRow = 0;
    for (int edge = 0, count; edge < block.getFarEdgeCount(); edge += count) {
      count = Math.min(chunkEdges, block.getFarEdgeCount() - edge);
      edges.loadFarEdges(edge, count);
      int rowCount =
          changes != null
              ? kernel.sumFarEdges(edges, count, changes, rows)
              : kernel.combineFarEdges(edges, count, contributions, rows);
      int finishedLevels = rowCount == 0 ? openChunkCount & ~(openChunkCount + 1) : openChunkCount;
      for (int levels = finishedLevels; levels != 0; levels &= levels - 1) {
        rows[0] = job.getJob().combine(openLevels[Integer.numberOfTrailingZeros(levels)], rows[0]);
      }
      openChunkCount = rowCount == 0 ? openChunkCount + 1 : 1;
      openLevels[Integer.numberOfTrailingZeros(openChunkCount)] = rows[rowCount];
      consumer.acceptRows(firstRow, rows, rowCount);
      firstRow += rowCount;
    }
  }
}
