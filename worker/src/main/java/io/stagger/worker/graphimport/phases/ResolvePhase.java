package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the global index of each id that one range has requested, and writes its vertices as
 * <em>slices</em> of a small fraction of a unit's work. The result cuts the slices into units. This
 * phase reads no edge.
 */
final class ResolvePhase implements Phase {
  static final String NAME = "resolve";

  /** For each slice, its id array and then its out-degrees. */
  static final int SLICES = 0;

  /** The array of the global index of each number of {@link CollectPhase}. */
  static final int VERTEX_BY_NUMBER = 1;

  private static final int SLICES_PER_UNIT = 32;

  private final RangePlan plan;
  private final RangeTotals totals;
  private final long[] firstVertices;
  private final int unitCount;
  private final long sliceWork;

  ResolvePhase(RangePlan plan, RangeTotals totals) {
    this.plan = plan;
    this.totals = totals;
    firstVertices = totals.computeFirstVertices();
    long totalWork =
        plan.edgeCount()
            + PipelineOptions.VERTEX_WORK * getVertexCount()
            + totals.textBytes() / PipelineOptions.TEXT_BYTES_PER_WORK
            + totals.rowWork();
    unitCount = plan.options().chooseUnitCount(totalWork, plan.edgeCount());
    sliceWork = totalWork / unitCount / SLICES_PER_UNIT;
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public int getTaskCount() {
    return plan.rangeCount();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    return List.of(
        InputRange.ofTask(CollectPhase.NAME, CollectPhase.SOURCES, task),
        InputRange.ofTask(IndexPhase.NAME, IndexPhase.VERTICES, task),
        InputRange.ofPartition(IndexPhase.NAME, IndexPhase.RESPONSES, task));
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    IdPool pool = plan.createPool();
    long[] ids = new long[totals.vertexCounts()[task]];
    int[] receivedCounts = new int[ids.length];
    PieceReader collected = new PieceReader(context.getPieces(0).getFirst());
    int claimedCount = collected.readInt();
    pool.readIds(collected, ids, 0, claimedCount);
    PieceReader indexed = new PieceReader(context.getPieces(1).getFirst());
    pool.readIds(indexed, ids, claimedCount, claimedCount + indexed.readInt());
    indexed.readInts(receivedCounts, claimedCount, claimedCount + indexed.readInt());

    long[] vertexByNumber = readAddresses(context.getPieces(2), collected.readIntArray());
    int[] sources = collected.readIntArray();
    for (int vertex = 0; vertex < claimedCount; vertex++) {
      receivedCounts[vertex] = (int) (vertexByNumber[sources[vertex]] - firstVertices[task]);
      vertexByNumber[sources[vertex]] = firstVertices[task] + vertex;
    }
    new PieceWriter().writeLongArray(vertexByNumber).flushPiece(context, VERTEX_BY_NUMBER, 0);

    int[] sourceDegrees = collected.readIntArray();
    long[] rowWork = collected.readLongArray();
    int[] degrees = new int[ids.length];
    long[] work = computeVertexWork(pool, ids, receivedCounts);
    for (int source = 0; source < sources.length; source++) {
      int vertex = (int) (vertexByNumber[sources[source]] - firstVertices[task]);
      degrees[vertex] = sourceDegrees[source];
      work[vertex] += sourceDegrees[source] + rowWork[source];
    }
    return writeSlices(pool, ids, degrees, work, context);
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return UnitCut.cutSlices(summaries, unitCount).encode();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return new BuildPhase(plan, UnitCut.decode(result), getMetrics());
  }

  @Override
  public Map<String, Double> getMetrics() {
    Map<String, Double> metrics = new HashMap<>();
    metrics.put("edgeCount", (double) plan.edgeCount());
    metrics.put("vertexCount", (double) getVertexCount());
    metrics.put("textIdBytes", (double) totals.textBytes());
    // Ranges that are smaller than a unit count its rows repeatedly, and admission must not refuse
    // a graph because of that.
    double unitsPerRange = Math.min(1, (double) unitCount / plan.rangeCount());
    metrics.put("farRowCount", Math.floor(unitsPerRange * (double) totals.remoteRowCount()));
    if (plan.isUnsigned()) {
      metrics.put("unsignedIdCount", (double) getVertexCount());
    }
    return Map.copyOf(metrics);
  }

  private long getVertexCount() {
    return firstVertices[plan.rangeCount()];
  }

  /** Returns the global index of each number. The responses have the {@code order} of the ids. */
  private long[] readAddresses(List<Piece> responses, int[] order) {
    List<PieceReader> readers = responses.stream().map(PieceReader::new).toList();
    int[] offsets = new int[readers.size() + 1];
    for (int piece = 0; piece < readers.size(); piece++) {
      offsets[piece + 1] = offsets[piece] + readers.get(piece).readInt();
    }
    long[] ranges = new long[offsets[readers.size()]];
    long[] indexes = new long[ranges.length];
    long[] vertices = new long[ranges.length];
    for (int piece = 0; piece < readers.size(); piece++) {
      readers.get(piece).readLongs(ranges, offsets[piece], offsets[piece + 1]);
      readers.get(piece).readLongs(indexes, offsets[piece], offsets[piece + 1]);
      int idRange = responses.get(piece).task();
      for (int rank = offsets[piece]; rank < offsets[piece + 1]; rank++) {
        vertices[order[rank]] = indexes[rank] + firstVertices[(int) ranges[rank] ^ idRange];
      }
    }
    return vertices;
  }

  private long[] computeVertexWork(IdPool pool, long[] ids, int[] receivedCounts) {
    long[] work = new long[ids.length];
    for (int vertex = 0; vertex < ids.length; vertex++) {
      work[vertex] =
          PipelineOptions.VERTEX_WORK
              + pool.getTextLength(ids[vertex]) / PipelineOptions.TEXT_BYTES_PER_WORK
              + plan.options().computeRowWork(0, receivedCounts[vertex]);
    }
    return work;
  }

  /** Returns three arrays with each slice's vertex count, edge count and work. */
  private byte[] writeSlices(
      IdPool pool, long[] ids, int[] degrees, long[] work, TaskContext context) {
    PieceWriter writer = new PieceWriter();
    IntArrayList vertexCounts = new IntArrayList();
    IntArrayList edgeCounts = new IntArrayList();
    LongArrayList workBySlice = new LongArrayList();
    for (int start = 0, end = 0; start < ids.length; start = end) {
      long workSum = 0;
      int edgeCount = 0;
      do {
        workSum += work[end];
        edgeCount += degrees[end++];
      } while (end < ids.length && workSum + work[end] <= sliceWork);
      pool.writeIds(ids, start, end, writer.writeNumber(end - start));
      writer.writeInts(degrees, start, end).flushPiece(context, SLICES, vertexCounts.size());
      vertexCounts.add(end - start);
      edgeCounts.add(edgeCount);
      workBySlice.add(workSum);
    }
    return writer
        .writeIntArray(vertexCounts.toIntArray())
        .writeIntArray(edgeCounts.toIntArray())
        .writeLongArray(workBySlice.toLongArray())
        .toByteArray();
  }
}
