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
   * Opens the block of unit {@code index} of {@code graph}, and validates all but its ids, in time
   * proportional to its edges.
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

  private void validateEdges() {
    int[] degrees = new int[getVertexCount()];
    countNearSources(degrees);
    countFarSources(degrees);
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      checkEqual("an out-degree in a graph block", getOutDegree(vertex), degrees[vertex]);
    }
    long[] _ = readFarTargets();
  }

  private void countNearSources(int[] degrees) {
    MemorySegment offsets = getNearOffsets();
    MemorySegment sources = getNearSources();
    int edgeCount = getNearEdgeCount();
    checkEqual("graph block's first near offset", offsets.get(INT32, 0), 0);
    int edge = 0;
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      int end = offsets.getAtIndex(INT32, vertex + 1L);
      checkRange("a near offset in a graph block", end, edge, edgeCount);
      for (; edge != end; edge++) {
        int source = vertex + sources.getAtIndex(INT16, edge);
        checkRange("a near source in a graph block", source, 0, degrees.length - 1);
        degrees[source]++;
      }
    }
    checkEqual("graph block's last near offset", edge, edgeCount);
    checkEqual("graph block's near padding", sources.get(INT64, (long) Short.BYTES * edge), 0);
  }

  private void countFarSources(int[] degrees) {
    MemorySegment sources = getFarSources();
    int edgeCount = getFarEdgeCount();
    int rowCount = 0;
    int endBit = 1;
    for (int edge = 0; edge < edgeCount; edge++) {
      int entry = sources.getAtIndex(INT32, edge);
      int source = entry & Integer.MAX_VALUE;
      checkRange("a far source in a graph block", source, 0, degrees.length - 1);
      degrees[source]++;
      endBit = entry >>> 31;
      rowCount += endBit;
    }
    checkEqual("the end bit of a graph block's last far source", endBit, 1);
    checkEqual("graph block's end bit count", rowCount, getFarRowCount());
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

  /** Returns the global index of each far row's target, strictly ascending. */
  public long[] readFarTargets() {
    Varints.Reader reader =
        new Varints.Reader("far targets", header.sliceSection(block, Section.FAR_TARGETS));
    long[] targets = new long[getFarRowCount()];
    long target = 0;
    for (int row = 0; row < targets.length; row++) {
      target += reader.readBounded("a gap", Math.min(row, 1), graphVertexCount - 1 - target);
      targets[row] = target;
    }
    reader.checkEnd();
    return targets;
  }

  /** Throws {@link IllegalArgumentException} if the ids are malformed. */
  @Override
  public VertexIds readIds() {
    return IdCodec.decodeIds(header.sliceSection(block, Section.IDS), getVertexCount());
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
