package io.stagger.worker.graphimport.pieces;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Edges in columns. A <em>run</em> is a source with consecutive out-edges. A run without edges only
 * declares a vertex. Sources and targets are handles of an {@link IdPool}, and the arrays may be
 * longer than their counts.
 */
public final class EdgeRuns {
  public final boolean weighted;
  public int runCount;

  /**
   * If true, each run has exactly one edge, as with shuffled lines. Such runs have faster loops.
   */
  public boolean hasSingleEdges;

  public long[] sources;

  /** The first edge of each run, followed by the edge count. */
  public int[] offsets;

  /** A number for each run whose meaning the phase defines, or empty. */
  public long[] keys = LongArrays.EMPTY_ARRAY;

  public long[] targets;
  public double[] weights;

  public EdgeRuns(boolean weighted, int runCapacity, int edgeCapacity) {
    this.weighted = weighted;
    sources = new long[runCapacity];
    offsets = new int[runCapacity + 1];
    targets = new long[edgeCapacity];
    weights = weighted ? new double[edgeCapacity] : DoubleArrays.EMPTY_ARRAY;
  }

  public int getEdgeCount() {
    return offsets[runCount];
  }

  public int getDegree(int run) {
    return offsets[run + 1] - offsets[run];
  }

  public boolean hasKeys() {
    return keys.length > 0;
  }

  /** Appends a run without edges for each of {@code ids}. There must be no keys. */
  public void addVertices(long[] ids) {
    int edgeCount = getEdgeCount();
    sources = LongArrays.ensureCapacity(sources, runCount + ids.length);
    offsets = IntArrays.ensureCapacity(offsets, runCount + ids.length + 1);
    System.arraycopy(ids, 0, sources, runCount, ids.length);
    Arrays.fill(offsets, runCount + 1, runCount + ids.length + 1, edgeCount);
    runCount += ids.length;
    hasSingleEdges = false;
  }

  /**
   * Returns {@code run} with at most {@code maxCount} of its edges, from the one at {@code from}.
   */
  EdgeRuns copyPartOfRun(int run, int from, int maxCount) {
    int edgeCount = Math.min(maxCount, getDegree(run) - from);
    EdgeRuns part = new EdgeRuns(weighted, 1, edgeCount);
    part.runCount = 1;
    part.sources[0] = sources[run];
    part.offsets[1] = edgeCount;
    part.keys = hasKeys() ? new long[] {keys[run]} : keys;
    copyEdges(offsets[run] + from, part, 0, edgeCount);
    return part;
  }

  /** Replaces the runs of {@code output} by those at a range of the indexes in {@code order}. */
  void gatherRuns(int[] order, int from, int to, int edgeCount, EdgeRuns output) {
    output.reserveRuns(to - from, edgeCount);
    output.keys = hasKeys() ? LongArrays.grow(output.keys, to - from, 0) : keys;
    output.runCount = to - from;
    output.hasSingleEdges = hasSingleEdges;
    for (int index = from, edge = 0; index < to; index++) {
      int run = order[index];
      output.sources[index - from] = sources[run];
      if (hasKeys()) {
        output.keys[index - from] = keys[run];
      }
      copyEdges(offsets[run], output, edge, getDegree(run));
      edge += getDegree(run);
      output.offsets[index - from + 1] = edge;
    }
  }

  /** Removes all runs, and makes room for new ones. */
  void reserveRuns(int runCapacity, int edgeCapacity) {
    runCount = 0;
    sources = LongArrays.grow(sources, runCapacity, 0);
    offsets = IntArrays.grow(offsets, runCapacity + 1, 0);
    targets = LongArrays.grow(targets, edgeCapacity, 0);
    weights = DoubleArrays.grow(weights, weighted ? edgeCapacity : 0, 0);
  }

