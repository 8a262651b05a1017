package io.stagger.worker.fixedpoint.unit;

/** Consecutive positions for the entries of some target lists. Immutable. */
final class TargetLayout {
  private final TargetList[] lists;

  /** The first position of each list, followed by the position count. */
  private final int[] starts;

  TargetLayout(TargetList... lists) {
    this.lists = lists;
    starts = new int[lists.length + 1];
    for (int list = 0; list < lists.length; list++) {
      starts[list + 1] = starts[list] + lists[list].getTargetCount();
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

  /** Adds each of {@code count} terms to the sum of its position's list. The positions ascend. */
  void sumByList(
      double[] terms, int firstTerm, int[] positions, int firstPosition, int count, double[] sums) {
    for (int index = 0, list = 0; index < count; ) {
      while (starts[list + 1] <= positions[firstPosition + index]) {
        list++;
      }
      double sum = 0;
      for (int end = starts[list + 1]; index < count && positions[firstPosition + index] < end; ) {
        sum += terms[firstTerm + index++];
      }
      sums[list] += sum;
    }
  }
}
