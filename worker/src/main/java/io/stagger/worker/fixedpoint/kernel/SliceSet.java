package io.stagger.worker.fixedpoint.kernel;

import java.util.stream.IntStream;

/**
 * Some slices of a matrix.
 *
 * @param changes the change that the last pass over the set made to each slice
 * @param work the cost of one pass, in units of the time for one edge
 */
record SliceSet(EdgeMatrix matrix, int[] slices, float[] changes, long work) {
  static SliceSet ofAll(EdgeMatrix matrix) {
    int count = matrix.getSliceCount();
    return new SliceSet(
        matrix, IntStream.range(0, count).toArray(), new float[count], matrix.getWork(0, count));
  }
}
