package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.GraphPartition;

/**
 * Sums consecutive rows of a linear job as differences of the prefix sums of their edges. A loop
 * for each row would mispredict its length, which costs more than the edges of most rows. The
 * rounding error of a row is relative to the sum of all these rows, so certificates do not use this.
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
   * Adds each local row from {@code from} inclusive to {@code to} exclusive to its element of
   * {@code output}. Returns false, and does nothing, if the rows have too many edges.
   */
  boolean addLocalRows(GraphPartition edges, double[] mapped, int from, int to, double[] output) {
    int[] offsets = edges.rowOffsets();
    int firstEdge = offsets[from];
    if (!sumEdges(edges.sources(), firstEdge, offsets[to] - firstEdge, mapped)) {
      return false;
    }
    double previous = 0;
    for (int row = from; row != to; row++) {
      double sum = sums[offsets[row + 1] - firstEdge];
      output[row] += sum - previous;
      previous = sum;
    }
    return true;
  }

  /** As {@link #addLocalRows}, with the arguments of {@link Contributions#scatterRange}. */
  boolean addRemoteRows(GraphPartition edges, double[] mapped, int from, int to, int[] slots, int slotBase, double[] output) {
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
    int index = 0;
 // Only one of four additions waits for the previous sum.
 for (; index < edgeCount - 3; index += 4) {
 int edge = firstEdge + index;
 double first = mapped[sources[edge]];
 double second = first + mapped[sources[edge + 1]];
 double third = second + mapped[sources[edge + 2]];
 double fourth = third + mapped[sources[edge + 3]];
 output[index + 1] = sum + first;
 output[index + 2] = sum + second;
 output[index + 3] = sum + third;
 sum += fourth;
 output[index + 4] = sum;
 }
 for (; index != edgeCount; index++) {
 sum += mapped[sources[firstEdge + index]];
 output[index + 1] = sum;
 }
return true;
  }
}
