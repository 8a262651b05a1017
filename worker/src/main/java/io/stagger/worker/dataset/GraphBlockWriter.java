package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.GraphBlock.FLOAT64;
import static io.stagger.worker.dataset.GraphBlock.INT16;
import static io.stagger.worker.dataset.GraphBlock.INT32;

import io.stagger.api.graph.VertexIds;
import io.stagger.worker.dataset.BlockHeader.Section;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes units as graph block 2, one after another, and reuses its arrays: 4 bytes a near edge, 20
 * a far edge and 24 a vertex. A counting sort orders the near edges, and a radix sort the far ones.
 * Both are stable, so a row keeps the input order, and equal input gives equal bytes.
 */
public final class GraphBlockWriter {
  private final PairSorter sorter = new PairSorter();
  private final Varints.Writer targetWriter = new Varints.Writer();

  private long firstVertex;
  private int vertexCount;
  private int edgeCount;
  private boolean weighted;
  private int[] outDegrees = IntArrays.EMPTY_ARRAY;

  /** The length of each near row, from index 2. The sort turns them into offsets from index 0. */
  private int[] rowOffsets = IntArrays.EMPTY_ARRAY;

  // The near edges in input order. A run is a source, and the end of its consecutive edges.
  private int runCount;
  private int[] runSources = IntArrays.EMPTY_ARRAY;
  private int[] runEnds = IntArrays.EMPTY_ARRAY;
  private int nearCount;
  private short[] nearDifferences = ShortArrays.EMPTY_ARRAY;
  private double[] nearWeights = DoubleArrays.EMPTY_ARRAY;
  private short[] sortedDifferences = ShortArrays.EMPTY_ARRAY;

  private int farCount;
  private long[] farTargets = LongArrays.EMPTY_ARRAY;
  private int[] farSources = IntArrays.EMPTY_ARRAY;
  private double[] farWeights = DoubleArrays.EMPTY_ARRAY;

  /** Returns the block of {@code edges}, in one segment of {@code allocator}. */
  public static MemorySegment encodeBlock(UnitEdges edges, SegmentAllocator allocator) {
    edges.checkBounds();
    GraphBlockWriter writer = new GraphBlockWriter();
    writer.startUnit(
        edges.firstVertex(), edges.ids().getCount(), edges.edgeCount(), edges.weights() != null);
    int[] sources = new int[1024];
    int[] offsets = new int[sources.length + 1];
    for (int edge = 0; edge < edges.edgeCount(); ) {
      int count = 0;
      for (offsets[0] = edge; count < sources.length && edge < edges.edgeCount(); count++) {
        sources[count] = edges.sources()[edge];
        do {
          edge++;
        } while (edge < edges.edgeCount() && edges.sources()[edge] == sources[count]);
        offsets[count + 1] = edge;
      }
      writer.addRuns(sources, offsets, 0, count, edges.targets(), edges.weights());
    }
    return writer.finishUnit(edges.ids(), allocator);
  }

  /** Returns the far row count of a {@code block} of this class, from its header. */
  public static int readFarRowCount(MemorySegment block) {
    return BlockHeader.readHeader(block).farRowCount();
  }

  static void accumulateCounts(int[] counts, int length) {
    for (int index = 1, sum = counts[0]; index < length; index++) {
      sum += counts[index];
      counts[index] = sum;
    }
  }

  /** Starts a unit with at most {@code edgeCount} edges, and discards an unfinished one. */
  public void startUnit(long firstVertex, int vertexCount, int edgeCount, boolean weighted) {
    this.firstVertex = firstVertex;
    this.vertexCount = vertexCount;
    this.edgeCount = edgeCount;
    this.weighted = weighted;
    runCount = 0;
    nearCount = 0;
    farCount = 0;
    outDegrees = IntArrays.grow(outDegrees, vertexCount, 0);
    Arrays.fill(outDegrees, 0, vertexCount, 0);
    rowOffsets = IntArrays.grow(rowOffsets, vertexCount + 2, 0);
    Arrays.fill(rowOffsets, 0, vertexCount + 2, 0);
    nearDifferences = ShortArrays.grow(nearDifferences, edgeCount, 0);
  }

