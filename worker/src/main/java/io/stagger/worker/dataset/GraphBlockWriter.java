package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.GraphBlock.FLOAT64;
import static io.stagger.worker.dataset.GraphBlock.INT16;
import static io.stagger.worker.dataset.GraphBlock.INT32;

import io.stagger.worker.dataset.BlockHeader.Section;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;

/**
 * Encodes one unit as graph block 2. A counting sort orders the near edges, and treats all far ones
 * as one more row, which {@link FarRows} then orders. Both are stable, so a row keeps the input
 * order.
 */
public final class GraphBlockWriter {
  private final UnitEdges edges;
  private final int vertexCount;
  private final int[] outDegrees;

  /** The start of each near row, then the near edge count, then the edge count. */
  private final int[] offsets;

  /** The near row of each edge, or the vertex count if the edge is far. */
  private final int[] rows;

  private GraphBlockWriter(UnitEdges edges) {
    this.edges = edges;
    vertexCount = edges.ids().getCount();
    outDegrees = new int[vertexCount];
    offsets = new int[vertexCount + 2];
    rows = new int[edges.edgeCount()];
  }

  /**
   * Returns the block of {@code edges}, in one segment of {@code allocator}. Equal input gives
   * equal bytes. Temporary arrays take 6 bytes an edge, 20 more a far edge, and 12 a vertex.
   */
  public static MemorySegment encodeBlock(UnitEdges edges, SegmentAllocator allocator) {
    edges.checkBounds();
    GraphBlockWriter writer = new GraphBlockWriter(edges);
    writer.countEdges();
    return writer.writeBlock(writer.sortFarEdges(), allocator);
  }

  /** Returns the far row count of a {@code block} of {@link #encodeBlock}, from its header. */
  public static int readFarRowCount(MemorySegment block) {
    return BlockHeader.readHeader(block).farRowCount();
  }

  static void accumulateCounts(int[] counts) {
    for (int index = 1; index < counts.length; index++) {
      counts[index] += counts[index - 1];
    }
  }

  private void countEdges() {
    int[] sources = edges.sources();
    long[] targets = edges.targets();
    long firstVertex = edges.firstVertex();
    for (int edge = 0; edge < rows.length; edge++) {
      long row = targets[edge] - firstVertex;
      // A mask, because near and far edges alternate at random.
      long span = (sources[edge] - row - Short.MIN_VALUE) >>> Short.SIZE;
      int farMask = (int) ((row | (vertexCount - 1 - row) | -span) >> 63);
      int storedRow = ((int) row & ~farMask) | (vertexCount & farMask);
      rows[edge] = storedRow;
      offsets[storedRow + 1]++;
      outDegrees[sources[edge]]++;
    }
    accumulateCounts(offsets);
  }

  private int getFarEdgeCount() {
    return rows.length - offsets[vertexCount];
  }

  /** The value of a far edge is its input index if it has a weight, and otherwise its source. */
  private FarRows sortFarEdges() {
    int farCount = getFarEdgeCount();
    int[] values = new int[farCount + 1];
    for (int edge = 0, count = 0; edge < rows.length; edge++) {
      values[count] = edge;
      count += (vertexCount - 1 - rows[edge]) >>> 31;
    }
    long[] targets = new long[farCount];
    boolean weighted = edges.weights() != null;
    for (int index = 0; index < farCount; index++) {
      int edge = values[index];
      targets[index] = edges.targets()[edge];
      values[index] = weighted ? edge : edges.sources()[edge];
    }
    return FarRows.sortEdges(targets, values, farCount);
  }

  private MemorySegment writeBlock(FarRows farRows, SegmentAllocator allocator) {
    MemorySegment targetBytes = farRows.targetBytes();
    MemorySegment idBytes = IdCodec.encodeIds(edges.ids());
    BlockHeader header =
        new BlockHeader(
            edges.weights() != null,
            edges.firstVertex(),
            vertexCount,
            offsets[vertexCount],
            getFarEdgeCount(),
            farRows.rowCount(),
            (int) targetBytes.byteSize(),
            (int) idBytes.byteSize());
    MemorySegment block = allocator.allocate(header.computeBlockBytes()).fill((byte) 0);
    header.writeHeader(block);
    copyInts(offsets, header.sliceSection(block, Section.NEAR_OFFSETS));
    MemorySegment nearSources = header.sliceSection(block, Section.NEAR_SOURCES);
    MemorySegment.copy(sortNearSources(), 0, nearSources, INT16, 0, offsets[vertexCount]);
    double[] weights = edges.weights();
    if (weights != null) {
      writeWeights(weights, farRows.values(), header.sliceSection(block, Section.WEIGHTS));
    }
    copyInts(farRows.values(), header.sliceSection(block, Section.FAR_SOURCES));
    copyInts(outDegrees, header.sliceSection(block, Section.OUT_DEGREES));
    header.sliceSection(block, Section.FAR_TARGETS).copyFrom(targetBytes);
    header.sliceSection(block, Section.IDS).copyFrom(idBytes);
    return block;
  }

  /** Returns the near sources in stored order. The far edges write to the rest of the array. */
  private short[] sortNearSources() {
    int[] sources = edges.sources();
    int[] cursors = offsets.clone();
    short[] differences = new short[rows.length];
    for (int edge = 0; edge < rows.length; edge++) {
      differences[cursors[rows[edge]]++] = (short) (sources[edge] - rows[edge]);
    }
    return differences;
  }

  /** Also replaces the input index in each of {@code farValues} by the source of that edge. */
  private void writeWeights(double[] weights, int[] farValues, MemorySegment section) {
    int[] cursors = offsets.clone();
    for (int edge = 0; edge < rows.length; edge++) {
      section.setAtIndex(FLOAT64, cursors[rows[edge]]++, weights[edge]);
    }
    long nearCount = offsets[vertexCount];
    for (int index = 0; index < getFarEdgeCount(); index++) {
      int edge = farValues[index] & Integer.MAX_VALUE;
      section.setAtIndex(FLOAT64, nearCount + index, weights[edge]);
      farValues[index] = (farValues[index] & Integer.MIN_VALUE) | edges.sources()[edge];
    }
  }

  private static void copyInts(int[] values, MemorySegment section) {
    MemorySegment.copy(values, 0, section, INT32, 0, (int) (section.byteSize() / Integer.BYTES));
  }
}
