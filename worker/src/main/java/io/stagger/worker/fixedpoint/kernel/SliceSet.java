package io.stagger.worker.fixedpoint.kernel;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Some slices of a matrix.
 *
 * @param changes the change that the last pass made to each slice. Sweeps add a share of the
 *     earlier ones.
 * @param work the cost of one pass, in units of the time for one edge
 */
record SliceSet(EdgeMatrix matrix, int[] slices, float[] changes, long work) {
  /**
   * Returns about the geometric mean of the change per work, which a few slices cannot dominate.
   */
  double estimateTypicalChange() {
    long bitSum = 0;
    for (float change : changes) {
      bitSum += Float.floatToRawIntBits(change);
    }
    double mean = Float.intBitsToFloat((int) (bitSum / Math.max(1, changes.length)));
    return mean * changes.length / (double) Math.max(1, work);
  }

  /** Returns the slices whose change per work exceeds {@code threshold}. */
  SliceSet selectSlices(double threshold) {
    return filterSlices(index -> changes[index] > threshold * (double) getSliceWork(index));
  }

  long getSliceWork(int index) {
    return matrix.getWork(slices[index], slices[index] + 1);
  }

  /** Returns the slices whose index in this set passes {@code filter}. */
  SliceSet filterSlices(IntPredicate filter) {
    FloatArrayList selectedChanges = new FloatArrayList();
    IntArrayList selected = new IntArrayList();
    long selectedWork = 0;
    for (int index = 0; index < slices.length; index++) {
      if (filter.test(index)) {
        selected.add(slices[index]);
        selectedChanges.add(changes[index]);
        selectedWork += getSliceWork(index);
      }
    }
    return new SliceSet(
        matrix, selected.toIntArray(), selectedChanges.toFloatArray(), selectedWork);
  }

  int countOmittedSlices() {
    return matrix.getSliceCount() - slices.length;
  }

  double sumChanges() {
    double sum = 0;
    for (float change : changes) {
      sum += change;
    }
    return sum;
  }

  void forEachRow(IntConsumer action) {
    for (int slice : slices) {
      matrix.forEachRow(slice, action);
    }
  }

  static SliceSet ofAll(EdgeMatrix matrix) {
    int count = matrix.getSliceCount();
    return new SliceSet(
        matrix, IntStream.range(0, count).toArray(), new float[count], matrix.getWork(0, count));
  }
}
