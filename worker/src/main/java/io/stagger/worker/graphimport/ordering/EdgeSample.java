package io.stagger.worker.graphimport.ordering;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdTable;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.SourceGrouper;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A few out-edges of each source of one range, and all of a source that has few. Edges into hubs
 * are left out, because they link unrelated sites.
 */
final class EdgeSample {
  /** Half of the sample is divided equally among the sources, and half by their degrees. */
  private static final double EDGES_PER_SOURCE = 7.5;

  /** A hub is the target of this many sampled edges, as extrapolated from one range. */
  private static final int MIN_HUB_EDGE_COUNT = 8192;

  /** The least count in one range that shows a hub. */
  private static final int MIN_LOCAL_HUB_COUNT = 4;

  /** The memory of an edge, and of a source, relative to a byte of a string id. */
  private static final int EDGE_BYTES = 16;

  private static final int SOURCE_BYTES = 32;

  final IdPool pool;
  final EdgeRuns runs;
  private final OrderingPlan plan;
  private final IdTable hubs = new IdTable(0);
  private final NodeLists edges;

  EdgeSample(OrderingPlan plan, List<Piece> pages, TaskContext context) {
    this.plan = plan;
    pool = plan.pageAdmission().apply(pages, context);
    runs = SourceGrouper.readGroups(pages, pool, plan.weighted());
    edges = removeHubEdges(selectEdges());
  }

  boolean isHub(long id) {
    return hubs.findNumber(id) >= 0;
  }

  /** Stores the range's edges and sources, and sends the sample with the sources' labels. */
  void sendSample(long[] labels, TaskContext context) {
    new PageCodec(pool).storeRuns(runs, context, Output.EDGES.number);
    LinkExchange.storeIds(
        Arrays.copyOf(runs.sources, runs.runCount), pool, context, Output.SOURCE_IDS);
    RangePhase.storeLongs(estimateMemoryBytes(), context, Output.MEMORY_BYTES);
    RangePhase.storeLongs(labels, context, Output.LABELS);
    LinkExchange.sendEdges(
        edges, LinkExchange.expandLabels(edges, labels), pool, plan.readRanges(pool), context);
  }

  private long[] estimateMemoryBytes() {
    long[] byteCounts = new long[runs.runCount];
    for (int run = 0; run < runs.runCount; run++) {
      byteCounts[run] =
          SOURCE_BYTES
              + pool.getTextLength(runs.sources[run])
              + (long) EDGE_BYTES * runs.getDegree(run);
      for (int edge = runs.offsets[run]; plan.textIds() && edge < runs.offsets[run + 1]; edge++) {
        byteCounts[run] += pool.getTextLength(runs.targets[edge]);
      }
    }
    return byteCounts;
  }

  private NodeLists selectEdges() {
    double countPerEdge = EDGES_PER_SOURCE / 2 * runs.runCount / Math.max(1, runs.getEdgeCount());
    int[] offsets = new int[runs.runCount + 1];
    for (int run = 0; run < runs.runCount; run++) {
      int degree = runs.getDegree(run);
      offsets[run + 1] =
          offsets[run] + Math.min(degree, (int) (EDGES_PER_SOURCE / 2 + countPerEdge * degree));
    }
    long[] targets = new long[offsets[runs.runCount]];
    for (int run = 0; run < runs.runCount; run++) {
      int count = offsets[run + 1] - offsets[run];
      double stride = (double) runs.getDegree(run) / count;
      for (int index = 0; index < count; index++) {
        targets[offsets[run] + index] =
            runs.targets[runs.offsets[run] + (int) ((index + 0.5) * stride)];
      }
    }
    return new NodeLists(offsets, targets);
  }

  private NodeLists removeHubEdges(NodeLists sample) {
    long[] targets = sample.values();
    IdTable table = new IdTable(targets.length);
    int[] numbers = table.addIds(targets, targets.length);
    int[] counts = new int[table.getIdCount()];
    for (int number : numbers) {
      counts[number]++;
    }
    int hubCount = Math.max(MIN_LOCAL_HUB_COUNT, MIN_HUB_EDGE_COUNT / plan.rangeCount());
    int[] offsets = new int[runs.runCount + 1];
    LongArrayList hubIds = new LongArrayList();
    int keptCount = 0;
    for (int run = 0; run < runs.runCount; run++) {
      for (int edge = sample.offsets()[run]; edge != sample.offsets()[run + 1]; edge++) {
        if (counts[numbers[edge]] < hubCount) {
          targets[keptCount++] = targets[edge];
        } else {
          hubIds.add(targets[edge]);
        }
      }
      offsets[run + 1] = keptCount;
    }
    int[] _ = hubs.addIds(hubIds.elements(), hubIds.size());
    return new NodeLists(offsets, Arrays.copyOf(targets, keptCount));
  }
}
