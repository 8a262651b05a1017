package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;
import java.util.List;

/**
 * One value for each position of the target lists of consecutive units. It holds the changes that
 * were not sent yet, or the minima so far. Thread-safe; the getters never block.
 */
abstract sealed class Accumulator permits ChangeAccumulator, MinimumAccumulator {
  final UnitJob job;
  final TargetLayout layout;

  /** For each list, the L1 norm of its changes, or the count of its unsent minima. */
  final double[] norms;

  Accumulator(UnitJob job, TargetLayout layout) {
    this.job = job;
    this.layout = layout;
    norms = new double[layout.getListCount()];
  }

  static Accumulator create(UnitJob job, TargetLayout layout) {
    return job.getMode() == ExchangeMode.CHANGES
        ? new ChangeAccumulator(job, layout)
        : new MinimumAccumulator(job, layout);
  }

  final double getPendingChange(int list) {
    // Rounding can leave a running sum of differences slightly negative.
    return Math.abs(norms[list]);
  }

  final double sumPendingChanges() {
    return SectionCodec.sumMagnitudes(norms, 0, norms.length);
  }

  final synchronized void clear() {
    releaseValues();
    Arrays.fill(norms, 0);
  }

  abstract void releaseValues();

  /**
   * Combines {@code count} entries into their positions, and may overwrite the entries. The lists
   * of the positions must not descend.
   */
  abstract void addEntries(
      double[] entries, int firstEntry, int[] positions, int firstPosition, int count);

  /**
   * Adds a section of a list's unsent values to {@code sections}, unless it would be empty.
   * Rounding remainders stay, and so may the changes up to {@code threshold}.
   */
  abstract void drainList(int list, double threshold, List<Section> sections);

  /** Combines a list's values into their {@code targets} in {@code inbound}, without rounding. */
  abstract void transferList(int list, int[] targets, double[] inbound);
}
