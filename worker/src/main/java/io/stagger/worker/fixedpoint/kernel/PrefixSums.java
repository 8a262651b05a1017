package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.GraphPartition;

/**
 * Sums consecutive rows of a linear job as differences of the prefix sums of their edges. A loop
 * for each row would mispredict its length, which costs more than the edges of most rows. The
 * rounding error of a row is relative to the sum of all these rows, so certificates do not use
 * this.
 */
final class PrefixSums {
  /** The sums stay in the L1 cache. Rows with more edges in total are long enough for loops. */
  private static final int MAX_EDGE_COUNT = 2048;

  private static final ThreadLocal<PrefixSums> INSTANCES = ThreadLocal.withInitial(PrefixSums::new);

  private final double[] sums = new double[MAX_EDGE_COUNT + 1];

  private PrefixSums() {}

  static PrefixSums getThreadInstance() {
    return INSTANCES.get();
  }

  /**
   * Does what {@link Contributions#scatterRange} does, or returns false if the rows have too many
   * edges.
   */
  boolean addRemoteRows(
      GraphPartition edges,
      double[] mapped,
      int from,
      int to,
      int[] slots,
      int slotBase,
      double[] output) {
    int[] offsets = edges.rowOffsets();
    int firstEdge = offsets[mapped.length + from];
    if (!sumEdges(edges.sources(), firstEdge, offsets[mapped.length + to] - firstEdge, mapped)) {
      return false;
    }
    double previous = 0;
    for (int index = from; index < to; index++) {
      double sum = sums[offsets[mapped.length + index + 1] - firstEdge];
      output[slots[index] - slotBase] += sum - previous;
      previous = sum;
    }
    return true;
  }

  private boolean sumEdges(int[] sources, int firstEdge, int edgeCount, double[] mapped) {
    if (edgeCount > MAX_EDGE_COUNT) {
      return false;
    }
    double[] output = sums;
    double sum = 0;
    for (int index = 0; index != edgeCount; index++) {
      sum += mapped[sources[firstEdge + index]];
      output[index + 1] = sum;
    }
    return true;
  }
}
