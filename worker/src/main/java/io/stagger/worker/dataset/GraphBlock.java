package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.BlockHeader.checkEqual;
import static io.stagger.worker.dataset.BlockHeader.checkRange;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphUnit;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.dataset.BlockHeader.Section;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.foreign.ValueLayout;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A validated view of graph block 2 that copies nothing. Kernels read the section segments, whose
 * layout the package describes. A mapped file can change after validation, so the caller still
 * verifies its checksums before a result counts. Thread-safe.
 */
public final class GraphBlock implements GraphUnit {
  public static final ValueLayout.OfShort INT16 =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfInt INT32 =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfLong INT64 =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfDouble FLOAT64 =
      ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(LITTLE_ENDIAN);

  /** Loops read copies of this many elements, because a segment is slow until it is compiled. */
  private static final int CHUNK_LENGTH = 4096;

  private final MemorySegment block;
  private final BlockHeader header;
  private final int index;
  private final long graphVertexCount;
  private final MemorySegment outDegrees;

  private GraphBlock(MemorySegment block, int index, long graphVertexCount) {
    this.block = block.asReadOnly();
    this.index = index;
    this.graphVertexCount = graphVertexCount;
    header = BlockHeader.readHeader(block);
    outDegrees = header.sliceSection(this.block, Section.OUT_DEGREES);
  }

  /**
   * Opens the block of unit {@code index} of {@code graph}, and validates all but its ids and far
   * targets, which are validated when they are read.
   *
   * @param conversionAllocator supplies the memory into which a version 1 block is converted
   * @throws IllegalArgumentException if the block is malformed or belongs to another unit
   */
  public static GraphBlock openBlock(
      MemorySegment content,
      StoredGraphMetadata graph,
      int index,
      SegmentAllocator conversionAllocator) {
    MemorySegment block =
        BlockHeader.readVersion("graph block", content) == 1
            ? GraphBlockWriter.encodeBlock(
                Version1Converter.listEdges(GraphBlockCodec.decodePartition(content)),
                conversionAllocator)
            : content;
    GraphBlock unit = new GraphBlock(block, index, graph.getVertexCount());
    checkEqual("graph block's first vertex", unit.getFirstVertex(), graph.firstVertices()[index]);
    checkEqual(
        "graph block's vertex count", unit.getVertexCount(), graph.getUnitVertexCount(index));
    checkEqual("graph block's weight flag", unit.isWeighted() ? 1 : 0, graph.weighted() ? 1 : 0);
    unit.validateEdges();
    return unit;
  }

