package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import java.util.Arrays;

/**
 * Estimates the rows that the vertices of one range will send, before the cut exists. It counts the
 * distinct outside targets of <em>windows</em> of about a unit's size, and divides them among a
 * window's sources by their edges to the outside.
 */
final class RemoteRowEstimator {
  private final PipelineOptions options;
  private final EdgeRuns runs;

  /** The window of each rank, or -1 if its vertex is in another range. */
  private final int[] windows;

  /** For each rank, 1 plus the last window that linked to it, or 0. */
  private final int[] lastWindows;

  /** For each rank, the number of other windows that link to it. */
  private final int[] receivedCounts;

  private long rowCount;

  /** {@code indexes} have each rank's index in this range plus 1, or 0. They are overwritten. */
  RemoteRowEstimator(RangePlan plan, EdgeRuns runs, int[] indexes) {
    options = plan.options();
    this.runs = runs;
    // A web graph has two to three units of work for each edge.
    int unitCount = options.chooseUnitCount(5 * plan.edgeCount() / 2, plan.edgeCount());
    long windowCount = Math.max(1, Math.round((double) unitCount / plan.rangeCount()));
    double windowsPerVertex = windowCount / (Arrays.stream(indexes).max().orElse(0) + 1.0);
    windows = indexes;
    for (int rank = 0; rank < windows.length; rank++) {
      windows[rank] = indexes[rank] == 0 ? -1 : (int) (indexes[rank] * windowsPerVertex);
    }
    lastWindows = new int[windows.length];
    receivedCounts = new int[windows.length];
  }

  /** Valid after {@link #computeWorkByRun}. */
  long getRowCount() {
    return rowCount;
  }

  /** Returns the work of the rows that each source sends, or receives from inside its range. */
  long[] computeWorkByRun() {
    long[] work = new long[runs.runCount];
    for (int start = 0, end = 1; end <= runs.runCount; end++) {
      if (end == runs.runCount || getWindow(end) != getWindow(start)) {
        distributeRows(start, end, work);
        start = end;
      }
    }
    for (int run = 0; run < runs.runCount; run++) {
      work[run] += options.computeRowWork(0, receivedCounts[(int) runs.sources[run]]);
    }
    return work;
  }

  private int getWindow(int run) {
    return windows[(int) runs.sources[run]];
  }

  private void distributeRows(int fromRun, int toRun, long[] work) {
    int window = getWindow(fromRun);
    int[] outsideTargets = new int[runs.offsets[toRun] - runs.offsets[fromRun] + 1];
    long[] targets = runs.targets;
    int outsideCount = 0;
    for (int run = fromRun, edge = runs.offsets[run]; run < toRun; run++) {
      // No branch on the target, because inside and outside edges alternate at random.
      for (int end = runs.offsets[run + 1]; edge != end; edge++) {
        int target = (int) targets[edge];
        int difference = windows[target] ^ window;
        outsideTargets[outsideCount] = target;
        outsideCount += (difference | -difference) >>> 31;
      }
      work[run] = outsideCount;
    }
    int windowRowCount = 0;
    for (int index = 0; index < outsideCount; index++) {
      int target = outsideTargets[index];
      int isFirst = (lastWindows[target] - window - 1) >>> 31;
      lastWindows[target] = window + 1;
      receivedCounts[target] += isFirst;
      windowRowCount += isFirst;
    }
    rowCount += windowRowCount;
    double workPerEdge =
        (double) options.computeRowWork(windowRowCount, 0) / Math.max(1, outsideCount);
    long precedingWork = 0;
    for (int run = fromRun; run < toRun; run++) {
      long cumulativeWork = (long) (workPerEdge * (double) work[run]);
      work[run] = cumulativeWork - precedingWork;
      precedingWork = cumulativeWork;
    }
  }
}
