package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.phases.CollectPhase.CHUNK_EDGE_COUNT;

import io.stagger.worker.dataset.UnitEdges;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assembles the edges of one unit from its slices and from the chunks of their targets. */
record UnitReader(RangePlan plan, UnitCut cut, int unit) {
  private static final int COLUMN_COUNT = 4;

  /**
   * Returns equally many inputs for the slices, their ranges' indexes, the targets and the weights.
   */
  List<InputRange> listInputs() {
    int firstSlice = cut.firstSlices()[unit];
    int endSlice = cut.firstSlices()[unit + 1];
    int firstChunk = cut.firstEdges()[unit] / CHUNK_EDGE_COUNT;
    int endChunk = Math.ceilDiv(cut.firstEdges()[unit + 1], CHUNK_EDGE_COUNT);
    return Stream.of(
            cut.listPieces(unit, ResolvePhase.NAME, ResolvePhase.SLICES, firstSlice, endSlice),
            cut.listPieces(unit, ResolvePhase.NAME, ResolvePhase.VERTEX_BY_NUMBER, 0, 1),
            cut.listPieces(unit, CollectPhase.NAME, CollectPhase.TARGETS, firstChunk, endChunk),
            cut.listPieces(unit, CollectPhase.NAME, CollectPhase.WEIGHTS, firstChunk, endChunk))
        .flatMap(List::stream)
        .toList();
  }

  UnitEdges readEdges(TaskContext context) {
    IdPool pool = plan.createPool();
    long firstVertex = cut.firstVertices()[unit];
    long[] ids = new long[(int) (cut.firstVertices()[unit + 1] - firstVertex)];
    int[] degrees = new int[ids.length];
    int start = 0;
    for (Piece slice : listPieces(context, 0)) {
      PieceReader reader = new PieceReader(slice);
      int end = start + reader.readInt();
      pool.readIds(reader, ids, start, end);
      reader.readInts(degrees, start, end);
      start = end;
    }
    int[] sources = expandSources(degrees);
    long[] targets = new long[sources.length];
    double[] weights = plan.getSettings().weighted() ? new double[sources.length] : null;
    readChunks(context, targets, weights);
    return new UnitEdges(
        firstVertex,
        pool.toVertexIds(ids, plan.isUnsigned()),
        sources.length,
        sources,
        targets,
        weights);
  }

  private List<Piece> listPieces(TaskContext context, int column) {
    int inputCount = listInputs().size() / COLUMN_COUNT;
    return PageCodec.listPieces(context, column * inputCount, (column + 1) * inputCount);
  }

  private static int[] expandSources(int[] degrees) {
    int[] sources = new int[Arrays.stream(degrees).sum()];
    for (int vertex = 0, edge = 0; vertex < degrees.length; edge += degrees[vertex++]) {
      Arrays.fill(sources, edge, edge + degrees[vertex], vertex);
    }
    return sources;
  }

  /** The first chunk may start before the unit's edges, and the last may end after them. */
  private void readChunks(TaskContext context, long[] targets, double @Nullable [] weights) {
    Iterator<Piece> tables = listPieces(context, 1).iterator();
    Iterator<Piece> weightChunks = listPieces(context, 3).iterator();
    long[] numbers = new long[CHUNK_EDGE_COUNT];
    double[] chunkWeights = new double[weights == null ? 0 : CHUNK_EDGE_COUNT];
    long[] vertexByNumber = new long[0];
    int range = -1;
    int edge = 0;
    for (Piece chunk : listPieces(context, 2)) {
      while (range != chunk.task()) {
        Piece table = tables.next();
        range = table.task();
        vertexByNumber = new PieceReader(table).readLongArray();
      }
      PieceReader reader = new PieceReader(chunk);
      int chunkCount = reader.readInt();
      reader.readLongs(numbers, 0, chunkCount);
      int firstEdge = range == cut.firstRanges()[unit] ? cut.firstEdges()[unit] : 0;
      int from = Math.max(0, firstEdge - chunk.partition() * CHUNK_EDGE_COUNT);
      int count = Math.min(chunkCount - from, targets.length - edge);
      gatherVertices(vertexByNumber, numbers, from, targets, edge, count);
      if (weights != null) {
        new PieceReader(weightChunks.next()).readDoubles(chunkWeights, 0, chunkCount);
        System.arraycopy(chunkWeights, from, weights, edge, count);
      }
      edge += count;
    }
  }

  private static void gatherVertices(
      long[] vertexByNumber, long[] numbers, int from, long[] output, int offset, int count) {
    for (int index = 0; index < count; index++) {
      output[offset + index] = vertexByNumber[(int) numbers[from + index]];
    }
  }
}
