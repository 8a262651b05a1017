package io.stagger.worker.fixedpoint.kernel;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Some bands of a matrix.
 *
 * @param changes the change that the last pass made to each band. Sweeps add a share of the earlier
 *     ones.
 * @param work the cost of one pass, in units of the time for one edge
 */
record BandSet(EdgeMatrix matrix, int[] bands, float[] changes, long work) {
  /** Returns about the geometric mean of the change per work, which a few bands cannot dominate. */
  double estimateTypicalChange() {
    long bitSum = 0;
    for (float change : changes) {
      bitSum += Float.floatToRawIntBits(change);
    }
    double mean = Float.intBitsToFloat((int) (bitSum / Math.max(1, changes.length)));
    return mean * changes.length / (double) Math.max(1, work);
  }

  /** Returns the bands whose change per work exceeds {@code threshold}. */
  BandSet selectBands(double threshold) {
    return filterBands(index -> changes[index] > threshold * (double) getBandWork(index));
  }

  long getBandWork(int index) {
    return matrix.getWork(bands[index], bands[index] + 1);
  }

  /** Returns the bands whose index in this set passes {@code filter}. */
  BandSet filterBands(IntPredicate filter) {
    FloatArrayList selectedChanges = new FloatArrayList();
    IntArrayList selected = new IntArrayList();
    long selectedWork = 0;
    for (int index = 0; index < bands.length; index++) {
      if (filter.test(index)) {
        selected.add(bands[index]);
        selectedChanges.add(changes[index]);
        selectedWork += getBandWork(index);
      }
    }
    return new BandSet(matrix, selected.toIntArray(), selectedChanges.toFloatArray(), selectedWork);
  }

  int countOmittedBands() {
    return matrix.getBandCount() - bands.length;
  }

  double sumChanges() {
    double sum = 0;
    for (float change : changes) {
      sum += change;
    }
    return sum;
  }

  void forEachRow(IntConsumer action) {
    for (int band : bands) {
      matrix.forEachRow(band, action);
    }
  }

  static BandSet ofAll(EdgeMatrix matrix) {
    int count = matrix.getBandCount();
    return new BandSet(
        matrix, IntStream.range(0, count).toArray(), new float[count], matrix.getWork(0, count));
  }
}