  /**
   * Checks that the edges and the out-degrees give the same count and sum of sources. A count for
   * each vertex would cost several sweeps, and the block's checksum already detects damage.
   */
  private void validateEdges() {
    int[] degrees = outDegrees.toArray(INT32);
    long edgeCount = 0;
    long sourceSum = 0;
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      checkRange("an out-degree in a graph block", degrees[vertex], 0, Integer.MAX_VALUE);
      edgeCount += degrees[vertex];
      sourceSum += (long) vertex * degrees[vertex];
    }
    long edgeSourceSum = sumNearTargets() + sumNearDifferences() + sumFarSources();
    checkEqual("the sum of the out-degrees in a graph block", edgeCount, getEdgeCount());
    checkEqual("the sum of the sources by out-degree in a graph block", sourceSum, edgeSourceSum);
  }

  private long sumNearTargets() {
    int[] offsets = getNearOffsets().toArray(INT32);
    int edgeCount = getNearEdgeCount();
    checkEqual("graph block's first near offset", offsets[0], 0);
    long sum = 0;
    for (int vertex = 0; vertex < offsets.length - 1; vertex++) {
      checkRange("a near offset in a graph block", offsets[vertex + 1], offsets[vertex], edgeCount);
      sum += (long) vertex * (offsets[vertex + 1] - offsets[vertex]);
    }
    checkEqual("graph block's last near offset", offsets[offsets.length - 1], edgeCount);
    return sum;
  }

  private long sumNearDifferences() {
    MemorySegment sources = getNearSources();
    int edgeCount = getNearEdgeCount();
    checkEqual("graph block's near padding", sources.get(INT64, (long) Short.BYTES * edgeCount), 0);
    short[] chunk = new short[CHUNK_LENGTH];
    long sum = 0;
    for (int edge = 0, count; edge < edgeCount; edge += count) {
      count = Math.min(CHUNK_LENGTH, edgeCount - edge);
      MemorySegment.copy(sources, INT16, (long) Short.BYTES * edge, chunk, 0, count);
      sum += sumShorts(chunk, count);
    }
    return sum;
  }

  private static int sumShorts(short[] values, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += values[index];
    }
    return sum;
  }

  private long sumFarSources() {
    MemorySegment sources = getFarSources();
    int edgeCount = getFarEdgeCount();
    int[] chunk = new int[CHUNK_LENGTH];
    long sum = 0;
    int rowCount = 0;
    int lastEntry = -1;
    for (int edge = 0, count; edge < edgeCount; edge += count) {
      count = Math.min(CHUNK_LENGTH, edgeCount - edge);
      MemorySegment.copy(sources, INT32, (long) Integer.BYTES * edge, chunk, 0, count);
      sum += sumSources(chunk, count);
      rowCount += countEndBits(chunk, count);
      lastEntry = chunk[count - 1];
    }
    checkEqual("the end bit of a graph block's last far source", lastEntry >>> 31, 1);
    checkEqual("graph block's end bit count", rowCount, getFarRowCount());
    return sum;
  }

  private static long sumSources(int[] entries, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += entries[index] & Integer.MAX_VALUE;
    }
    return sum;
  }

  private static int countEndBits(int[] entries, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += entries[index] >>> 31;
    }
    return sum;
  }

  @Override
  public int getIndex() {
    return index;
  }

  @Override
  public long getFirstVertex() {
    return header.firstVertex();
  }

  @Override
  public int getVertexCount() {
    return header.vertexCount();
  }

  @Override
  public int getEdgeCount() {
    return header.getEdgeCount();
  }

  public int getNearEdgeCount() {
    return header.nearEdgeCount();
  }

  public int getFarEdgeCount() {
    return header.farEdgeCount();
  }

  public int getFarRowCount() {
    return header.farRowCount();
  }

  public boolean isWeighted() {
    return header.weighted();
  }

  @Override
  public int getOutDegree(int vertex) {
    return outDegrees.getAtIndex(INT32, vertex);
  }

  /** Returns the {@link #INT32} out-degree of each vertex. */
  public MemorySegment getOutDegrees() {
    return outDegrees;
  }

  /** Returns the {@link #INT32} start of each near row, followed by the near edge count. */
  public MemorySegment getNearOffsets() {
    return header.sliceSection(block, Section.NEAR_OFFSETS);
  }

  /** Returns the {@link #INT16} source minus target of each near edge, followed by four zeros. */
  public MemorySegment getNearSources() {
    return header.sliceSection(block, Section.NEAR_SOURCES);
  }

  /** Returns the {@link #INT32} source of each far edge. The sign bit ends a row. */
  public MemorySegment getFarSources() {
    return header.sliceSection(block, Section.FAR_SOURCES);
  }

  /** Returns the {@link #FLOAT64} weights of the near and then the far edges, or no bytes. */
  public MemorySegment getWeights() {
    return header.sliceSection(block, Section.WEIGHTS);
  }

  /**
   * Returns the global index of each far row's target, strictly ascending.
   *
   * @throws IllegalArgumentException if the targets are malformed
   */
  public long[] readFarTargets() {
    long[] targets = new long[getFarRowCount()];
    visitFarTargets(
        (firstRow, chunk, count) -> System.arraycopy(chunk, 0, targets, firstRow, count));
    return targets;
  }

  /** As {@link #readFarTargets()} for the ascending {@code rows}. */
  public long[] readFarTargets(int[] rows) {
    long[] targets = new long[rows.length];
    int[] cursor = {0};
    visitFarTargets((firstRow, chunk, count) -> {
      for (; cursor[0] < rows.length && rows[cursor[0]] < firstRow + count; cursor[0]++) {
        targets[cursor[0]] = chunk[rows[cursor[0]] - firstRow];
      }
    });
    return targets;
  }

  /** Receives the targets of {@code count} consecutive far rows, in a reused array. */
  public interface TargetConsumer {
    void acceptTargets(int firstRow, long[] targets, int count);
  }

  /** As {@link #readFarTargets()}, in chunks. */
  public void visitFarTargets(TargetConsumer consumer) {
    Varints.Reader reader =
        new Varints.Reader("far targets", header.sliceSection(block, Section.FAR_TARGETS));
    long[] chunk = new long[CHUNK_LENGTH];
    long previous = 0;
    for (int row = 0, count; row < getFarRowCount(); row += count) {
      count = Math.min(CHUNK_LENGTH, getFarRowCount() - row);
      reader.readVarints(chunk, 0, count);
      previous = accumulateGaps(chunk, count, row, previous);
      consumer.acceptTargets(row, chunk, count);
    }
    reader.checkEnd();
  }

  /** Replaces the first {@code count} gaps by their targets, and returns the last of these. */
  private long accumulateGaps(long[] gaps, int count, int firstRow, long previous) {
    long target = previous;
    for (int index = 0; index < count; index++) {
      checkRange(
          "a gap in a graph block's far targets",
          gaps[index],
          Math.min(firstRow + index, 1),
          graphVertexCount - 1 - target);
      target += gaps[index];
      gaps[index] = target;
    }
    return target;
  }

  /** Throws {@link IllegalArgumentException} if the ids are malformed. */
  @Override
  public VertexIds readIds() {
    return IdCodec.decodeIds(header.sliceSection(block, Section.IDS), getVertexCount());
  }

  /** Returns the size of the result of {@link #readIds}, without decoding them. */
  public long readIdBytes() {
    return IdCodec.readDecodedBytes(header.sliceSection(block, Section.IDS), getVertexCount());
  }

  @Override
  public int[] readSources() {
    MemorySegment offsets = getNearOffsets();
    MemorySegment nearSources = getNearSources();
    int[] sources = new int[getEdgeCount()];
    int edge = 0;
    for (int vertex = 0; vertex < getVertexCount(); vertex++) {
      for (int end = offsets.getAtIndex(INT32, vertex + 1L); edge < end; edge++) {
        sources[edge] = vertex + nearSources.getAtIndex(INT16, edge);
      }
    }
    MemorySegment.copy(getFarSources(), INT32, 0, sources, edge, getFarEdgeCount());
    for (; edge < sources.length; edge++) {
      sources[edge] &= Integer.MAX_VALUE;
    }
    return sources;
  }

  @Override
  public double @Nullable [] readWeights() {
    return isWeighted() ? getWeights().toArray(FLOAT64) : null;
  }

  /**
   * Returns a copy of this weighted unit that has {@code weights}, such as a job's transformed
   * ones.
   */
  public GraphBlock replaceWeights(double[] weights, SegmentAllocator allocator) {
    checkEqual("the length of weights", weights.length, getWeights().byteSize() / Double.BYTES);
    MemorySegment copy = allocator.allocate(block.byteSize()).copyFrom(block);
    MemorySegment.copy(
        weights, 0, header.sliceSection(copy, Section.WEIGHTS), FLOAT64, 0, weights.length);
    return new GraphBlock(copy, index, graphVertexCount);
  }

  /**
   * Returns this unit if it is a view of {@code content}. Otherwise passes its own bytes to {@code
   * store}, and returns a view of the equal bytes that it gets back.
   */
  public GraphBlock storeIfCopied(MemorySegment content, UnaryOperator<MemorySegment> store) {
    return block.asOverlappingSlice(content).isPresent()
        ? this
        : new GraphBlock(store.apply(block), index, graphVertexCount);
  }

  /** Returns the global index of each edge's target, in the order of {@link #readSources}. */
  long[] readTargets() {
    MemorySegment offsets = getNearOffsets();
    MemorySegment farSources = getFarSources();
    long[] targets = new long[getEdgeCount()];
    int edge = 0;
    for (int vertex = 0; vertex < getVertexCount(); vertex++) {
      for (int end = offsets.getAtIndex(INT32, vertex + 1L); edge < end; edge++) {
        targets[edge] = getFirstVertex() + vertex;
      }
    }
    long[] farTargets = readFarTargets();
    for (int farEdge = 0, row = 0; farEdge < getFarEdgeCount(); farEdge++) {
      targets[edge + farEdge] = farTargets[row];
      row += farSources.getAtIndex(INT32, farEdge) >>> 31;
    }
    return targets;
  }
}
