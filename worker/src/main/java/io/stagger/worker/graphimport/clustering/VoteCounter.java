package io.stagger.worker.graphimport.clustering;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Finds the most frequent label of one row after another, without branches or clearing. Labels that
 * share a hash slot share their votes, which is rare and only costs clustering quality.
 */
final class VoteCounter {
  /** An abstention. */
  static final int NO_LABEL = -1;

  private static final int SLOT_BITS = 13;

  /** The votes of a label plus {@link #base}. A smaller value is left from an earlier row. */
  private final int[] slots = new int[1 << SLOT_BITS];

  private int base;

  /**
   * Returns the label with the most votes. The label that is larger as an unsigned number wins a
   * tie.
   *
   * @param ownLabel gets one vote in addition to {@code labels[from]} to {@code labels[to - 1]}
   */
  int findWinner(int ownLabel, int[] labels, int from, int to) {
    int rowBase = base;
    base += to - from + 1;
    slots[getSlot(ownLabel)] = rowBase + 1;
    long best = (1L << Integer.SIZE) | Integer.toUnsignedLong(ownLabel);
    for (int i = from; i < to; i++) {
      int slot = getSlot(labels[i]);
      int votes = Math.max(slots[slot] - rowBase, 0) + 1;
      slots[slot] = rowBase + votes;
      long label = Integer.toUnsignedLong(labels[i]);
      // Only NO_LABEL carries into the high half, which makes the mask zero.
      long mask = ((label + 1) >>> Integer.SIZE) - 1;
      long lead = ((((long) votes << Integer.SIZE) | label) & mask) - best;
      best += lead & ~(lead >> 63);
    }

    return (int) best;
  }

  private static int getSlot(int label) {
    return HashCommon.mix(label) >>> (Integer.SIZE - SLOT_BITS);
  }
}
