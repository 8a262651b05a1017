package io.stagger.worker.graphimport.ordering;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.ordering.LinkExchange.Arrival;
import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdTable;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;

/**
 * Orders the sources as an earlier result did, and puts each new or dangling vertex beside its
 * median neighbor. If that order does not keep the sampled edges short, it clusters the graph
 * instead. A label is a position in the result plus 1, or 0 for none.
 */
final class HintOrdering {
  private static final String SAMPLE = "hint-sample";
  private static final String TARGET_POSITION = "target-position";
  private static final String SOURCE_POSITION = "source-position";

  /** A short edge spans at most this share of the positions, which exceeds the largest sites. */
  private static final int SHORT_SPAN_DIVISOR = 16;

  /** A random order has 12% of short edges. */
  private static final double MIN_SHORT_EDGE_FRACTION = 0.4;

  private final OrderingPlan plan;

  HintOrdering(OrderingPlan plan) {
    this.plan = plan;
  }

  Phase createFirstPhase() {
    return new SamplePhase();
  }

  /** Gives each node without a position the median of those of its neighbors. */
  private static void fillPositions(long[] positions, NodeLists neighborPositions) {
    long[] values = neighborPositions.values();
    for (int node = 0; node < positions.length; node++) {
      if (positions[node] == 0) {
        int from = neighborPositions.getStart(node);
        int to = neighborPositions.getEnd(node);
        Arrays.sort(values, from, to);
        while (from < to && values[from] == 0) {
          from++;
        }
        positions[node] = from < to ? values[(from + to) >>> 1] : 0;
      }
    }
  }

  private final class SamplePhase extends RangePhase {
    private final Input pages = addPages();
    private final Input hintPages = addInput(plan.hintPages());

    SamplePhase() {
      super(HintOrdering.this.plan, SAMPLE);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      EdgeSample sample = new EdgeSample(plan, pages.getPieces(context), context);
      int sourceCount = sample.runs.runCount;
      EdgeRuns hints = new PageCodec(sample.pool).readPages(hintPages.getPieces(context), false);
      IdTable table = new IdTable(sourceCount);
      int[] _ = table.addIds(sample.runs.sources, sourceCount);
      int[] nodes = table.addIds(hints.sources, hints.runCount);
      long[] positions = new long[table.getIdCount()];
      for (int hint = 0; hint < nodes.length; hint++) {
        positions[nodes[hint]] = hints.keys[hint] + 1;
      }
      sample.sendSample(Arrays.copyOf(positions, sourceCount), context);
      return new byte[0];
    }

    @Override
    public Step planNextStep(byte[] result) {
      return new TargetPositionPhase();
    }
  }

  private final class TargetPositionPhase extends RangePhase {
    private final Input sourceIds = addInput(SAMPLE, Output.SOURCE_IDS);
    private final Input sourcePositions = addInput(SAMPLE, Output.LABELS);
    private final Input edges = addInput(SAMPLE, Output.TO_TARGETS);

    TargetPositionPhase() {
      super(HintOrdering.this.plan, TARGET_POSITION);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      IdPool pool = plan.createPool();
      long[] sources = pool.readIdArray(sourceIds.openPiece(context));
      Arrival arrival =
          LinkExchange.receiveVertexEdges(edges.getPieces(context), sources, pool, plan, context);
      long[] positions = Arrays.copyOf(sourcePositions.readLongs(context), arrival.ids().length);
      NodeLists votes = arrival.votes();
      long[] counts = {0, votes.getStart(sources.length)};
      for (int node = 0; node < sources.length; node++) {
        for (int vote = votes.getStart(node); vote != votes.getEnd(node); vote++) {
          counts[0] += isShortEdge(votes.values()[vote], positions[node]) ? 1 : 0;
        }
      }
      fillPositions(positions, votes);
      storeLongs(positions, context, Output.LABELS);
      storeLongs(counts, context, Output.EDGE_COUNTS);
      arrival.ends().sendLabels(positions, context, Output.TO_SOURCES);
      return new byte[0];
    }

    private boolean isShortEdge(long sourcePosition, long targetPosition) {
      return Math.min(sourcePosition, targetPosition) > 0
          && Math.abs(sourcePosition - targetPosition) <= plan.hintCount() / SHORT_SPAN_DIVISOR;
    }

    @Override
    public Step planNextStep(byte[] result) {
      return new SourcePositionPhase();
    }
  }

  private final class SourcePositionPhase extends RangePhase {
    private final Input outLinks = addInput(SAMPLE, Output.OUT_LINKS);
    private final Input memoryBytes = addInput(SAMPLE, Output.MEMORY_BYTES);
    private final Input ownPositions = addInput(TARGET_POSITION, Output.LABELS);
    private final Input edgeCounts = addInput(TARGET_POSITION, Output.EDGE_COUNTS);
    private final Input targetPositions = addInput(TARGET_POSITION, Output.TO_SOURCES);

    SourcePositionPhase() {
      super(HintOrdering.this.plan, SOURCE_POSITION);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      long[] positions = ownPositions.readLongs(context);
      fillPositions(
          positions,
          LinkEnds.readEnds(outLinks.openPiece(context))
              .receiveVotes(targetPositions.getPieces(context)));
      for (int node = 0; node < positions.length; node++) {
        if (positions[node] == 0) {
          long hash = INTEGERS.hashId((long) node << Integer.SIZE | task);
          positions[node] = Math.floorMod(hash, plan.hintCount());
        }
      }
      long[] counts = edgeCounts.readLongs(context);
      return KeySample.storeKeys(positions, memoryBytes.readLongs(context), plan, task, context)
          .encode(counts[0], counts[1]);
    }

    @Override
    public byte[] reduceSummaries(List<byte[]> summaries) {
      return KeyRanges.selectRanges(summaries, 0).encode();
    }

    @Override
    public Step planNextStep(byte[] result) {
      KeyRanges ranges = KeyRanges.decode(result);
      return ranges.locality() < MIN_SHORT_EDGE_FRACTION
          ? new ClusterOrdering(plan).createFirstPhase()
          : new MovePhase(plan, ranges, SAMPLE, TARGET_POSITION, SOURCE_POSITION);
    }
  }
}