  /**
   * Adds the runs from {@code fromRun} to {@code toRun}, exclusive. This is fastest if nearly all
   * of their edges are near, or nearly all are far.
   *
   * @param sources the local index of each run's source
   * @param offsets the first of {@code targets} and {@code weights} of each run, and their end
   * @param targets global indexes
   * @param weights ignored unless the unit is weighted
   */
  public void addRuns(
      int[] sources,
      int[] offsets,
      int fromRun,
      int toRun,
      long[] targets,
      double @Nullable [] weights) {
    runSources = IntArrays.grow(runSources, runCount + toRun - fromRun);
    runEnds = IntArrays.grow(runEnds, runCount + toRun - fromRun);
    reserveFarEdges(farCount + offsets[toRun] - offsets[fromRun]);
    if (weighted && weights != null) {
      splitWeights(sources, offsets, fromRun, toRun, targets, weights);
    }
    splitEdges(sources, offsets, fromRun, toRun, targets);
  }

  public int getEdgeCount() {
    return nearCount + farCount;
  }

  /** Counts the edges so far whose target is outside an interval that contains this unit. */
  public long countEdgesOutside(long fromVertex, long toVertex) {
    long count = 0;
    for (int edge = 0; edge < farCount; edge++) {
      count += ((farTargets[edge] - fromVertex) | (toVertex - 1 - farTargets[edge])) >>> 63;
    }
    return count;
  }

  /** Returns the block, in one segment of {@code allocator}. */
  public MemorySegment finishUnit(VertexIds ids, SegmentAllocator allocator) {
    int[] farOrder = sortFarEdges();
    int farRowCount = markFarRows();
    targetWriter.clearBytes();
    targetWriter.writeDifferences(farTargets, farRowCount);
    MemorySegment targetBytes = targetWriter.toSegment();
    // The block of a weighted vertex with very many edges needs this memory.
    farTargets = weighted ? LongArrays.EMPTY_ARRAY : farTargets;
    MemorySegment idBytes = IdCodec.encodeIds(ids);
    BlockHeader header =
        new BlockHeader(
            weighted,
            firstVertex,
            vertexCount,
            nearCount,
            farCount,
            farRowCount,
            (int) targetBytes.byteSize(),
            (int) idBytes.byteSize());
    MemorySegment block = allocator.allocate(header.computeBlockBytes()).fill((byte) 0);
    header.writeHeader(block);
    accumulateCounts(rowOffsets, vertexCount + 2);
    if (weighted) {
      writeWeights(farOrder, header.sliceSection(block, Section.WEIGHTS));
    }
    sortNearEdges();
    copyInts(rowOffsets, header.sliceSection(block, Section.NEAR_OFFSETS));
    MemorySegment nearSources = header.sliceSection(block, Section.NEAR_SOURCES);
    MemorySegment.copy(sortedDifferences, 0, nearSources, INT16, 0, nearCount);
    copyInts(farSources, header.sliceSection(block, Section.FAR_SOURCES));
    copyInts(outDegrees, header.sliceSection(block, Section.OUT_DEGREES));
    header.sliceSection(block, Section.FAR_TARGETS).copyFrom(targetBytes);
    header.sliceSection(block, Section.IDS).copyFrom(idBytes);
    return block;
  }

  /** Has one branch, so that a unit's first far edge of either kind deoptimizes no caller. */
  private static boolean isNear(int source, long row, int vertexCount) {
    long difference = source - row;
    return (row
            | (vertexCount - 1 - row)
            | (difference - Short.MIN_VALUE)
            | (Short.MAX_VALUE - difference))
        >= 0;
  }

  /** Large arrays get their final size at once, because a copy would need both in the heap. */
  private void reserveFarEdges(int count) {
    if (count > farTargets.length
        || count > farSources.length
        || (weighted && count > farWeights.length)) {
      int capacity = count > edgeCount / 4 ? edgeCount : count + count / 2;
      farTargets = LongArrays.ensureCapacity(farTargets, capacity, farCount);
      farSources = IntArrays.ensureCapacity(farSources, capacity, farCount);
      farWeights = weighted ? DoubleArrays.ensureCapacity(farWeights, capacity) : farWeights;
    }
  }

