package io.stagger.worker.fixedpoint.unit;

/** A few arrays for each thread, for data that does not outlive a task. */
final class Scratch {
  private static final int ARRAY_COUNT = 3;

  private static final ThreadLocal<double[][]> ARRAYS =
      ThreadLocal.withInitial(() -> new double[ARRAY_COUNT][1]);

  private Scratch() {}

  /**
   * Returns array {@code index}, with any content. Its length is a power of two above {@code
   * count}.
   */
  static double[] getDoubles(int index, int count) {
    double[][] arrays = ARRAYS.get();
    if (arrays[index].length <= count) {
      arrays[index] = new double[2 * Integer.highestOneBit(count)];
    }
    return arrays[index];
  }
}
