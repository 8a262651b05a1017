package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.graphimport.pieces.ScratchPool;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Gives each id of one range's edges a <em>number</em>, and requests it once from its id range, its
 * own included. Sorted pages of dense ids stay as they are. Others become such pages, of numbers.
 *
 * <p>If the vertices were reordered, the task's sources belong to any id range. Their requests are
 * then <em>claims</em>, which state the index that the source has in this range.
 */
final class CollectPhase implements Phase {
  static final String NAME = "collect";

  /** For each id range: an id array, then for each id its claimed index plus 1, or 0. */
  static final int REQUESTS = 0;

  /** The pages for {@link BuildPhase}, unless it can read the parsed ones. */
  static final int PAGES = 1;

  /** For each page, the numbers of its far targets. */
  static final int FAR_NUMBERS = 2;

  /**
   * The id array of the claimed vertices, and the count and deltas of the numbers in the order of
   * the requests. Then the {@link IdNumbering}'s interval offset, number count, first source number
   * and array of source sizes, and the array of the work of the sources' rows.
   */
  static final int SOURCES = 3;

  private final RangePlan plan;
  private final RangePages pages;
  private final boolean claimsSources;
  private final ScratchPool<IdNumbering> numberings = new ScratchPool<>(IdNumbering::new);

  private CollectPhase(RangePlan plan, IntFunction<List<InputRange>> pages, boolean claimsSources) {
    this.plan = plan;
    this.pages = new RangePages(plan, pages);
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
    return pages.listInputs(task);
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    return numberings.useObject(numbering -> collectRange(task, numbering, context));
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return RangeTotals.sumSummaries(summaries).encode();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return new IndexPhase(plan, pages, RangeTotals.decode(result));
  }

  @Override
  public Map<String, Double> getMetrics() {
    return Map.of("edgeCount", (double) plan.edgeCount());
  }

  private byte[] collectRange(int range, IdNumbering numbering, TaskContext context) {
    boolean weighted = plan.getSettings().weighted();
    List<Piece> pieces =
        pages.selectPages(range, PageCodec.listPieces(context, 0, listInputs(range).size()));
    IdPool pool = new HubAdmission(plan).admitPages(pieces, context);
    RankedEdges ranked = null;
    if (claimsSources) {
      ranked = RankedEdges.rankInKeyOrder(pieces, pool, weighted);
    } else if (!IdNumbering.isDense(pieces)) {
      ranked = RankedEdges.rankInIdOrder(pieces, pool, weighted);
    }
    pieces = ranked == null ? pieces : ranked.pages();
    boolean storesPages = ranked != null || !plan.hasSegmentMap();
    for (int index = 0; storesPages && index < pieces.size(); index++) {
      Piece page = pieces.get(index);
      context.writePiece(PAGES, 0, page.bytes(), page.offset(), page.length());
    }
    int windowCount = RemoteRowEstimator.chooseWindowCount(plan);
    if (ranked == null) {
      numbering.numberIds(pieces, weighted, windowCount);
    } else {
      numbering.adoptNumbers(pieces, weighted, windowCount, ranked.numbers().length);
    }
    writeFarNumbers(numbering, context);

    int[] numbers = ranked == null ? numbering.listUsedNumbers() : ranked.numbers();
    long[] sortedIds = ranked == null ? numbering.findIds(numbers) : ranked.sortedIds();
    long[] claimedIds = ranked == null ? new long[0] : ranked.claimedIds();
    int[] sourceSizes = numbering.listSourceSizes();
    checkOutDegrees(sourceSizes, numbering.getFirstSourceNumber(), numbers, sortedIds, pool);
    int[] offsets = plan.readRanges(pool).findOffsets(sortedIds);
    writeRequests(sortedIds, numbers, claimedIds.length, offsets, pool, context);

    boolean hasIdInterval = !claimsSources && offsets[range] < offsets[range + 1];
    RemoteRowEstimator estimator =
        new RemoteRowEstimator(
            plan.options(),
            numbering,
            sourceSizes,
            hasIdInterval ? numbers[offsets[range]] : 0,
            hasIdInterval ? numbers[offsets[range + 1] - 1] + 1 : claimedIds.length);
    PieceWriter writer = new PieceWriter();
    pool.writeIdArray(claimedIds, writer);
    writer
        .writeNumber(numbers.length)
        .writeIntDeltas(numbers)
        .writeNumber(numbering.getIntervalOffset())
        .writeNumber(numbering.getNumberCount())
        .writeNumber(numbering.getFirstSourceNumber())
        .writeIntArray(sourceSizes)
        .writeIntArray(estimator.getRowWork())
        .flushPiece(context, SOURCES, 0);
    return writer
        .writeNumber(claimedIds.length)
        .writeNumber(pool.sumTextLengths(claimedIds))
        .writeNumber(estimator.getRowCount())
        .writeNumber(Arrays.stream(estimator.getRowWork()).asLongStream().sum())
        .writeNumber(storesPages ? 1 : 0)
        .toByteArray();
  }

  private void checkOutDegrees(
      int[] sourceSizes, int firstSourceNumber, int[] numbers, long[] ids, IdPool pool) {
    SizeLimits limits = new SizeLimits(plan.getSettings());
    long maxDegree = limits.getMaxOutDegree();
    for (int offset = 0; offset < sourceSizes.length; offset++) {
      if (sourceSizes[offset] - 1 > maxDegree) {
        long id = ids[IntArrayList.wrap(numbers).indexOf(firstSourceNumber + offset)];
        throw limits.createDegreeFailure(
            pool.formatId(id, plan.isUnsigned()), sourceSizes[offset] - 1L, false);
      }
    }
  }

  private static void writeFarNumbers(IdNumbering numbering, TaskContext context) {
    PieceWriter writer = new PieceWriter();
    IntArrayList offsets = numbering.pageFarOffsets;
    for (int page = 0; page + 1 < offsets.size(); page++) {
      writer
          .writeInts(numbering.farNumbers, offsets.getInt(page), offsets.getInt(page + 1))
          .flushPiece(context, FAR_NUMBERS, 0);
    }
  }

  /** The number of a claimed id is its index in this range. */
  private static void writeRequests(
      long[] sortedIds,
      int[] numbers,
      int claimedCount,
      int[] rangeOffsets,
      IdPool pool,
      TaskContext context) {
    int[] claims = new int[numbers.length];
    for (int rank = 0; claimedCount > 0 && rank < claims.length; rank++) {
      claims[rank] = (numbers[rank] + 1) & ((numbers[rank] - claimedCount) >> 31);
    }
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
