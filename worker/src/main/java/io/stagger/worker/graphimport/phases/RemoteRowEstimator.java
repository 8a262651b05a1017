package io.stagger.worker.graphimport.phases;

/**
 * Estimates the rows that the vertices of one range will send, before the cut exists. It counts the
 * distinct outside targets of each window of {@link IdNumbering}, and divides them among the
 * window's sources by their out-degrees.
 */
final class RemoteRowEstimator {
  private final PipelineOptions options;
  private final IdNumbering numbering;
  private final int[] sourceSizes;
  private final int[] work;
  private long rowCount;

  /** The range's own vertices have the numbers from {@code firstOwn} to {@code endOwn}. */
  RemoteRowEstimator(
      PipelineOptions options, IdNumbering numbering, int[] sourceSizes, int firstOwn, int endOwn) {
    this.options = options;
    this.numbering = numbering;
    this.sourceSizes = sourceSizes;
    work = new int[sourceSizes.length];
    int firstSource = numbering.getFirstSourceNumber();
    int lastWindow = numbering.getWindowCount() - 1;
    for (int window = 0; window <= lastWindow && work.length > 0; window++) {
      int from = numbering.computeWindowStart(window);
      int to = numbering.computeWindowStart(window + 1);
      int ownCount =
          countTargets(
              window,
              window == 0 ? firstOwn : firstSource + from,
              window == lastWindow ? endOwn : firstSource + to);
      distributeRows(countTargets(window, 0, numbering.getNumberCount()) - ownCount, from, to);
      for (int offset = from; offset < to; offset++) {
        int senders = numbering.windowMasks[firstSource + offset] & 0xFF & ~(1 << window);
        work[offset] += (int) options.computeRowWork(0, Integer.bitCount(senders));
      }
    }
  }

  static int chooseWindowCount(RangePlan plan) {
    // A web graph has two to three units of work for each edge.
    int unitCount = plan.options().chooseUnitCount(5 * plan.edgeCount() / 2, plan.edgeCount());
    return Math.clamp(
        Math.round((float) unitCount / plan.rangeCount()), 1, IdNumbering.MAX_WINDOW_COUNT);
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * Returns the work of the rows that each number from the first source sends, or receives from
   * inside its range.
   */
  int[] getRowWork() {
    return work;
  }

  private int countTargets(int window, int fromNumber, int toNumber) {
    byte[] masks = numbering.windowMasks;
    int count = 0;
    for (int number = fromNumber; number < toNumber; number++) {
      count += (masks[number] >> window) & 1;
    }
    return count;
  }

  private void distributeRows(int windowRowCount, int from, int to) {
    rowCount += windowRowCount;
    long edgeCount = 0;
    for (int offset = from; offset < to; offset++) {
      edgeCount += Math.max(0, sourceSizes[offset] - 1);
    }
    double workPerEdge =
        (double) options.computeRowWork(windowRowCount, 0) / Math.max(1, edgeCount);
    long precedingEdgeCount = 0;
    long precedingWork = 0;
    for (int offset = from; offset < to; offset++) {
      precedingEdgeCount += Math.max(0, sourceSizes[offset] - 1);
      long totalWork = (long) (workPerEdge * precedingEdgeCount);
      work[offset] = (int) Math.min(totalWork - precedingWork, Integer.MAX_VALUE / 2);
      precedingWork = totalWork;
    }
  }
}
