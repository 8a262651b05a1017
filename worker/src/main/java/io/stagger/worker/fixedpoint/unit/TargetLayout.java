package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;

/**
 * Consecutive positions for the entries of some target lists. Each list starts at a multiple of 8,
 * so a small table gives the list of a position without a branch. Immutable.
 */
final class TargetLayout {
  private static final int ALIGNMENT_BITS = 3;

  private final TargetList[] lists;

  /** The first position of each list, followed by the position count. */
  private final int[] starts;

  private final int[] alignedLists;

  TargetLayout(TargetList... lists) {
    this.lists = lists;
    starts = new int[lists.length + 1];
    for (int list = 0; list < lists.length; list++) {
      int alignedCount = Math.ceilDiv(lists[list].getTargetCount(), 1 << ALIGNMENT_BITS);
      starts[list + 1] = starts[list] + (alignedCount << ALIGNMENT_BITS);
    }
    alignedLists = new int[getPositionCount() >>> ALIGNMENT_BITS];
    for (int list = 0; list < lists.length; list++) {
      Arrays.fill(
          alignedLists, starts[list] >>> ALIGNMENT_BITS, starts[list + 1] >>> ALIGNMENT_BITS, list);
    }
  }

  int getListCount() {
    return lists.length;
  }

  TargetList getList(int list) {
    return lists[list];
  }

  /** Returns the first position of a list, or the position count for the list count. */
  int getStart(int list) {
    return starts[list];
  }

  int getPositionCount() {
    return starts[lists.length];
  }

  int findList(int position) {
    return alignedLists[position >>> ALIGNMENT_BITS];
  }
}
