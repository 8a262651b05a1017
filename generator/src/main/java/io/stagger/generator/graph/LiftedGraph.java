package io.stagger.generator.graph;

import static io.stagger.generator.graph.Hashing.hashPair;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.api.StaggerException;
import io.stagger.generator.PartFiles;
import io.stagger.generator.graph.LiftLayout.CellCopy;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A web graph of any size whose ranks follow from those of a small base graph: a random lift, in
 * which all copies of each hub are merged into one page.
 *
 * <p>Each base edge has one copy for each copy of its source, and reaches each copy of its target
 * once. The copies of a base vertex, its cell, therefore have equal ranks. Their sum is the base's
 * PageRank with teleport weights proportional to the cell sizes. journal/lifted-graph.md has the
 * proof and the calibration.
 */
public final class LiftedGraph {
  private static final int MIN_BASE_EDGE_COUNT = 100;
  private static final int MAX_BASE_EDGE_COUNT = 128_000_000;
  private static final int CHUNK_EDGE_COUNT = 1 << 15;

  private final GraphShape shape;
  private final int copyCount;
  private final long seed;
  private final long shiftKey;
  private final BaseGraph base;
  private final int[] edgeOffsets;
  private final LiftLayout layout;
  private final VertexIds ids;

  /** Draws the base graph, which takes 8 bytes for each of its edges. */
  public LiftedGraph(GraphShape shape, long edgeCount, int copyCount, long seed) {
    if (copyCount < 1 || copyCount > LiftLayout.MAX_SEGMENT_COUNT || edgeCount % copyCount != 0) {
      throw StaggerException.invalidInput(
          "the copy count of a lift must be from 1 to %d and divide the edge count %d, but is %d"
              .formatted(LiftLayout.MAX_SEGMENT_COUNT, edgeCount, copyCount));
    }
    long baseEdgeCount = edgeCount / copyCount;
    if (baseEdgeCount < MIN_BASE_EDGE_COUNT || baseEdgeCount > MAX_BASE_EDGE_COUNT) {
      throw StaggerException.invalidInput(
          "each copy of a lift must have from %d to %d edges, but %d edges in %d copies give %d"
              .formatted(
                  MIN_BASE_EDGE_COUNT, MAX_BASE_EDGE_COUNT, edgeCount, copyCount, baseEdgeCount));
    }
    this.shape = shape;
    this.copyCount = copyCount;
    this.seed = seed;
    this.shiftKey = hashPair(seed, 3);
    this.base = BaseGraph.drawGraph(shape, (int) baseEdgeCount, seed);
    this.edgeOffsets = base.computeEdgeOffsets();
    this.layout = new LiftLayout(base, copyCount, hashPair(seed, 4));
    this.ids = new VertexIds(shape, hashPair(seed, 1));
  }

  public long getEdgeCount() {
    return (long) base.sources().length * copyCount;
  }

  /** Vertices are numbered from 0, in crawl order, and each has an edge. */
  public long getVertexCount() {
    return layout.getVertexCount();
  }

  public boolean hasUrlIds() {
    return shape == GraphShape.URL;
  }

  /** Returns the source cell of each base edge. */
  public IntBuffer getBaseSources() {
    return IntBuffer.wrap(base.sources()).asReadOnlyBuffer();
  }

  /** Returns the target cell of each base edge. */
  public IntBuffer getBaseTargets() {
    return IntBuffer.wrap(base.targets()).asReadOnlyBuffer();
  }

  /** Returns the number of vertices in each cell. */
  public int[] listCellSizes() {
    return IntStream.range(0, base.getCellCount())
        .map(cell -> isHub(cell) ? 1 : copyCount)
        .toArray();
  }

  public int findCell(long vertex) {
    return layout.findCellCopy(vertex).cell();
  }

  /** Returns the vertex that has the integer {@code id}, or -1. */
  public long findVertex(long id) {
    long vertex = ids.decodeInteger(id);
    return vertex >= 0 && vertex < getVertexCount() ? vertex : -1;
  }

  /** Returns the vertex that has the id {@code url}, or -1. */
  public long findVertex(String url) {
    long vertex = ids.decodeUrl(url);
    return vertex >= 0 && vertex < getVertexCount() && formatId(vertex).equals(url) ? vertex : -1;
  }

  /** Returns the id of {@code vertex}, as the files have it. */
  public String formatId(long vertex) {
    CellCopy page = layout.findCellCopy(vertex);
    return appendId(new StringBuilder(), page.cell(), page.copy()).toString();
  }

