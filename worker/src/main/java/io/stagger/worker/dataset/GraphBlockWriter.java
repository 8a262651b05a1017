package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.GraphBlock.FLOAT64;
import static io.stagger.worker.dataset.GraphBlock.INT16;
import static io.stagger.worker.dataset.GraphBlock.INT32;

import io.stagger.worker.dataset.BlockHeader.Section;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;

/**
 * Encodes one unit as graph block 2. A counting sort orders the near edges, and treats all far ones
 * as one more row, which a radix sort then orders. Both are stable, so a row keeps the input order.
 */
public final class GraphBlockWriter {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private final UnitEdges edges;
  private final int vertexCount;
  private final int[] outDegrees;

  /** The start of each near row, then the near edge count, then the edge count. */
  private final int[] offsets;

  /** Each edge in stored order: its input index if it has a weight, and otherwise its source. */
  private final int[] sortedEdges;

  private GraphBlockWriter(UnitEdges edges) {
    this.edges = edges;
    vertexCount = edges.ids().getCount();
    outDegrees = new int[vertexCount];
    offsets = new int[vertexCount + 2];
    sortedEdges = new int[edges.edgeCount()];
  }

  /**
   * Returns the block of {@code edges}, in one segment of {@code allocator}. Equal input gives
   * equal bytes. Temporary arrays take 4 bytes an edge, 20 more a far edge, and 12 a vertex.
   */
  public static MemorySegment encodeBlock(UnitEdges edges, SegmentAllocator allocator) {
    edges.checkBounds();
    GraphBlockWriter writer = new GraphBlockWriter(edges);
    writer.countEdges();
    return writer.writeBlock(writer.sortFarEdges(writer.scatterEdges()), allocator);
  }

  /** Returns the far row count of a {@code block} of {@link #encodeBlock}, from its header. */
  public static int readFarRowCount(MemorySegment block) {
    return BlockHeader.readHeader(block).farRowCount();
  }

  /** Returns the near row of an edge, or the vertex count if the edge is far. */
  private int findRow(int source, long target) {
    long row = target - edges.firstVertex();
    long difference = source - row;
    // A mask, because near and far edges alternate at random.
    long margins =
        row
            | (vertexCount - 1 - row)
            | (difference - Short.MIN_VALUE)
            | (Short.MAX_VALUE - difference);
    int farMask = (int) (margins >> 63);
    return ((int) row & ~farMask) | (vertexCount & farMask);
  }

  private void countEdges() {
    int[] sources = edges.sources();
    long[] targets = edges.targets();
    for (int edge = 0; edge < sortedEdges.length; edge++) {
      outDegrees[sources[edge]]++;
      offsets[findRow(sources[edge], targets[edge]) + 1]++;
    }
    accumulateCounts(offsets);
  }

  static void accumulateCounts(int[] counts) {
    for (int index = 1; index < counts.length; index++) {
      counts[index] += counts[index - 1];
    }
  }

  private int getFarEdgeCount() {
    return sortedEdges.length - offsets[vertexCount];
  }

  /** Fills {@link #sortedEdges}, and returns the far edges' targets, followed by a spare entry. */
  private long[] scatterEdges() {
    int[] sources = edges.sources();
    long[] targets = edges.targets();
    boolean weighted = edges.weights() != null;
    int[] cursors = offsets.clone();
    long[] farTargets = new long[getFarEdgeCount() + 1];
    int farCount = 0;
    for (int edge = 0; edge < sortedEdges.length; edge++) {
      int row = findRow(sources[edge], targets[edge]);
      sortedEdges[cursors[row]++] = weighted ? edge : sources[edge];
      farTargets[farCount] = targets[edge];
      farCount += (vertexCount - 1 - row) >>> 31;
    }
    return farTargets;
  }

  /** Sorts the far edges by {@code farTargets}, and returns those in order, followed by -1. */
  private long[] sortFarEdges(long[] farTargets) {
    int farCount = getFarEdgeCount();
    long[] keys = farTargets;
    long[] nextKeys = new long[keys.length];
    int[] values = Arrays.copyOfRange(sortedEdges, offsets[vertexCount], sortedEdges.length);
    int[] nextValues = new int[farCount];
    long maxTarget = Arrays.stream(keys, 0, farCount).max().orElse(0);
    for (int shift = 0; shift < Long.SIZE && maxTarget >>> shift != 0; shift += DIGIT_BITS) {
      sortByDigit(keys, values, shift, nextKeys, nextValues);
      long[] spareKeys = keys;
      keys = nextKeys;
      nextKeys = spareKeys;
      int[] spareValues = values;
      values = nextValues;
      nextValues = spareValues;
    }
    System.arraycopy(values, 0, sortedEdges, offsets[vertexCount], farCount);
    keys[farCount] = -1;
    return keys;
  }

