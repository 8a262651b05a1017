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
import it.unimi.dsi.fastutil.longs.LongArrays;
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

  /** For each slice, its id array and then its edge count. */
  static final int SLICES = 0;

  /** The interval offset, then the count and deltas of the global index of each number. */
  static final int VERTEX_BY_NUMBER = 1;

  private static final int SLICES_PER_UNIT = 32;

  private final RangePlan plan;
  private final RangePages pages;
  private final boolean readsRequests;
  private final RangeTotals totals;
  private final long[] firstVertices;
  private final int unitCount;
  private final long sliceWork;

  ResolvePhase(RangePlan plan, RangePages pages, boolean readsRequests, RangeTotals totals) {
    this.readsRequests = readsRequests;
    this.pages = pages;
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
        InputRange.ofPartition(IndexPhase.NAME, IndexPhase.RESPONSES, task),
        new InputRange(
            CollectPhase.NAME,
            CollectPhase.REQUESTS,
            task,
            readsRequests ? task + 1 : task,
            0,
            Integer.MAX_VALUE));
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

    int[] numbers = collected.readIntDeltas(collected.readInt());
    long intervalOffset = collected.readNumber();
    long[] vertexByNumber =
        readAddresses(context.getPieces(2), context.getPieces(3), numbers, collected.readInt());
    for (int vertex = 0; vertex < claimedCount; vertex++) {
      receivedCounts[vertex] = (int) (vertexByNumber[vertex] - firstVertices[task]);
      vertexByNumber[vertex] = firstVertices[task] + vertex;
    }
    new PieceWriter()
        .writeNumber(intervalOffset)
        .writeNumber(vertexByNumber.length)
        .writeDeltas(vertexByNumber, 0, vertexByNumber.length)
        .flushPiece(context, VERTEX_BY_NUMBER, 0);

    int firstSourceNumber = collected.readInt();
    int[] sourceSizes = collected.readIntArray();
    int[] rowWork = collected.readIntArray();
    int[] degrees = new int[ids.length];
    long[] work = computeVertexWork(pool, ids, receivedCounts);
    for (int offset = 0; offset < sourceSizes.length; offset++) {
      int vertex = (int) (vertexByNumber[firstSourceNumber + offset] - firstVertices[task]);
      int degree = Math.max(0, sourceSizes[offset] - 1);
      degrees[vertex] += degree;
      work[vertex] += (long) degree + rowWork[offset];
    }
    return writeSlices(pool, ids, degrees, work, context);
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return UnitCut.cutSlices(summaries, unitCount).encode();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return new BuildPhase(
        plan, pages, totals.storedPageFlags(), UnitCut.decode(result), getMetrics());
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

  /**
   * Returns the global index of each number. The responses have the order of {@code numbers}. A
   * number without an id, which only ascending {@code numbers} omit, repeats the previous index.
   */
  private long[] readAddresses(
      List<Piece> responses, List<Piece> requests, int[] numbers, int numberCount) {
    long[] vertices = new long[numberCount];
    long[] firstColumn = LongArrays.EMPTY_ARRAY;
    long[] secondColumn = LongArrays.EMPTY_ARRAY;
    int firstRank = 0;
    for (int piece = 0; piece < responses.size(); piece++) {
      PieceReader reader = new PieceReader(responses.get(piece));
      int idRange = responses.get(piece).task();
      int count = reader.readInt();
      PieceReader request =
          count == IndexPhase.DENSE_RESPONSE ? new PieceReader(requests.get(piece)) : null;
      count = request == null ? count : request.readInt();
      firstColumn = LongArrays.grow(firstColumn, count, 0);
      secondColumn = LongArrays.grow(secondColumn, count, 0);
      if (request == null) {
        reader.readLongs(firstColumn, 0, count);
        reader.readLongs(secondColumn, 0, count);
        storeAddresses(firstColumn, secondColumn, idRange, numbers, firstRank, count, vertices);
      } else {
        request.readDeltas(firstColumn, 0, count);
        reader.readDeltas(secondColumn, 0, count);
        storeDenseAddresses(
            firstColumn, secondColumn, idRange, numbers, firstRank, count, vertices);
      }
      firstRank += count;
    }
    if (numbers.length < numberCount) {
      fillGaps(numbers, vertices);
    }
    return vertices;
  }

  // Each loop has its own method, which a branch that is new to its caller does not deoptimize.
  private void storeAddresses(
      long[] ranges,
      long[] indexes,
      int idRange,
      int[] numbers,
      int from,
      int count,
      long[] vertices) {
    for (int index = 0; index < count; index++) {
      vertices[numbers[from + index]] =
          firstVertices[(int) ranges[index] ^ idRange] + indexes[index];
    }
  }

  private void storeDenseAddresses(
      long[] ids,
      long[] offsets,
      int idRange,
      int[] numbers,
      int from,
      int count,
      long[] vertices) {
    long firstVertex = firstVertices[idRange];
    for (int index = 0; index < count; index++) {
      vertices[numbers[from + index]] = firstVertex + ids[index] - offsets[index];
    }
  }

  private static void fillGaps(int[] numbers, long[] vertices) {
    for (int rank = 1; rank < numbers.length; rank++) {
      for (int number = numbers[rank - 1] + 1; number != numbers[rank]; number++) {
        vertices[number] = vertices[number - 1];
      }
    }
  }

  /** Returns the work of a vertex without its edges and rows. */
  private static long computeOwnWork(IdPool pool, long id) {
    return (long) PipelineOptions.VERTEX_WORK
        + pool.getTextLength(id) / PipelineOptions.TEXT_BYTES_PER_WORK;
  }

  private long[] computeVertexWork(IdPool pool, long[] ids, int[] receivedCounts) {
    long[] work = new long[ids.length];
    for (int vertex = 0; vertex < ids.length; vertex++) {
      work[vertex] =
          computeOwnWork(pool, ids[vertex])
              + plan.options().computeRowWork(0, receivedCounts[vertex]);
    }
    return work;
  }

  /** Returns three arrays with each slice's vertex count, its work, and that of its rows. */
  private byte[] writeSlices(
      IdPool pool, long[] ids, int[] degrees, long[] work, TaskContext context) {
    PieceWriter writer = new PieceWriter();
    IntArrayList vertexCounts = new IntArrayList();
    LongArrayList workBySlice = new LongArrayList();
    LongArrayList rowWorkBySlice = new LongArrayList();
    for (int start = 0, end = 0; start < ids.length; start = end) {
      long workSum = 0;
      long vertexWork = 0;
      int edgeCount = 0;
      do {
        workSum += work[end];
        vertexWork += computeOwnWork(pool, ids[end]);
        edgeCount += degrees[end++];
      } while (end < ids.length && workSum + work[end] <= sliceWork);
      pool.writeIds(ids, start, end, writer.writeNumber(end - start));
      writer.writeNumber(edgeCount).flushPiece(context, SLICES, vertexCounts.size());
      vertexCounts.add(end - start);
      workBySlice.add(workSum);
      rowWorkBySlice.add(workSum - vertexWork - edgeCount);
    }
    return writer
        .writeIntArray(vertexCounts.toIntArray())
        .writeLongArray(workBySlice.toLongArray())
        .writeLongArray(rowWorkBySlice.toLongArray())
        .toByteArray();
  }
}