  /**
   * Returns a copy of these single edges without keys, in a stable order by group. It reads
   * sequentially and writes one stream for each group. {@link #gatherRuns} would miss the cache in
   * each read.
   *
   * @param groupOffsets the {@link Permutations#computeGroupOffsets} of {@code groupByRun}
   */
  EdgeRuns sortSingleEdges(int[] groupByRun, int[] groupOffsets) {
    EdgeRuns result = new EdgeRuns(weighted, 0, runCount);
    result.runCount = runCount;
    result.hasSingleEdges = true;
    result.offsets = offsets;
    result.sources = new long[runCount];
    Permutations.scatterLongs(sources, groupByRun, groupOffsets.clone(), result.sources);
    scatterSingleEdges(groupByRun, groupOffsets.clone(), result);
    return result;
  }

  /**
   * Returns these edges with one run for each source, by ascending id. The edges of a source keep
   * their order. There must be no keys, and this object must not be used afterward.
   */
  EdgeRuns groupBySource(IdPool pool) {
    if (isSortedBySource(pool)) {
      mergeAdjacentRuns();
      return this;
    }
    IdTable table = new IdTable(runCount / 32);
    int[] numbers = table.addIds(sources, runCount);
    long[] ids = table.listIds();
    int[] cursors = new int[ids.length];
    for (int run = 0; run < runCount; run++) {
      cursors[numbers[run]] += getDegree(run);
    }
    EdgeRuns result = createGroups(ids, cursors, pool, weighted, getEdgeCount());
    if (hasSingleEdges) {
      scatterSingleEdges(numbers, cursors, result);
      return result;
    }
    for (int run = 0; run < runCount; run++) {
      int degree = getDegree(run);
      copyEdges(offsets[run], result, cursors[numbers[run]], degree);
      cursors[numbers[run]] += degree;
    }
    return result;
  }

  /**
   * Returns a run for each of {@code ids}, in ascending order and with unset edges. Replaces each
   * id's entry of {@code degrees} by the index of its first edge.
   */
  static EdgeRuns createGroups(
      long[] ids, int[] degrees, IdPool pool, boolean weighted, int edgeCount) {
    int[] order = pool.computeOrder(ids, ids.length);
    EdgeRuns groups = new EdgeRuns(weighted, ids.length, edgeCount);
    groups.runCount = ids.length;
    for (int run = 0; run < ids.length; run++) {
      groups.sources[run] = ids[order[run]];
      groups.offsets[run + 1] = groups.offsets[run] + degrees[order[run]];
      degrees[order[run]] = groups.offsets[run];
    }
    return groups;
  }

  private void scatterSingleEdges(int[] groups, int[] cursors, EdgeRuns output) {
    int[] weightCursors = weighted ? cursors.clone() : cursors;
    for (int edge = 0; weighted && edge < runCount; edge++) {
      output.weights[weightCursors[groups[edge]]++] = weights[edge];
    }
    Permutations.scatterLongs(targets, groups, cursors, output.targets);
  }

  /** Gives each edge a run of its own. No run may be empty, and the arrays must have room. */
  public void splitRuns() {
    int edgeCount = getEdgeCount();
    for (int run = runCount - 1; run >= 0 && offsets[run + 1] != run + 1; run--) {
      long source = sources[run];
      for (int edge = offsets[run + 1] - 1; edge >= offsets[run]; edge--) {
        sources[edge] = source;
      }
    }
    for (int run = 0; run <= edgeCount; run++) {
      offsets[run] = run;
    }
    runCount = edgeCount;
    hasSingleEdges = true;
  }

  public boolean isSortedBySource(IdPool pool) {
    for (int run = 1; run < runCount; run++) {
      if (pool.compareIds(sources[run - 1], sources[run]) > 0) {
        return false;
      }
    }
    return true;
  }

  private void mergeAdjacentRuns() {
    int mergedCount = 0;
    for (int run = 0; run < runCount; run++) {
      if (mergedCount == 0 || sources[mergedCount - 1] != sources[run]) {
        sources[mergedCount++] = sources[run];
      }
      offsets[mergedCount] = offsets[run + 1];
    }
    runCount = mergedCount;
    hasSingleEdges = false;
  }

  private void copyEdges(int firstEdge, EdgeRuns output, int firstOutputEdge, int edgeCount) {
    System.arraycopy(targets, firstEdge, output.targets, firstOutputEdge, edgeCount);
    if (weighted) {
      System.arraycopy(weights, firstEdge, output.weights, firstOutputEdge, edgeCount);
    }
  }
}
