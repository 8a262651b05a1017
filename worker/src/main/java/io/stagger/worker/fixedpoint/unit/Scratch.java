package io.stagger.worker.fixedpoint.unit;

/** One array for each thread, for data that does not outlive a task. */
final class Scratch {
  private static final ThreadLocal<double[]> ARRAYS = ThreadLocal.withInitial(() -> new double[1]);

  private Scratch() {}

  /** Returns an array of any content, whose length is a power of two above {@code count}. */
  static double[] getDoubles(int count) {
    if (ARRAYS.get().length <= count) {
      ARRAYS.set(new double[2 * Integer.highestOneBit(count)]);
    }
    return ARRAYS.get();
  }
}
