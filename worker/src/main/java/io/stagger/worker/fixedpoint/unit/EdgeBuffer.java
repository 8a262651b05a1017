package io.stagger.worker.fixedpoint.unit;

import static io.stagger.worker.dataset.GraphBlock.FLOAT64;
import static io.stagger.worker.dataset.GraphBlock.INT16;
import static io.stagger.worker.dataset.GraphBlock.INT32;

import io.stagger.worker.dataset.GraphBlock;
import java.lang.foreign.MemorySegment;

/**
 * One task's copy of a few of a block's rows. Kernels read arrays and not segments, because a
 * segment access is slow until it is fully compiled. The copy also streams the rows into the cache.
 */
final class EdgeBuffer {
  static final int TILE_VERTICES = 4096;
  static final int MAX_FAR_EDGES = 2048;

  /** The arrays of a buffer, which outlive it without retaining its block. */
  static final class Storage {
    private final int[] nearOffsets = new int[TILE_VERTICES + 1];
    private final int[] farSources = new int[MAX_FAR_EDGES];
    private short[] nearSources = new short[0];
    private double[] weights = new double[0];
  }

  final boolean isWeighted;

  /** The start of each near row of the tile in {@link #nearSources}, then the edge count. */
  final int[] nearOffsets;

  /** Spare elements follow the edges, so that a kernel can load three sources from any offset. */
  short[] nearSources;

  final int[] farSources;

  /** A kernel's temporary value for each far edge. */
  final double[] farTerms = new double[Kernel.CHUNK_EDGES];

  /** The weights of the edges that were loaded last. */
  double[] weights;

  /** The tile: the vertices whose near rows were loaded last. */
  int firstVertex;

  int endVertex;

  private final Storage storage;
  private final GraphBlock block;
  private final MemorySegment storedOffsets;
  private final MemorySegment storedNearSources;
  private final MemorySegment storedFarSources;
  private final MemorySegment storedWeights;

  EdgeBuffer(GraphBlock block, boolean usesWeights, Storage storage) {
    this.storage = storage;
    nearOffsets = storage.nearOffsets;
    nearSources = storage.nearSources;
    farSources = storage.farSources;
    weights = storage.weights;
    this.block = block;
    isWeighted = usesWeights && block.isWeighted();
    storedOffsets = block.getNearOffsets();
    storedNearSources = block.getNearSources();
    storedFarSources = block.getFarSources();
    storedWeights = block.getWeights();
  }

  /** Loads the near rows of the tile that starts at {@code vertex}. */
  void loadTile(int vertex) {
    int rowCount = Math.min(TILE_VERTICES, block.getVertexCount() - vertex);
    firstVertex = vertex;
    endVertex = vertex + rowCount;
    MemorySegment.copy(
        storedOffsets, INT32, (long) Integer.BYTES * vertex, nearOffsets, 0, rowCount + 1);
    int firstEdge = nearOffsets[0];
    for (int row = 0; row <= rowCount; row++) {
      nearOffsets[row] -= firstEdge;
    }
    int edgeCount = nearOffsets[rowCount];
    // Slicing first checks the bounds, so a damaged offset cannot cause a huge allocation.
    MemorySegment sources =
        storedNearSources.asSlice((long) Short.BYTES * firstEdge, (long) Short.BYTES * edgeCount);
    if (nearSources.length < edgeCount + 3) {
      nearSources = new short[edgeCount + edgeCount / 2 + 3];
      storage.nearSources = nearSources;
    }
    MemorySegment.copy(sources, INT16, 0, nearSources, 0, edgeCount);
    loadWeights(firstEdge, edgeCount);
  }

  /** Loads the tile that starts at {@code vertex}, unless the loaded one has that vertex. */
  void includeVertex(int vertex) {
    if (vertex < firstVertex || vertex >= endVertex) {
      loadTile(vertex);
    }
  }

  /** Also empties the tile, whose weights it overwrites. */
  void loadFarEdges(int firstEdge, int edgeCount) {
    endVertex = firstVertex;
    MemorySegment.copy(
        storedFarSources, INT32, (long) Integer.BYTES * firstEdge, farSources, 0, edgeCount);
    loadWeights(block.getNearEdgeCount() + firstEdge, edgeCount);
  }

  private void loadWeights(int firstEdge, int edgeCount) {
    if (isWeighted) {
      if (weights.length < edgeCount) {
        weights = new double[edgeCount + edgeCount / 2];
        storage.weights = weights;
      }
      MemorySegment.copy(
          storedWeights, FLOAT64, (long) Double.BYTES * firstEdge, weights, 0, edgeCount);
    }
  }
}
