package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdTable;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.Permutations;
import io.stagger.worker.graphimport.pieces.SourceGrouper;
import io.stagger.worker.pipeline.Piece;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The edges of a range whose ids are not dense, as sorted pages of numbers from 0 without gaps.
 *
 * @param sortedIds the distinct ids, ascending
 * @param numbers the number of each of {@code sortedIds}
 * @param claimedIds the sources if they have the first numbers, and otherwise none
 */
record RankedEdges(List<Piece> pages, long[] sortedIds, int[] numbers, long[] claimedIds) {
  /** The numbers have the order of the ids. */
  static RankedEdges rankInIdOrder(List<Piece> pages, IdPool pool, boolean weighted) {
    EdgeRuns runs = SourceGrouper.readGroups(pages, pool, weighted);
    long[] ids = replaceIds(runs, runs.sources);
    int[] order = pool.computeOrder(ids, ids.length);
    ids = Permutations.gatherLongs(ids, order);
    int[] ranks = Permutations.invertOrder(order);
    replaceNumbers(runs.sources, runs.runCount, ranks);
    replaceNumbers(runs.targets, runs.getEdgeCount(), ranks);
    return new RankedEdges(
        new PageCodec(INTEGERS).encodePages(runs),
        ids,
        Permutations.createIdentity(ids.length),
        new long[0]);
  }

  /** The sources, each of which has one run, have the first numbers, in the order of their keys. */
  static RankedEdges rankInKeyOrder(List<Piece> pages, IdPool pool, boolean weighted) {
    EdgeRuns runs = new PageCodec(pool).readPages(pages, weighted);
    int[] runOrder = INTEGERS.computeOrder(runs.keys, runs.runCount);
    runs.keys = new long[0];
    long[] ids = replaceIds(runs, Permutations.gatherLongs(runs.sources, runOrder));
    int[] order = pool.computeOrder(ids, ids.length);
    return new RankedEdges(
        new PageCodec(INTEGERS).encodePages(runs, runOrder),
        Permutations.gatherLongs(ids, order),
        order,
        Arrays.copyOf(ids, runs.runCount));
  }

  /** Replaces each id by its index in the result, which starts with {@code sortedSources}. */
  private static long[] replaceIds(EdgeRuns runs, long[] sortedSources) {
    int edgeCount = runs.getEdgeCount();
    // The targets of a hub are distinct, and may need most of the worker's memory.
    IdTable table =
        IntStream.range(0, runs.runCount).anyMatch(run -> runs.getDegree(run) > edgeCount / 2)
            ? IdTable.createForAtMost(runs.runCount + edgeCount)
            : new IdTable(runs.runCount + edgeCount / 8);
    int[] _ = table.addIds(sortedSources, runs.runCount);
    table.replaceIds(runs.sources, runs.runCount);
    table.replaceIds(runs.targets, runs.getEdgeCount());
    return table.takeIds();
  }

  private static void replaceNumbers(long[] numbers, int count, int[] replacements) {
    for (int index = 0; index < count; index++) {
      numbers[index] = replacements[(int) numbers[index]];
    }
  }
}
