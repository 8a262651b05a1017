package io.stagger.worker.graphimport.phases;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.graphimport.ImportSettings.Split;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineOptions.Partitioner;
import io.stagger.worker.graphimport.pieces.EdgePartitioner;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.graphimport.pieces.ScratchPool;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Encodes the rows of each split as pages, in input order. A split can have any size, so its pages
 * form <em>segments</em> of bounded size, each in the partition with its index.
 */
final class ParsePhase implements Phase {
  static final String NAME = "parse";

  /** Pages of edges and of listed vertices. */
  static final int PAGES = 0;

  /** Pages of the ids of a warm start. */
  static final int HINT_PAGES = 1;

  /**
   * The smallest and the largest source of each page of {@link #PAGES}. With a {@link SegmentMap}
   * no phase reads it, so a leaving worker's outputs of this phase are copied for {@link
   * BuildPhase}.
   */
  static final int BOUNDS = 2;

  /** The pages of {@link UniformRouter}, in the partitions of its ranges. */
  static final int UNIFORM_PAGES = 3;

  private final PipelineOptions options;
  private final ImportSettings settings;
  private final long inputBytes;
  private final ScratchPool<EdgePartitioner> partitioners;

  ParsePhase(PipelineOptions options) {
    this.options = options;
    settings = options.settings();
    inputBytes = Math.max(1, settings.splits().stream().mapToLong(Split::byteCount).sum());
    partitioners =
        new ScratchPool<>(() ->
            new EdgePartitioner(
                settings.weighted(), RangePlanner.guessRangeCount(options, inputBytes)));
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public int getTaskCount() {
    return settings.splits().size();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    return List.of();
  }

  @Override
  public boolean expectsAllPairs() {
    return RangePlanner.guessRangeCount(options, inputBytes) >= settings.workerCount();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    return partitioners.useObject(
        segment -> new SplitEncoder(task, context, segment).encodeSplit());
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return new RangePlanner(options, summaries)
        .planRanges(RangePlanner.guessRangeCount(options, inputBytes))
        .encode();
  }

  @Override
  public Step planNextStep(byte[] result) {
    RangePlan plan = RangePlan.decode(options, result);
    if (plan.isEmpty()) {
      StoredGraphMetadata metadata =
          new StoredGraphMetadata(
              new long[1], 0, settings.textIds(), settings.weighted(), settings.undirected());
      return new Step.Completion(
          metadata.encode().array(), Map.of("vertexCount", 0.0, "edgeCount", 0.0));
    }
    if (plan.hasSegmentMap()) {
      return CollectPhase.createInIdOrder(plan, SegmentMap.listInputsByRange(plan)::get);
    }
    if (plan.rangeCount() == 1 && !plan.reordersVertices()) {
      List<InputRange> allPages =
          Stream.of(PAGES, UNIFORM_PAGES)
              .map(output -> new InputRange(NAME, output, 0, getTaskCount(), 0, Integer.MAX_VALUE))
              .toList();
      return CollectPhase.createInIdOrder(plan, _ -> allPages);
    }
    RoutePhase route = new RoutePhase(plan);
    return route.getTaskCount() > 0 ? route : route.planNextStep(new byte[0]);
  }

  private final class SplitEncoder {
    private final TaskContext context;
    private final SplitKind kind;
    private final RowSampler sampler;
    private final UniformRouter router;
    private final PieceWriter writer = new PieceWriter();
    private final long maxSegmentBytes;
    private final LongArrayList segmentBounds = new LongArrayList();
    private boolean hasSortedPages = !settings.textIds();
    private int segmentCount;
    private long segmentBytes;
    private long rowCount;
    private long edgeCount;
    private long sourceCount;
    private long pageTextBytes;
    private long rowTextBytes;

    SplitEncoder(int task, TaskContext context, EdgePartitioner segment) {
      this.context = context;
      kind = settings.splits().get(task).kind();
      sampler = RangePlanner.createSampler(settings, inputBytes, task);
      maxSegmentBytes =
          Math.min(settings.taskMemoryBytes() / 2, RangePlanner.computeEfficientBytes(inputBytes));
      router =
          new UniformRouter(
              context,
              segment,
              RangePlanner.guessRangeCount(options, inputBytes),
              maxSegmentBytes / RangePlanner.estimateMemoryBytes(settings, 1, 0, 0));
    }

    byte[] encodeSplit() {
      EdgeBatch batch = new EdgeBatch();
      if (kind != SplitKind.ORDER_HINTS || options.partitioner() != Partitioner.RANGE) {
        encodeRows(batch);
      }
      return new SplitSummary(
              rowCount,
              edgeCount,
              segmentCount,
              hasSortedPages ? segmentBounds.toLongArray() : new long[0],
              router.getSegmentCount(),
              router.getBitCount(),
              sourceCount,
              pageTextBytes,
              rowTextBytes,
              batch.idSigns,
              sampler.listIds())
          .encode(sampler.getPool());
    }

    private void encodeRows(EdgeBatch batch) {
      boolean hasEdges = kind == SplitKind.EDGES;
      PageBuffer page = new PageBuffer(settings.textIds(), settings.weighted(), hasEdges);
      PageBuffer vertexPage = null;
      while (context.readRows(batch)) {
        addRows(batch, page, hasEdges);
        EdgeBatch loneSources = batch.findLoneSources();
        if (loneSources != null) {
          if (vertexPage == null) {
            vertexPage = new PageBuffer(settings.textIds(), settings.weighted(), false);
          }
          addRows(loneSources, vertexPage, false);
        }
      }
      flushPage(page, hasEdges);
      if (vertexPage != null) {
        flushPage(vertexPage, false);
      }
      router.flushSegment();
    }

    private void addRows(EdgeBatch batch, PageBuffer page, boolean hasEdges) {
      if (settings.textIds()) {
        long textBytes = batch.textOffsets[hasEdges ? 2 * batch.count : batch.count];
        rowTextBytes += hasEdges && settings.undirected() ? 2 * textBytes : textBytes;
      }
      for (int row = 0; row < batch.count; ) {
        row = page.addRows(batch, row);
        if (page.isFull()) {
          flushPage(page, hasEdges);
        }
      }
    }

    private void flushPage(PageBuffer page, boolean hasEdges) {
      writePage(page);
      if (hasEdges && settings.undirected()) {
        // Reversed edges have scattered sources, so they get a page of their own.
        page.reverseEdges();
        writePage(page);
      }
      page.clearRows();
    }

    private void writePage(PageBuffer page) {
      if (page.getRowCount() == 0) {
        return;
      }
      int pageSourceCount = page.countSortedSources();
      long memoryBytes =
          RangePlanner.estimateMemoryBytes(
              settings, page.getRowCount(), pageSourceCount, page.getTextBytes());
      rowCount += page.getRowCount();
      edgeCount += page.runs.getEdgeCount();
      sourceCount += pageSourceCount;
      pageTextBytes += page.getTextBytes();
      sampler.samplePage(page, memoryBytes);
      if (pageSourceCount == 0) {
        page.splitShortRuns();
      }
      if (!settings.textIds() && router.offerPage(page.runs)) {
        return;
      }
      if (segmentCount == 0 || segmentBytes + memoryBytes > maxSegmentBytes) {
        segmentCount++;
        segmentBytes = 0;
        segmentBounds.add(Long.MAX_VALUE);
        segmentBounds.add(Long.MIN_VALUE);
      }
      hasSortedPages &= pageSourceCount > 0;
      if (hasSortedPages) {
        long last = Math.max(segmentBounds.popLong(), page.runs.sources[pageSourceCount - 1]);
        segmentBounds.add(Math.min(segmentBounds.popLong(), page.runs.sources[0]));
        segmentBounds.add(last);
      }
      segmentBytes += memoryBytes;
      if (kind == SplitKind.ORDER_HINTS) {
        page.writePage(writer).flushPiece(context, HINT_PAGES, segmentCount - 1);
      } else {
        page.writeBounds(writer).flushPiece(context, BOUNDS, segmentCount - 1);
        page.writePage(writer).flushPiece(context, PAGES, segmentCount - 1);
      }
    }
  }
}
