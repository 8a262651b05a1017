package io.stagger.worker.graphimport.phases;

import io.stagger.api.graph.VertexIds;
import io.stagger.worker.dataset.GraphBlockWriter;
import io.stagger.worker.graphimport.pieces.EdgePage;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PageHeader;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.pipeline.Piece;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** Passes the edges of a unit to a block writer, page by page. One thread reuses an instance. */
final class UnitReader {
  private final EdgePage page = new EdgePage();
  private long[] vertexByNumber = LongArrays.EMPTY_ARRAY;
  private int[] sources = IntArrays.EMPTY_ARRAY;
  private long[] targets = LongArrays.EMPTY_ARRAY;
  private long firstVertex;
  private int vertexCount;
  private boolean weighted;

  /** The id minus the number of the current range's sources and near targets. */
  private long intervalOffset;

  /** Starts the block of {@code unit}, and returns the ids of its {@code slices}. */
  VertexIds startUnit(
      RangePlan plan, UnitCut cut, int unit, List<Piece> slices, GraphBlockWriter writer) {
    IdPool pool = plan.createPool();
    weighted = plan.getSettings().weighted();
    firstVertex = cut.firstVertices()[unit];
    vertexCount = (int) (cut.firstVertices()[unit + 1] - firstVertex);
    int edgeCount = 0;
    long[] ids = new long[vertexCount];
    int start = 0;
    for (Piece slice : slices) {
      PieceReader reader = new PieceReader(slice);
      int end = start + reader.readInt();
      pool.readIds(reader, ids, start, end);
      edgeCount = Math.addExact(edgeCount, reader.readInt());
      start = end;
    }
    writer.startUnit(firstVertex, vertexCount, edgeCount, weighted);
    return pool.toVertexIds(ids, plan.isUnsigned());
  }

  /**
   * Adds those edges of one range whose sources are in the unit.
   *
   * @param table the range's {@link ResolvePhase#VERTEX_BY_NUMBER}
   * @param farNumbers the {@link CollectPhase#FAR_NUMBERS} of each of {@code pages}
   */
  void addRange(Piece table, List<Piece> pages, List<Piece> farNumbers, GraphBlockWriter writer) {
    PieceReader reader = new PieceReader(table);
    intervalOffset = reader.readNumber();
    int numberCount = reader.readInt();
    vertexByNumber = LongArrays.grow(vertexByNumber, numberCount, 0);
    reader.readDeltas(vertexByNumber, 0, numberCount);
    for (int index = 0; index < pages.size(); index++) {
      PageHeader header = PageHeader.readHeader(pages.get(index));
      if (findLocalIndex(header.lastSource()) >= 0
          && findLocalIndex(header.firstSource()) < vertexCount) {
        PieceReader _ = PageCodec.openPage(pages.get(index), weighted, page);
        addPage(new PieceReader(farNumbers.get(index)), writer);
      }
    }
  }

  /** Within a range, the sources have the order of their ids. */
  private long findLocalIndex(long source) {
    return vertexByNumber[(int) (source - intervalOffset)] - firstVertex;
  }

  private void addPage(PieceReader farNumbers, GraphBlockWriter writer) {
    int fromRun = 0;
    while (findLocalIndex(page.sources[fromRun]) < 0) {
      fromRun++;
    }
    int toRun = page.runCount;
    while (toRun > fromRun && findLocalIndex(page.sources[toRun - 1]) >= vertexCount) {
      toRun--;
    }
    sources = IntArrays.grow(sources, page.runCount, 0);
    targets = LongArrays.grow(targets, Math.max(page.getNearCount(), page.getFarCount()), 0);
    resolveNearEdges(fromRun, toRun);
    writer.addRuns(sources, page.nearOffsets, fromRun, toRun, targets, page.nearWeights);
    farNumbers.readLongs(targets, 0, page.getFarCount());
    resolveFarEdges(page.farOffsets[fromRun], page.farOffsets[toRun]);
    writer.addRuns(sources, page.farOffsets, fromRun, toRun, targets, page.farWeights);
  }

  private void resolveNearEdges(int fromRun, int toRun) {
    long[] vertices = vertexByNumber;
    short[] differences = page.nearDifferences;
    long[] output = targets;
    for (int run = fromRun, edge = page.nearOffsets[run]; run < toRun; run++) {
      int number = (int) (page.sources[run] - intervalOffset);
      sources[run] = (int) (vertices[number] - firstVertex);
      for (int end = page.nearOffsets[run + 1]; edge != end; edge++) {
        output[edge] = vertices[number + differences[edge]];
      }
    }
  }

  private void resolveFarEdges(int fromEdge, int toEdge) {
    for (int edge = fromEdge; edge < toEdge; edge++) {
      targets[edge] = vertexByNumber[(int) targets[edge]];
    }
  }
}
