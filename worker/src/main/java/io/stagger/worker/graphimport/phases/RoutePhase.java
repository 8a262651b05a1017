package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.ordering.OrderingPlan;
import io.stagger.worker.graphimport.phases.PipelineOptions.Partitioner;
import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.OutputId;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Writes the rows of one segment to the partitions of their sources' ranges, on the worker that
 * parsed them. A page whose sources are in one range, as most are with sorted string ids, is only
 * copied.
 */
final class RoutePhase implements Phase {
  static final String NAME = "route";
  private static final int PAGES = 0;

  /** Pages of the ids of a warm start, with their positions in it as keys. */
  private static final int HINT_PAGES = 1;

  private final RangePlan plan;
  private final IntArrayList splitByTask = new IntArrayList();

  /** A task's segment. Those of {@link UniformRouter} follow a split's other segments. */
  private final IntArrayList segmentByTask = new IntArrayList();

  /** The number of hint rows before the split of each task. */
  private final LongArrayList firstPositionByTask = new LongArrayList();

  RoutePhase(RangePlan plan) {
    this.plan = plan;
    long position = 0;
    for (int split = 0; split < plan.segmentCounts().length; split++) {
      boolean isHint = hasHints(split);
      int segmentCount = isHint && !plan.reordersVertices() ? 0 : plan.segmentCounts()[split];
      segmentCount += plan.hasUniformRanges() ? 0 : plan.uniformSegmentCounts()[split];
      for (int segment = 0; segment < segmentCount; segment++) {
        splitByTask.add(split);
        segmentByTask.add(segment);
        firstPositionByTask.add(position + plan.rowCounts()[split] * segment / segmentCount);
      }
      position += isHint ? plan.rowCounts()[split] : 0;
    }
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public int getTaskCount() {
    return splitByTask.size();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    int split = splitByTask.getInt(task);
    int segment = segmentByTask.getInt(task);
    if (readsUniformPages(task)) {
      // Those segments share their partitions, so each task takes an equal part of the partitions.
      long part = (long) segment - plan.segmentCounts()[split];
      int partCount = plan.uniformSegmentCounts()[split];
      int first = (int) (part * plan.uniformRangeCount() / partCount);
      int end = (int) ((part + 1) * plan.uniformRangeCount() / partCount);
      return List.of(
          new InputRange(ParsePhase.NAME, ParsePhase.UNIFORM_PAGES, split, split + 1, first, end));
    }
    IntFunction<InputRange> selectOutput =
        output -> new InputRange(ParsePhase.NAME, output, split, split + 1, segment, segment + 1);
    return hasHints(split)
        ? List.of(selectOutput.apply(ParsePhase.HINT_PAGES))
        : List.of(selectOutput.apply(ParsePhase.PAGES), selectOutput.apply(ParsePhase.BOUNDS));
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    if (hasHints(splitByTask.getInt(task))) {
      routeHints(task, context);
    } else if (readsUniformPages(task)) {
      IdPool pool = plan.createPool();
      partitionPages(context.getPieces(0), pool, plan.readRanges(pool), context);
    } else {
      routeEdges(context);
    }
    return new byte[0];
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return new byte[0];
  }

  @Override
  public Step planNextStep(byte[] result) {
    IntFunction<List<InputRange>> pages = this::listPages;
    if (!plan.reordersVertices()) {
      return CollectPhase.createInIdOrder(plan, pages);
    }
    return new OrderingPlan(
            plan.getSettings().textIds(),
            plan.getSettings().weighted(),
            plan.rangeCount(),
            plan.splitters(),
            plan.edgeCount(),
            pages,
            new HubAdmission(plan)::admitPages,
            plan.countRows(SplitKind.ORDER_HINTS),
            range -> InputRange.ofPartition(NAME, HINT_PAGES, range),
            keyedPages ->
                CollectPhase.createInKeyOrder(plan, range -> List.of(keyedPages.apply(range))),
            plan.options().partitioner() == Partitioner.AUTO
                ? Optional.of(CollectPhase.createInIdOrder(plan, pages))
                : Optional.empty())
        .createFirstPhase();
  }

  @Override
  public List<OutputId> listReleasedOutputs() {
    return IntStream.of(ParsePhase.PAGES, ParsePhase.HINT_PAGES, ParsePhase.UNIFORM_PAGES)
        .filter(output -> output != ParsePhase.UNIFORM_PAGES || !plan.hasUniformRanges())
        .mapToObj(output -> new OutputId(ParsePhase.NAME, output))
        .toList();
  }

  @Override
  public Map<String, Double> getMetrics() {
    return Map.of("edgeCount", (double) plan.edgeCount());
  }

  /** Returns the same number of inputs for every range. This phase is skipped if it has no task. */
  private List<InputRange> listPages(int range) {
    List<InputRange> inputs = new ArrayList<>();
    if (plan.hasUniformRanges()) {
      inputs.add(InputRange.ofPartition(ParsePhase.NAME, ParsePhase.UNIFORM_PAGES, range));
    }
    if (getTaskCount() > 0) {
      inputs.add(InputRange.ofPartition(NAME, PAGES, range));
    }
    return inputs;
  }

  private boolean readsUniformPages(int task) {
    return segmentByTask.getInt(task) >= plan.segmentCounts()[splitByTask.getInt(task)];
  }

  private boolean hasHints(int split) {
    return plan.getSettings().splits().get(split).kind() == SplitKind.ORDER_HINTS;
  }

  private void routeEdges(TaskContext context) {
    IdPool pool = plan.createPool();
    IdRanges ranges = plan.readRanges(pool);
    List<Piece> pages = context.getPieces(0);
    List<Piece> mixedPages = new ArrayList<>();
    for (int index = 0; index < pages.size(); index++) {
      Piece page = pages.get(index);
      long[] bounds = pool.readIdArray(new PieceReader(context.getPieces(1).get(index)));
      int range = ranges.findRange(bounds[0]);
      int lastRange = ranges.findRange(bounds[1]);
      if (range == lastRange) {
        context.writePiece(PAGES, range, page.bytes(), page.offset(), page.length());
      } else if (lastRange == range + 1) {
        // Routed in its turn, a page across a splitter keeps a sorted input sorted.
        partitionPages(List.of(page), pool, ranges, context);
      } else {
        mixedPages.add(page);
      }
    }
    partitionPages(mixedPages, pool, ranges, context);
  }

  private void partitionPages(
      List<Piece> pages, IdPool pool, IdRanges ranges, TaskContext context) {
    PageCodec codec = new PageCodec(pool);
    EdgeRuns runs = codec.readPages(pages, plan.getSettings().weighted());
    int[] rangeByRun = ranges.findRanges(runs.sources, runs.runCount);
    codec.partitionRuns(runs, rangeByRun, plan.rangeCount(), context, PAGES);
  }

  private void routeHints(int task, TaskContext context) {
    IdPool pool = plan.createPool();
    PageCodec codec = new PageCodec(pool);
    EdgeRuns runs = codec.readPages(context.getPieces(0), false);
    runs.keys = new long[runs.runCount];
    Arrays.setAll(runs.keys, run -> firstPositionByTask.getLong(task) + run);
    int[] rangeByRun = plan.readRanges(pool).findRanges(runs.sources, runs.runCount);
    codec.partitionRuns(runs, rangeByRun, plan.rangeCount(), context, HINT_PAGES);
  }
}
