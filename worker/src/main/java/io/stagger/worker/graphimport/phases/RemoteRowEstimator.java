package io.stagger.worker.graphimport.phases;

/**
 * Estimates the rows that the vertices of one range will send, before the cut exists. It counts the
 * distinct outside targets of <em>windows</em> of about a unit's size, and divides them among a
 * window's sources by their out-degrees. Ids are numbers of {@link CollectPhase}.
 */
final class RemoteRowEstimator {
  private final PipelineOptions options;
  private final int windowCount;
  private final int[] offsets;
  private final int[] sources;
  private final int[] targets;

  /** For each number, 1 plus the last window that linked to it, or 0. */
  private final int[] lastWindows;

  /** For each number, the count of other windows that link to it. */
  private final int[] receivedCounts;

  private long rowCount;

  /** {@code offsets} have the first of {@code targets} of each of {@code sources}. */
  RemoteRowEstimator(RangePlan plan, int[] offsets, int[] sources, int[] targets, int numberCount) {
    options = plan.options();
    // A web graph has two to three units of work for each edge.
    int unitCount = options.chooseUnitCount(5 * plan.edgeCount() / 2, plan.edgeCount());
    windowCount = Math.max(1, Math.round((float) unitCount / plan.rangeCount()));
    this.offsets = offsets;
    this.sources = sources;
    this.targets = targets;
    lastWindows = new int[numberCount];
    receivedCounts = new int[numberCount];
  }

  /** Valid after {@link #computeWorkBySource}. */
  long getRowCount() {
    return rowCount;
  }

  /**
   * Returns the work of the rows that each source sends, or receives from inside its range.
   *
   * @param vertices the known vertices of this range in their order, among which are the sources
   */
  long[] computeWorkBySource(int[] vertices) {
    long[] work = new long[sources.length];
    if (windowCount == 1) {
      distributeRows(lastWindows.length - vertices.length, 0, sources.length, work);
      return work;
    }
    for (int window = 0, from = 0, fromSource = 0; window < windowCount; window++) {
      int to = (int) ((window + 1L) * vertices.length / windowCount);
      int toSource = fromSource;
      for (int vertex = from; vertex < to && toSource < sources.length; vertex++) {
        toSource += vertices[vertex] == sources[toSource] ? 1 : 0;
      }
      int outsideCount = markTargets(window, offsets[fromSource], offsets[toSource]);
      for (int vertex = from; vertex < to; vertex++) {
        int isLinked = lastWindows[vertices[vertex]] == window + 1 ? 1 : 0;
        receivedCounts[vertices[vertex]] -= isLinked;
        outsideCount -= isLinked;
      }
      distributeRows(outsideCount, fromSource, toSource, work);
      from = to;
      fromSource = toSource;
    }
    for (int source = 0; source < sources.length; source++) {
      work[source] += options.computeRowWork(0, receivedCounts[sources[source]]);
    }
    return work;
  }

  /** Returns the number of distinct targets of the edges, without a branch on any of them. */
  private int markTargets(int window, int fromEdge, int toEdge) {
    int distinctCount = 0;
    for (int edge = fromEdge; edge < toEdge; edge++) {
      int isFirst = (lastWindows[targets[edge]] - window - 1) >>> 31;
      lastWindows[targets[edge]] = window + 1;
      receivedCounts[targets[edge]] += isFirst;
      distinctCount += isFirst;
    }
    return distinctCount;
  }

  private void distributeRows(int windowRowCount, int fromSource, int toSource, long[] work) {
    rowCount += windowRowCount;
    int firstEdge = offsets[fromSource];
    double workPerEdge =
        (double) options.computeRowWork(windowRowCount, 0)
            / Math.max(1, offsets[toSource] - firstEdge);
    for (int source = fromSource; source < toSource; source++) {
      work[source] =
          (long) (workPerEdge * (offsets[source + 1] - firstEdge))
              - (long) (workPerEdge * (offsets[source] - firstEdge));
    }
  }
}