  private static void sortByDigit(
      long[] keys, int[] values, int shift, long[] sortedKeys, int[] sortedValues) {
    int[] cursors = new int[DIGIT_MASK + 2];
    for (int index = 0; index < values.length; index++) {
      cursors[((int) (keys[index] >>> shift) & DIGIT_MASK) + 1]++;
    }
    accumulateCounts(cursors);
    for (int index = 0; index < values.length; index++) {
      int position = cursors[(int) (keys[index] >>> shift) & DIGIT_MASK]++;
      sortedKeys[position] = keys[index];
      sortedValues[position] = values[index];
    }
  }

  private MemorySegment writeBlock(long[] farTargets, SegmentAllocator allocator) {
    Varints.Writer targetWriter = new Varints.Writer();
    int farRowCount = encodeTargets(farTargets, targetWriter);
    MemorySegment targetBytes = targetWriter.toSegment();
    MemorySegment idBytes = IdCodec.encodeIds(edges.ids());
    BlockHeader header =
        new BlockHeader(
            edges.weights() != null,
            edges.firstVertex(),
            vertexCount,
            offsets[vertexCount],
            getFarEdgeCount(),
            farRowCount,
            (int) targetBytes.byteSize(),
            (int) idBytes.byteSize());
    MemorySegment block = allocator.allocate(header.computeBlockBytes()).fill((byte) 0);
    header.writeHeader(block);
    copyInts(offsets, header.sliceSection(block, Section.NEAR_OFFSETS));
    writeNearSources(header.sliceSection(block, Section.NEAR_SOURCES));
    writeFarSources(farTargets, header.sliceSection(block, Section.FAR_SOURCES));
    writeWeights(header.sliceSection(block, Section.WEIGHTS));
    copyInts(outDegrees, header.sliceSection(block, Section.OUT_DEGREES));
    header.sliceSection(block, Section.FAR_TARGETS).copyFrom(targetBytes);
    header.sliceSection(block, Section.IDS).copyFrom(idBytes);
    return block;
  }

  /** Appends the distinct targets to {@code output}, and returns their count. */
  private static int encodeTargets(long[] farTargets, Varints.Writer output) {
    int rowCount = 0;
    long previousTarget = 0;
    for (int edge = 0; edge + 1 < farTargets.length; edge++) {
      if (farTargets[edge] != farTargets[edge + 1]) {
        output.writeVarint(farTargets[edge] - previousTarget);
        previousTarget = farTargets[edge];
        rowCount++;
      }
    }
    return rowCount;
  }

  private int getSource(int storedEdge) {
    int entry = sortedEdges[storedEdge];
    return edges.weights() == null ? entry : edges.sources()[entry];
  }

  private void writeNearSources(MemorySegment section) {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      for (int edge = offsets[vertex], end = offsets[vertex + 1]; edge != end; edge++) {
        section.setAtIndex(INT16, edge, (short) (getSource(edge) - vertex));
      }
    }
  }

  private void writeFarSources(long[] farTargets, MemorySegment section) {
    int nearCount = offsets[vertexCount];
    for (int edge = 0; edge + 1 < farTargets.length; edge++) {
      long difference = farTargets[edge] ^ farTargets[edge + 1];
      int endBit = (int) ((difference | -difference) >>> 63) << 31;
      section.setAtIndex(INT32, edge, getSource(nearCount + edge) | endBit);
    }
  }

  private void writeWeights(MemorySegment section) {
    double[] weights = edges.weights();
    for (int edge = 0; weights != null && edge < sortedEdges.length; edge++) {
      section.setAtIndex(FLOAT64, edge, weights[sortedEdges[edge]]);
    }
  }

  private static void copyInts(int[] values, MemorySegment section) {
    MemorySegment.copy(values, 0, section, INT32, 0, (int) (section.byteSize() / Integer.BYTES));
  }
}
