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

  /** Returns a copy of the runs at the indexes in {@code order}, each of which occurs once. */
  public EdgeRuns reorderRuns(int[] order) {
    EdgeRuns result = new EdgeRuns(weighted, 0, getEdgeCount());
    result.runCount = order.length;
    result.sources = Permutations.gatherLongs(sources, order);
    result.keys = hasKeys() ? Permutations.gatherLongs(keys, order) : keys;
    int[] starts = new int[order.length];
    int[] newOffsets = new int[order.length + 1];
    for (int run = 0; run < order.length; run++) {
      starts[run] = offsets[order[run]];
      newOffsets[run + 1] = offsets[order[run] + 1] - starts[run];
    }
    result.offsets = Permutations.accumulateCounts(newOffsets);
    for (int run = 0; run < order.length; run++) {
      copyEdges(starts[run], result, newOffsets[run], newOffsets[run + 1] - newOffsets[run]);
    }
    return result;
  }

  /**
   * Returns a copy whose runs are in a stable order by group. It reads sequentially and writes one
   * stream for each group, which the cache holds. {@link #reorderRuns} would miss it in each read.
   *
   * @param groupOffsets the {@link Permutations#computeGroupOffsets} of {@code groupByRun}
   */
  EdgeRuns sortByGroup(int[] groupByRun, int[] groupOffsets) {
    if (hasSingleEdges && !hasKeys()) {
      EdgeRuns result = new EdgeRuns(weighted, 0, runCount);
      result.runCount = runCount;
      result.hasSingleEdges = true;
      result.offsets = offsets;
      result.sources = new long[runCount];
      Permutations.scatterLongs(sources, groupByRun, groupOffsets.clone(), result.sources);
      scatterSingleEdges(groupByRun, groupOffsets.clone(), result);
      return result;
    }
    int[] edgeCursors = new int[groupOffsets.length];
    for (int run = 0; run < runCount; run++) {
      edgeCursors[groupByRun[run] + 1] += getDegree(run);
    }
    Permutations.accumulateCounts(edgeCursors);
    int[] runCursors = groupOffsets.clone();
    EdgeRuns result = new EdgeRuns(weighted, runCount, getEdgeCount());
    result.runCount = runCount;
    result.keys = hasKeys() ? new long[runCount] : keys;
    for (int run = 0; run < runCount; run++) {
      int group = groupByRun[run];
      int position = runCursors[group]++;
      int firstEdge = edgeCursors[group];
      int degree = getDegree(run);
      edgeCursors[group] = firstEdge + degree;
      result.sources[position] = sources[run];
      result.offsets[position + 1] = firstEdge + degree;
      if (hasKeys()) {
        result.keys[position] = keys[run];
      }
      copyEdges(offsets[run], result, firstEdge, degree);
    }
    return result;
  }

  /**
   * Returns these edges with one run for each source, by ascending id. The edges of a source keep
   * their order. There must be no keys, and this object must not be used afterward.
   */
  public EdgeRuns groupBySource(IdPool pool) {
    if (isSortedBySource(pool)) {
      mergeAdjacentRuns();
      return this;
    }
    IdTable table = new IdTable(runCount / 32);
    int[] numbers = table.addIds(sources, runCount);
    long[] ids = table.listIds();
    int[] order = pool.computeOrder(ids, ids.length);
    int[] cursors = new int[ids.length];
    for (int run = 0; run < runCount; run++) {
      cursors[numbers[run]] += getDegree(run);
    }
    EdgeRuns result = new EdgeRuns(weighted, ids.length, getEdgeCount());
    result.runCount = ids.length;
    for (int run = 0; run < ids.length; run++) {
      result.sources[run] = ids[order[run]];
      result.offsets[run + 1] = result.offsets[run] + cursors[order[run]];
      cursors[order[run]] = result.offsets[run];
    }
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

  private void scatterSingleEdges(int[] groups, int[] cursors, EdgeRuns output) {
    int[] weightCursors = weighted ? cursors.clone() : cursors;
    for (int edge = 0; weighted && edge < runCount; edge++) {
      output.weights[weightCursors[groups[edge]]++] = weights[edge];
    }
    Permutations.scatterLongs(targets, groups, cursors, output.targets);
  }

  /** Appends the runs of {@code other}. Each run of both must have one edge, and no key. */
  public void appendSingleEdges(EdgeRuns other) {
    int count = runCount + other.runCount;
    sources = LongArrays.grow(sources, count);
    targets = LongArrays.grow(targets, count);
    weights = DoubleArrays.grow(weights, weighted ? count : 0);
    offsets = IntArrays.grow(offsets, count + 1);
    System.arraycopy(other.sources, 0, sources, runCount, other.runCount);
    other.copyEdges(0, this, runCount, other.runCount);
    for (int run = runCount + 1; run <= count; run++) {
      offsets[run] = run;
    }
    runCount = count;
    hasSingleEdges = true;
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
