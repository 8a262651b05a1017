package io.stagger.worker.fixedpoint.unit;

import java.util.List;

/**
 * Bounds what rounding has done to some totals on their route so far.
 *
 * @param depth the most calls of {@code combine} that one contribution has passed through
 * @param error the L1 error that compact encodings have added
 * @param isCompact whether the next encoding may be compact
 */
record Rounding(int depth, double error, boolean isCompact) {
  /** Returns the rounding of the combination of {@code inputs}, one after another. */
  static Rounding combineInputs(List<Rounding> inputs) {
    int maxDepth = 0;
    double error = 0;
    boolean isCompact = false;
    for (Rounding input : inputs) {
      maxDepth = Math.max(maxDepth, input.depth);
      error += input.error;
      isCompact |= input.isCompact;
    }
    return new Rounding(maxDepth + inputs.size(), error, isCompact);
  }
}
