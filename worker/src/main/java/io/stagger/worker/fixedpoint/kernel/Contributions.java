package io.stagger.worker.fixedpoint.kernel;

import java.util.Arrays;

/** Combined contributions to some vertices. */
public interface Contributions {
  /** Returns the global indexes of the vertices, ascending. */
  int[] getTargets();

  /**
   * Combines the contribution to each target {@code i} from {@code from} inclusive to {@code to}
   * exclusive into {@code output[slots[i] - slotBase]}.
   */
  void scatterRange(int from, int to, int[] slots, int slotBase, double[] output);

  /**
   * As {@link #scatterRange} but faster, and without the bound on rounding that a certificate
   * needs.
   */
  default void scatterApproximately(int from, int to, int[] slots, int slotBase, double[] output) {
    scatterRange(from, to, slots, slotBase, output);
  }

  /** Returns the number of targets below {@code vertex}. */
  default int countTargetsBelow(int vertex) {
    int index = Arrays.binarySearch(getTargets(), vertex);
    return index >= 0 ? index : -index - 1;
  }
}