  private void splitEdges(int[] sources, int[] offsets, int fromRun, int toRun, long[] targets) {
    // The compiler keeps local copies in registers.
    long first = firstVertex;
    int rowCount = vertexCount;
    int[] rowLengths = rowOffsets;
    short[] differences = nearDifferences;
    int near = nearCount;
    int far = farCount;
    for (int run = fromRun, edge = offsets[run]; run < toRun; run++) {
      int source = sources[run];
      int end = offsets[run + 1];
      int firstNear = near;
      outDegrees[source] += end - edge;
      for (; edge != end; edge++) {
        long row = targets[edge] - first;
        if (isNear(source, row, rowCount)) {
          differences[near++] = (short) (source - (int) row);
          rowLengths[(int) row + 2]++;
        } else {
          farTargets[far] = row + first;
          farSources[far++] = source;
        }
      }
      runSources[runCount] = source;
      runEnds[runCount] = near;
      runCount += (firstNear - near) >>> 31;
    }
    nearCount = near;
    farCount = far;
  }

  private void splitWeights(
      int[] sources, int[] offsets, int fromRun, int toRun, long[] targets, double[] weights) {
    int near = nearCount;
    int far = farCount;
    for (int run = fromRun; run < toRun; run++) {
      for (int edge = offsets[run]; edge < offsets[run + 1]; edge++) {
        if (isNear(sources[run], targets[edge] - firstVertex, vertexCount)) {
          nearWeights = DoubleArrays.grow(nearWeights, near + 1);
          nearWeights[near++] = weights[edge];
        } else {
          farWeights[far++] = weights[edge];
        }
      }
    }
  }

  /** Returns the input index of each sorted edge if the unit is weighted, and otherwise nothing. */
  private int[] sortFarEdges() {
    if (!weighted) {
      sorter.sortPairs(farTargets, farSources, farCount);
      return IntArrays.EMPTY_ARRAY;
    }
    int[] order = new int[farCount];
    Arrays.setAll(order, edge -> edge);
    new PairSorter().sortPairs(farTargets, order, farCount);
    int[] sources = farSources;
    farSources = new int[farCount];
    Arrays.setAll(farSources, edge -> sources[order[edge]]);
    return order;
  }

  /**
   * Sets the sign bit of each row's last source, moves the rows' targets to the start of {@link
   * #farTargets}, and returns their count. Has no branch on the unpredictable end of a row.
   */
  private int markFarRows() {
    if (farCount == 0) {
      return 0;
    }
    long[] targets = farTargets;
    int[] sources = farSources;
    int lastRow = 0;
    long target = targets[0];
    for (int edge = 1; edge < farCount; edge++) {
      int startsRow = (int) ((target - targets[edge]) >>> 63);
      target = targets[edge];
      sources[edge - 1] |= startsRow << 31;
      lastRow += startsRow;
      targets[lastRow] = target;
    }
    sources[farCount - 1] |= Integer.MIN_VALUE;
    return lastRow + 1;
  }

  private void sortNearEdges() {
    sortedDifferences = ShortArrays.grow(sortedDifferences, nearCount, 0);
    short[] input = nearDifferences;
    short[] output = sortedDifferences;
    int[] cursors = rowOffsets;
    for (int run = 0, edge = 0; run < runCount; run++) {
      int base = runSources[run] + 1;
      for (int end = runEnds[run]; edge != end; edge++) {
        short difference = input[edge];
        output[cursors[base - difference]++] = difference;
      }
    }
  }

  private void writeWeights(int[] farOrder, MemorySegment section) {
    int[] cursors = Arrays.copyOfRange(rowOffsets, 1, vertexCount + 1);
    for (int run = 0, edge = 0; run < runCount; run++) {
      for (; edge != runEnds[run]; edge++) {
        int row = runSources[run] - nearDifferences[edge];
        section.setAtIndex(FLOAT64, cursors[row]++, nearWeights[edge]);
      }
    }
    for (int edge = 0; edge < farCount; edge++) {
      section.setAtIndex(FLOAT64, (long) nearCount + edge, farWeights[farOrder[edge]]);
    }
  }

  private static void copyInts(int[] values, MemorySegment section) {
    MemorySegment.copy(values, 0, section, INT32, 0, (int) (section.byteSize() / Integer.BYTES));
  }
}