  /** The concatenated files depend only on the arguments of the constructor. */
  public PartFiles createPartFiles() {
    if (shape == GraphShape.HASHED) {
      return new PartFiles(
          "tsv", getEdgeCount(), CHUNK_EDGE_COUNT, _ -> new byte[0], this::formatShuffledEdges);
    }
    int chunkPageCount = (int) (CHUNK_EDGE_COUNT * getVertexCount() / getEdgeCount());
    return new PartFiles(
        "tsv", getVertexCount(), chunkPageCount, _ -> new byte[0], this::formatPages);
  }

  private byte[] formatPages(long firstVertex, long endVertex) {
    StringBuilder text = new StringBuilder(CHUNK_EDGE_COUNT * (hasUrlIds() ? 128 : 28));
    for (long vertex = firstVertex; vertex < endVertex; vertex++) {
      CellCopy page = layout.findCellCopy(vertex);
      int cell = page.cell();
      int endCopy = isHub(cell) ? copyCount : page.copy() + 1;
      String source = appendId(new StringBuilder(), cell, page.copy()).append('\t').toString();
      for (int copy = page.copy(); copy < endCopy; copy++) {
        for (int edge = edgeOffsets[cell]; edge < edgeOffsets[cell + 1]; edge++) {
          int target = base.targets()[edge];
          int shift =
              shape == GraphShape.RANDOM
                  ? drawShift(edge)
                  : drawHostShift(base.hosts()[cell], base.hosts()[target]);
          appendId(text.append(source), target, shiftCopy(copy, shift)).append('\n');
        }
      }
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  // Each table is read in a short loop of its own, so that the cache misses of many lines overlap.
  private byte[] formatShuffledEdges(long firstLine, long endLine) {
    int lineCount = (int) (endLine - firstLine);
    int[] edges = new int[lineCount];
    int[] copies = new int[lineCount];
    for (int line = 0; line < lineCount; line++) {
      long liftedEdge = Hashing.permuteIndex(firstLine + line, getEdgeCount(), ids.key());
      edges[line] = (int) (liftedEdge / copyCount);
      copies[line] = (int) (liftedEdge % copyCount);
    }
    int[] sourceCells = gatherValues(base.sources(), edges);
    int[] targetCells = gatherValues(base.targets(), edges);
    int[] sourceHosts = gatherValues(base.hosts(), sourceCells);
    int[] targetHosts = gatherValues(base.hosts(), targetCells);
    long[] sources = getVertices(sourceCells, copies);
    for (int line = 0; line < lineCount; line++) {
      copies[line] = shiftCopy(copies[line], drawHostShift(sourceHosts[line], targetHosts[line]));
    }
    long[] targets = getVertices(targetCells, copies);
    StringBuilder text = new StringBuilder(lineCount * 40);
    for (int line = 0; line < lineCount; line++) {
      text.append(ids.encodeInteger(sources[line])).append('\t');
      text.append(ids.encodeInteger(targets[line])).append('\n');
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private static int[] gatherValues(int[] table, int[] indexes) {
    int[] values = new int[indexes.length];
    Arrays.setAll(values, index -> table[indexes[index]]);
    return values;
  }

  private long[] getVertices(int[] cells, int[] copies) {
    long[] vertices = new long[cells.length];
    Arrays.setAll(vertices, index -> layout.getVertex(cells[index], copies[index]));
    return vertices;
  }

  private int shiftCopy(int copy, int shift) {
    return copy + shift < copyCount ? copy + shift : copy + shift - copyCount;
  }

  /**
   * Returns the distance in [0, copyCount] from the source's copy to the target's. It depends only
   * on the two hosts, so a host keeps its partners. The opposite direction has the opposite shift,
   * so pages that link only to each other on two hosts remain a small closed set.
   */
  private int drawHostShift(long sourceHost, long targetHost) {
    if (sourceHost == targetHost) {
      return 0;
    }
    return sourceHost < targetHost
        ? drawShift(sourceHost << 32 | targetHost)
        : copyCount - drawShift(targetHost << 32 | sourceHost);
  }

  private int drawShift(long item) {
    return (int) Math.unsignedMultiplyHigh(hashPair(shiftKey, item), copyCount);
  }

  private StringBuilder appendId(StringBuilder text, int cell, int copy) {
    long vertex = layout.getVertex(cell, copy);
    if (!hasUrlIds()) {
      return text.append(ids.encodeInteger(vertex));
    }
    return ids.appendUrl(
        text, (long) base.hosts()[cell] * copyCount + (isHub(cell) ? 0 : copy), vertex);
  }

  private boolean isHub(int cell) {
    return cell >= base.firstHub();
  }

  /** Returns the options of {@code stagger generate graph} that give this graph. */
  @Override
  public String toString() {
    return "--edges %d --lift %d --shape %s --seed %d"
        .formatted(getEdgeCount(), copyCount, shape.name().toLowerCase(Locale.ROOT), seed);
  }
}
