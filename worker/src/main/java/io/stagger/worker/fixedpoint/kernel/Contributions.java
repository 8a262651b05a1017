package io.stagger.worker.fixedpoint.kernel;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A sparse vector of combined contributions, with a log of its recent changes. One thread at a time
 * modifies it. A concurrent reader may see any mix of old and new values.
 */
public final class Contributions {
  /** A reader that has missed changes to more than one value in this many reads all of them. */
  private static final int VALUES_PER_LOG_ENTRY = 128;

  private static final int MIN_LOG_LENGTH = 8;

  private final int[] targets;
  private final double[] values;

  /** A ring buffer of the changed targets, indexed by {@link #version}. */
  private final int[] changeLog;

  private final AtomicLong version = new AtomicLong();

  /** {@code targets} are distinct global vertex indexes, ascending. */
  public Contributions(int[] targets, double[] values) {
    this.targets = targets;
    this.values = values;
    changeLog = new int[Math.max(MIN_LOG_LENGTH, targets.length / VALUES_PER_LOG_ENTRY)];
    markAllChanged();
  }

  public static Contributions createEmpty() {
    return new Contributions(new int[0], new double[0]);
  }

  /**
   * Returns the entries of ascending, disjoint {@code vectors} from vertex {@code first} to before
   * {@code end}.
   */
  public static Contributions selectRange(Iterable<Contributions> vectors, int first, int end) {
    IntArrayList targets = new IntArrayList();
    DoubleArrayList values = new DoubleArrayList();
    for (Contributions vector : vectors) {
      int from = vector.findLowerBound(first);
      int count = vector.findLowerBound(end) - from;
      targets.addElements(targets.size(), vector.targets, from, count);
      values.addElements(values.size(), vector.values, from, count);
    }
    return new Contributions(targets.toIntArray(), values.toDoubleArray());
  }

  public int[] getTargets() {
    return targets;
  }

  /** Returns the values themselves. A writer marks its changes afterward. */
  public double[] getValues() {
    return values;
  }

  /** Returns the index of the first target that is at least {@code vertex}. */
  public int findLowerBound(int vertex) {
    int index = Arrays.binarySearch(targets, vertex);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns a vector that also has the ascending {@code addedTargets}, with the value 0. */
  public Contributions addTargets(int[] addedTargets) {
    if (addedTargets.length == 0) {
      return this;
    }
    int[] mergedTargets = Arrays.copyOf(addedTargets, targets.length + addedTargets.length);
    double[] mergedValues = new double[mergedTargets.length];
    for (int index = targets.length - 1, added = addedTargets.length - 1; index >= 0; ) {
      int position = index + added + 1;
      if (added >= 0 && addedTargets[added] > targets[index]) {
        mergedTargets[position] = addedTargets[added--];
      } else {
        mergedTargets[position] = targets[index];
        mergedValues[position] = values[index--];
      }
    }
    return new Contributions(mergedTargets, mergedValues);
  }

  public void markChanged(int index) {
    long current = version.getPlain();
    changeLog[(int) (current % changeLog.length)] = targets[index];
    version.setRelease(current + 1);
  }

  public void markAllChanged() {
    version.addAndGet(changeLog.length + 1L);
  }

  /** Returns whether {@link #markChanged} can record {@code changeCount} changes one by one. */
  public boolean canLogChanges(long changeCount) {
    return changeCount <= changeLog.length;
  }

  /** Returns a number that every change increases. Version 0 precedes all values. */
  long getVersion() {
    return version.get();
  }

  /**
   * Returns the target of the change that followed {@code earlierVersion}, which must be recent.
   */
  int getChangedTarget(long earlierVersion) {
    return changeLog[(int) (earlierVersion % changeLog.length)];
  }
}
