package io.stagger.worker.fixedpoint.unit;

/** A few arrays for each thread, for data that does not outlive a task. */
final class Scratch {
  private static final int ARRAY_COUNT = 5;

  private static final ThreadLocal<short[][]> ARRAYS =
      ThreadLocal.withInitial(() -> new short[ARRAY_COUNT][1]);

  private Scratch() {}

  /**
   * Returns array {@code index}, with any content. Its length is a power of two above {@code
   * count}.
   */
  static short[] getShorts(int index, int count) {
    short[][] arrays = ARRAYS.get();
    if (arrays[index].length <= count) {
      arrays[index] = new short[2 * Integer.highestOneBit(count)];
    }
    return arrays[index];
  }
}
