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
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Orders the edges of one range by source, replaces each id by its <em>rank</em> among the task's
 * distinct ids, and requests each of those once from its id range, its own included.
 *
 * <p>If the vertices were reordered, the task's sources belong to any id range. Their requests are
 * then <em>claims</em>, which state the index that the source has in this range.
 */
final class CollectPhase implements Phase {
  static final String NAME = "collect";

  /** For each id range: an id array, then for each id its claimed index plus 1, or 0. */
  static final int REQUESTS = 0;

  /** Pages of ranks. A run's key is the work of the rows that its source sends or receives. */
  static final int EDGES = 1;

  /** The id array of the claimed vertices. */
  static final int CLAIMED_IDS = 2;

  private final RangePlan plan;
  private final IntFunction<InputRange> pages;
  private final boolean claimsSources;

  private CollectPhase(RangePlan plan, IntFunction<InputRange> pages, boolean claimsSources) {
    this.plan = plan;
    this.pages = pages;
    this.claimsSources = claimsSources;
  }

  /** The {@code pages} of a range have the runs of the sources in its id range. */
  static CollectPhase createInIdOrder(RangePlan plan, IntFunction<InputRange> pages) {
    return new CollectPhase(plan, pages, false);
  }

  /** The {@code pages} of all ranges have one run for each of their vertices, with its sort key. */
  static CollectPhase createInKeyOrder(RangePlan plan, IntFunction<InputRange> pages) {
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
    return List.of(pages.apply(task));
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    IdPool pool = plan.createPool();
    EdgeRuns runs = readOrderedRuns(pool, context);
    checkOutDegrees(runs, pool);
    long[] claimedIds = Arrays.copyOf(runs.sources, claimsSources ? runs.runCount : 0);
    long[] sortedIds = replaceIdsByRanks(runs, pool);
    int[] rangeOffsets = plan.readRanges(pool).findOffsets(sortedIds);
    int[] claims = new int[sortedIds.length];
    for (int run = 0; run < claimedIds.length; run++) {
      claims[(int) runs.sources[run]] = run + 1;
    }
    PieceWriter writer = new PieceWriter();
    for (int range = 0; range < plan.rangeCount(); range++) {
      int from = rangeOffsets[range];
      int to = rangeOffsets[range + 1];
      if (from < to) {
        pool.writeIds(sortedIds, from, to, writer.writeNumber(to - from));
        writer.writeInts(claims, from, to).flushPiece(context, REQUESTS, range);
      }
    }
    pool.writeIdArray(claimedIds, writer);
    writer.flushPiece(context, CLAIMED_IDS, 0);

    // From here on, every vertex of this range has its index plus 1.
    for (int rank = rangeOffsets[task]; !claimsSources && rank < rangeOffsets[task + 1]; rank++) {
      claims[rank] = rank - rangeOffsets[task] + 1;
    }
    RemoteRowEstimator estimator = new RemoteRowEstimator(plan, runs, claims);
    runs.keys = estimator.computeWorkByRun();
    new PageCodec(INTEGERS).storeRuns(runs, context, EDGES);
    return new PieceWriter()
        .writeNumber(claimedIds.length)
        .writeNumber(Arrays.stream(claimedIds).map(pool::getTextLength).sum())
        .writeNumber(estimator.getRowCount())
        .writeNumber(Arrays.stream(runs.keys).sum())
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

  private EdgeRuns readOrderedRuns(IdPool pool, TaskContext context) {
    EdgeRuns runs =
        new PageCodec(pool).readPages(context.getPieces(0), plan.getSettings().weighted());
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

  /** Returns the distinct ids in ascending order. */
  private static long[] replaceIdsByRanks(EdgeRuns runs, IdPool pool) {
    IdTable table = new IdTable(runs.runCount + runs.getEdgeCount() / 8);
    int[] targetNumbers = table.addIds(runs.targets, runs.getEdgeCount());
    int[] sourceNumbers = table.addIds(runs.sources, runs.runCount);
    long[] ids = table.listIds();
    int[] order = pool.computeOrder(ids, ids.length);
    int[] ranks = Permutations.invertOrder(order);
    storeRanks(sourceNumbers, ranks, runs.sources);
    storeRanks(targetNumbers, ranks, runs.targets);
    return Permutations.gatherLongs(ids, order);
  }

  private static void storeRanks(int[] numbers, int[] ranks, long[] output) {
    for (int index = 0; index < numbers.length; index++) {
      output[index] = ranks[numbers[index]];
    }
  }
}
