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

  /** Returns the list of {@code position}, which is {@code firstList} or a later one. */
  int findList(int position, int firstList) {
    int list = firstList;
    while (starts[list + 1] <= position) {
      list++;
    }
    return list;
  }
}
