package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Consecutive positions for the entries of some target lists. Thread-safe. */
final class TargetLayout {
  private final TargetList[] lists;

  /** The first position of each list, followed by the position count. */
  private final int[] starts;

  private final boolean isMerged;

  /** New memory costs more than the passes that use it, so each epoch's array serves the next. */
  private final AtomicReference<double @Nullable []> spareArray = new AtomicReference<>();

  /** With {@code isMerged}, the rows of several units can have the same position. */
  TargetLayout(boolean isMerged, TargetList... lists) {
    this.isMerged = isMerged;
    this.lists = lists;
    starts = new int[lists.length + 1];
    for (int list = 0; list < lists.length; list++) {
      starts[list + 1] = starts[list] + lists[list].getTargetCount();
    }
  }

  boolean isMerged() {
    return isMerged;
  }

  /** Returns an array that has {@code value} for each position. */
  double[] allocateArray(double value) {
    double[] spare = spareArray.getAndSet(null);
    double[] array = spare != null ? spare : new double[getPositionCount()];
    if (spare != null || Double.doubleToRawLongBits(value) != 0) {
      Arrays.fill(array, value);
    }
    return array;
  }

  /** Takes back a result of {@link #allocateArray}, and ignores an empty array. */
  void recycleArray(double[] array) {
    if (array.length > 0) {
      spareArray.set(array);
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
