package io.stagger.worker.graphimport.ordering;

import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.IdTable;
import io.stagger.worker.graphimport.pieces.Permutations;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;

/** The first exchange along a set of edges, which creates their links. */
final class LinkExchange {
  /**
   * The links of a target from all ranges. Further edges share a link, so no in-degree overloads
   * the target's range.
   */
  private static final int MAX_LINKS_PER_TARGET = 1024;

  /** The links of a target that one range may have, however many ranges there are. */
  private static final int MIN_LINKS_PER_RANGE = 3;

  /**
   * The links into one range.
   *
   * @param ids the id of each node
   */
  record Arrival(long[] ids, LinkEnds ends, NodeLists votes) {}

  private LinkExchange() {}

  /**
   * Sends each edge to the range of its target with its entry of {@code labels}, and stores the
   * out-links.
   */
  static void sendEdges(
      NodeLists edges, long[] labels, IdPool pool, IdRanges ranges, TaskContext context) {
    long[] targets = edges.values();
    int[] order = pool.computeOrder(targets, targets.length);
    long[] linkTargets = Permutations.gatherLongs(targets, order);
    long[] linkLabels = Permutations.gatherLongs(labels, order);
    int maxRepeatCount =
        Math.max(MIN_LINKS_PER_RANGE, MAX_LINKS_PER_TARGET / ranges.getRangeCount());
    int[] links = new int[targets.length];
    int linkCount = 0;
    for (int index = 0; index < order.length; index++) {
      if (linkCount < maxRepeatCount
          || linkTargets[linkCount - maxRepeatCount] != linkTargets[index]) {
        linkTargets[linkCount] = linkTargets[index];
        linkLabels[linkCount++] = linkLabels[index];
      }
      links[order[index]] = linkCount - 1;
    }
    int[] rangeOffsets = ranges.findOffsets(Arrays.copyOf(linkTargets, linkCount));
    PieceWriter writer = new PieceWriter();
    for (int range = 0; range < ranges.getRangeCount(); range++) {
      int from = rangeOffsets[range];
      int to = rangeOffsets[range + 1];
      if (from < to) {
        pool.writeIds(linkTargets, from, to, writer.writeNumber(to - from));
        writer
            .writeLongs(linkLabels, from, to)
            .flushPiece(context, Output.TO_TARGETS.number, range);
      }
    }
    new LinkEnds(rangeOffsets, edges.offsets(), links).storeEnds(context, Output.OUT_LINKS);
  }

  /** Returns for each of the {@code edges} the entry of {@code labels} of its source. */
  static long[] expandLabels(NodeLists edges, long[] labels) {
    long[] edgeLabels = new long[edges.values().length];
    for (int node = 0; node < labels.length; node++) {
      Arrays.fill(edgeLabels, edges.getStart(node), edges.getEnd(node), labels[node]);
    }
    return edgeLabels;
  }

  /**
   * Decodes the {@code pieces} of {@link #sendEdges}, and stores the in-links. The nodes are {@code
   * sourceIds}, followed by the other targets.
   */
  static Arrival receiveEdges(
      List<Piece> pieces, long[] sourceIds, IdPool pool, int rangeCount, TaskContext context) {
    List<PieceReader> readers = pieces.stream().map(PieceReader::new).toList();
    int[] rangeOffsets = new int[rangeCount + 1];
    for (int index = 0; index < pieces.size(); index++) {
      rangeOffsets[pieces.get(index).task() + 1] = readers.get(index).readInt();
    }
    Permutations.accumulateCounts(rangeOffsets);
    long[] targets = new long[rangeOffsets[rangeCount]];
    long[] linkLabels = new long[targets.length];
    for (int index = 0; index < pieces.size(); index++) {
      int range = pieces.get(index).task();
      pool.readIds(readers.get(index), targets, rangeOffsets[range], rangeOffsets[range + 1]);
      readers.get(index).readLongs(linkLabels, rangeOffsets[range], rangeOffsets[range + 1]);
    }
    IdTable table = new IdTable(sourceIds.length);
    int[] _ = table.addIds(sourceIds, sourceIds.length);
    int[] nodes = table.addIds(targets, targets.length);
    int[] nodeOffsets = Permutations.computeGroupOffsets(nodes, table.getIdCount());
    LinkEnds ends =
        new LinkEnds(rangeOffsets, nodeOffsets, Permutations.orderByGroup(nodes, nodeOffsets));
    ends.storeEnds(context, Output.IN_LINKS);
    return new Arrival(table.listIds(), ends, ends.groupVotes(linkLabels));
  }

  /** Calls {@link #receiveEdges} for edges between vertices, and stores the dangling ones' ids. */
  static Arrival receiveVertexEdges(
      List<Piece> pieces, long[] sourceIds, IdPool pool, OrderingPlan plan, TaskContext context) {
    Arrival arrival = receiveEdges(pieces, sourceIds, pool, plan.rangeCount(), context);
    long[] ids = arrival.ids();
    storeIds(
        Arrays.copyOfRange(ids, sourceIds.length, ids.length), pool, context, Output.TARGET_IDS);
    return arrival;
  }

  static void storeIds(long[] ids, IdPool pool, TaskContext context, Output output) {
    PieceWriter writer = new PieceWriter();
    pool.writeIdArray(ids, writer);
    writer.flushPiece(context, output.number, 0);
  }
}
