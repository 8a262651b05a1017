package io.stagger.worker.fixedpoint.kernel;

import java.util.Arrays;

/**
 * A sparse vector of combined contributions.
 *
 * @param targets distinct global vertex indexes, ascending
 */
public record Contributions(int[] targets, double[] values) {
  /** Returns the index of the first target that is at least {@code vertex}. */
  public int findLowerBound(int vertex) {
    int index = Arrays.binarySearch(targets, vertex);
    return index >= 0 ? index : -index - 1;
  }
}
