package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.OutputId;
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
 * Replaces the ranks of one range's edges by global indexes, and writes its vertices as
 * <em>slices</em> of a small fraction of a unit's work. The result cuts the slices into units.
 */
final class ResolvePhase implements Phase {
  static final String NAME = "resolve";

  /** For each slice, the page of its edges. */
  static final int EDGES = 0;

  /** For each slice, its id array. */
  static final int IDS = 1;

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
        InputRange.ofTask(CollectPhase.NAME, CollectPhase.EDGES, task),
        InputRange.ofTask(CollectPhase.NAME, CollectPhase.CLAIMED_IDS, task),
        InputRange.ofTask(IndexPhase.NAME, IndexPhase.VERTICES, task),
        InputRange.ofPartition(IndexPhase.NAME, IndexPhase.RESPONSES, task));
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    IdPool pool = plan.createPool();
    EdgeRuns runs =
        new PageCodec(INTEGERS).readPages(context.getPieces(0), plan.getSettings().weighted());
    long[] ids = new long[totals.vertexCounts()[task]];
    int[] receivedCounts = new int[ids.length];
    PieceReader claimed = new PieceReader(context.getPieces(1).getFirst());
    int claimedCount = claimed.readInt();
    pool.readIds(claimed, ids, 0, claimedCount);
    PieceReader unclaimed = new PieceReader(context.getPieces(2).getFirst());
    pool.readIds(unclaimed, ids, claimedCount, claimedCount + unclaimed.readInt());
    unclaimed.readInts(receivedCounts, claimedCount, claimedCount + unclaimed.readInt());

    long[] vertexByRank = readAddresses(context.getPieces(3));
    for (int run = 0; run < claimedCount; run++) {
      int rank = (int) runs.sources[run];
      receivedCounts[run] = (int) (vertexByRank[rank] - firstVertices[task]);
      vertexByRank[rank] = firstVertices[task] + run;
    }
    PageCodec.replaceIndexes(runs.sources, 0, runs.runCount, vertexByRank);
    PageCodec.replaceIndexes(runs.targets, 0, runs.getEdgeCount(), vertexByRank);
    long[] work = computeWork(runs, firstVertices[task], pool, ids, receivedCounts);
    runs.keys = new long[0];
    return writeSlices(runs, firstVertices[task], pool, ids, work, context);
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
  public List<OutputId> listReleasedOutputs() {
    return List.of(new OutputId(CollectPhase.NAME, CollectPhase.EDGES));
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

  /** Returns the global index of each rank. The ranges answer in id order, as the ranks are. */
  private long[] readAddresses(List<Piece> responses) {
    List<PieceReader> readers = responses.stream().map(PieceReader::new).toList();
    int[] offsets = new int[readers.size() + 1];
    for (int piece = 0; piece < readers.size(); piece++) {
      offsets[piece + 1] = offsets[piece] + readers.get(piece).readInt();
    }
    long[] ranges = new long[offsets[readers.size()]];
    long[] vertices = new long[ranges.length];
    for (int piece = 0; piece < readers.size(); piece++) {
      readers.get(piece).readLongs(ranges, offsets[piece], offsets[piece + 1]);
      readers.get(piece).readLongs(vertices, offsets[piece], offsets[piece + 1]);
      int idRange = responses.get(piece).task();
      for (int rank = offsets[piece]; rank < offsets[piece + 1]; rank++) {
        vertices[rank] += firstVertices[(int) ranges[rank] ^ idRange];
      }
    }
    return vertices;
  }

  private long[] computeWork(
      EdgeRuns runs, long firstVertex, IdPool pool, long[] ids, int[] receivedCounts) {
    long[] work = new long[ids.length];
    for (int vertex = 0; vertex < ids.length; vertex++) {
      work[vertex] =
          PipelineOptions.VERTEX_WORK
              + pool.getTextLength(ids[vertex]) / PipelineOptions.TEXT_BYTES_PER_WORK
              + plan.options().computeRowWork(0, receivedCounts[vertex]);
    }
    for (int run = 0; run < runs.runCount; run++) {
      work[(int) (runs.sources[run] - firstVertex)] += runs.getDegree(run) + runs.keys[run];
    }
    return work;
  }

  /** Returns the array of the slices' vertex counts, followed by that of their work. */
  private byte[] writeSlices(
      EdgeRuns runs, long firstVertex, IdPool pool, long[] ids, long[] work, TaskContext context) {
    PageCodec codec = new PageCodec(INTEGERS);
    PieceWriter writer = new PieceWriter();
    IntArrayList vertexCounts = new IntArrayList();
    LongArrayList workBySlice = new LongArrayList();
    for (int start = 0, startRun = 0; start < ids.length; ) {
      int end = start + 1;
      long workSum = work[start];
      while (end < ids.length && workSum + work[end] <= sliceWork) {
        workSum += work[end++];
      }
      int endRun = startRun;
      while (endRun < runs.runCount && runs.sources[endRun] < firstVertex + end) {
        endRun++;
      }
      int slice = vertexCounts.size();
      codec.writePage(runs, startRun, endRun, writer).flushPiece(context, EDGES, slice);
      pool.writeIds(ids, start, end, writer.writeNumber(end - start));
      writer.flushPiece(context, IDS, slice);
      vertexCounts.add(end - start);
      workBySlice.add(workSum);
      start = end;
      startRun = endRun;
    }
    return writer
        .writeIntArray(vertexCounts.toIntArray())
        .writeLongArray(workBySlice.toLongArray())
        .toByteArray();
  }
}
