package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdTable;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.Permutations;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Orders the edges of one range by source, replaces each id by its <em>number</em> among the task's
 * distinct ids, and requests each of those once from its id range, its own included.
 *
 * <p>If the vertices were reordered, the task's sources belong to any id range. Their requests are
 * then <em>claims</em>, which state the index that the source has in this range.
 */
final class CollectPhase implements Phase {
  static final String NAME = "collect";

  /** For each id range: an id array, then for each id its claimed index plus 1, or 0. */
  static final int REQUESTS = 0;

  /** For each chunk of {@link #CHUNK_EDGE_COUNT} edges: their count and the targets' numbers. */
  static final int TARGETS = 1;

  /**
   * The id array of the claimed vertices, and the array of the numbers in the order of the
   * requests. Then three arrays with each source's number, its out-degree, and the work of its
   * rows.
   */
  static final int SOURCES = 2;

  /** For each chunk of a weighted graph, its weights. */
  static final int WEIGHTS = 3;

  static final int CHUNK_EDGE_COUNT = 1 << 13;

  /** The number of each source and of each edge's target, and the id with each number. */
  private record NumberedIds(int[] sources, int[] targets, long[] ids) {
    /** Also releases the targets of {@code runs}. */
    static NumberedIds numberIds(EdgeRuns runs) {
      IdTable table = new IdTable(runs.runCount + runs.getEdgeCount() / 8);
      int[] targets = table.addIds(runs.targets, runs.getEdgeCount());
      runs.targets = new long[0];
      return new NumberedIds(table.addIds(runs.sources, runs.runCount), targets, table.listIds());
    }
  }

  private final RangePlan plan;
  private final IntFunction<List<InputRange>> pages;
  private final boolean claimsSources;

  private CollectPhase(RangePlan plan, IntFunction<List<InputRange>> pages, boolean claimsSources) {
    this.plan = plan;
    this.pages = pages;
    this.claimsSources = claimsSources;
  }

  /** The {@code pages} of a range have the runs of the sources in its id range. */
  static CollectPhase createInIdOrder(RangePlan plan, IntFunction<List<InputRange>> pages) {
    return new CollectPhase(plan, pages, false);
  }

  /** The {@code pages} of all ranges have one run for each of their vertices, with its sort key. */
  static CollectPhase createInKeyOrder(RangePlan plan, IntFunction<List<InputRange>> pages) {
    return new CollectPhase(plan, pages, true);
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
    return pages.apply(task);
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    IdPool pool = plan.createPool();
    EdgeRuns runs = readOrderedRuns(task, pool, context);
    checkOutDegrees(runs, pool);
    writeWeights(runs, context);
    NumberedIds numbered = NumberedIds.numberIds(runs);
    int[] targets = numbered.targets;
    int[] sources = numbered.sources;
    long[] ids = numbered.ids;
    writeTargets(targets, context);
    int[] order = pool.computeOrder(ids, ids.length);
    long[] sortedIds = Permutations.gatherLongs(ids, order);
    int[] rangeOffsets = plan.readRanges(pool).findOffsets(sortedIds);
    int claimedCount = claimsSources ? runs.runCount : 0;
    int[] claims = new int[ids.length];
    for (int run = 0; run < claimedCount; run++) {
      claims[sources[run]] = run + 1;
    }
    writeRequests(sortedIds, Permutations.gatherInts(claims, order), rangeOffsets, pool, context);

    int[] vertices =
        claimsSources
            ? sources
            : Arrays.copyOfRange(order, rangeOffsets[task], rangeOffsets[task + 1]);
    RemoteRowEstimator estimator =
        new RemoteRowEstimator(plan, runs.offsets, sources, targets, ids.length);
    long[] rowWork = estimator.computeWorkBySource(vertices);
    long[] claimedIds = Arrays.copyOf(runs.sources, claimedCount);
    int[] degrees = new int[runs.runCount];
    Arrays.setAll(degrees, runs::getDegree);
    PieceWriter writer = new PieceWriter();
    pool.writeIdArray(claimedIds, writer);
    writer
        .writeIntArray(order)
        .writeIntArray(sources)
        .writeIntArray(degrees)
        .writeLongArray(rowWork);
    writer.flushPiece(context, SOURCES, 0);
    return writer
        .writeNumber(claimedCount)
        .writeNumber(Arrays.stream(claimedIds).map(pool::getTextLength).sum())
        .writeNumber(estimator.getRowCount())
        .writeNumber(Arrays.stream(rowWork).sum())
        .toByteArray();
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return RangeTotals.sumSummaries(summaries).encode();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return new IndexPhase(plan, RangeTotals.decode(result));
  }

  @Override
  public Map<String, Double> getMetrics() {
    return Map.of("edgeCount", (double) plan.edgeCount());
  }

  private EdgeRuns readOrderedRuns(int task, IdPool pool, TaskContext context) {
    List<Piece> pieces = PageCodec.listPieces(context, 0, listInputs(task).size());
    EdgeRuns runs = new PageCodec(pool).readPages(pieces, plan.getSettings().weighted());
    return claimsSources
        ? runs.reorderRuns(INTEGERS.computeOrder(runs.keys, runs.runCount))
        : runs.groupBySource(pool);
  }

  private void checkOutDegrees(EdgeRuns runs, IdPool pool) {
    SizeLimits limits = new SizeLimits(plan.getSettings());
    long maxDegree = limits.getMaxOutDegree();
    for (int run = 0; run < runs.runCount; run++) {
      if (runs.getDegree(run) > maxDegree) {
        throw limits.createDegreeFailure(
            pool.formatId(runs.sources[run], plan.isUnsigned()), runs.getDegree(run), false);
      }
    }
  }

  /** Also releases the weights, because one vertex may have far more edges than a range should. */
  private static void writeWeights(EdgeRuns runs, TaskContext context) {
    PieceWriter writer = new PieceWriter();
    for (int from = 0; runs.weighted && from < runs.getEdgeCount(); from += CHUNK_EDGE_COUNT) {
      writer
          .writeDoubles(runs.weights, from, Math.min(runs.getEdgeCount(), from + CHUNK_EDGE_COUNT))
          .flushPiece(context, WEIGHTS, from / CHUNK_EDGE_COUNT);
    }
    runs.weights = new double[0];
  }

  private static void writeTargets(int[] targets, TaskContext context) {
    PieceWriter writer = new PieceWriter();
    for (int from = 0; from < targets.length; from += CHUNK_EDGE_COUNT) {
      int to = Math.min(targets.length, from + CHUNK_EDGE_COUNT);
      writer.writeNumber(to - from).writeInts(targets, from, to);
      writer.flushPiece(context, TARGETS, from / CHUNK_EDGE_COUNT);
    }
  }

  private static void writeRequests(
      long[] sortedIds, int[] claims, int[] rangeOffsets, IdPool pool, TaskContext context) {
    PieceWriter writer = new PieceWriter();
    for (int range = 0; range + 1 < rangeOffsets.length; range++) {
      int from = rangeOffsets[range];
      int to = rangeOffsets[range + 1];
      if (from < to) {
        pool.writeIds(sortedIds, from, to, writer.writeNumber(to - from));
        writer.writeInts(claims, from, to).flushPiece(context, REQUESTS, range);
      }
    }
  }
}
