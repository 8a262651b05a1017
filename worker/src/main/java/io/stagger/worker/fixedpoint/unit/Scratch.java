package io.stagger.worker.fixedpoint.unit;

/** A few arrays for each thread, for data that does not outlive a task. They have any content. */
final class Scratch {
  private static final ThreadLocal<Scratch> INSTANCES = ThreadLocal.withInitial(Scratch::new);

  private final short[][] shorts = new short[5][0];
  private final double[][] doubles = new double[2][0];
  private final EdgeBuffer.Storage[] edgeStorages = {
    new EdgeBuffer.Storage(), new EdgeBuffer.Storage()
  };
  private int[] ints = new int[0];

  private Scratch() {}

  /** Returns array {@code index}, whose length is a power of two above {@code count}. */
  static short[] getShorts(int index, int count) {
    short[][] arrays = INSTANCES.get().shorts;
    if (arrays[index].length <= count) {
      arrays[index] = new short[2 * Integer.highestOneBit(count)];
    }
    return arrays[index];
  }

  /** Returns array {@code index}, whose length is at least {@code count}. */
  static double[] getDoubles(int index, int count) {
    double[][] arrays = INSTANCES.get().doubles;
    if (arrays[index].length < count) {
      arrays[index] = new double[count + count / 8];
    }
    return arrays[index];
  }

  /** Returns an array whose length is at least {@code count}. */
  static int[] getInts(int count) {
    Scratch scratch = INSTANCES.get();
    if (scratch.ints.length < count) {
      scratch.ints = new int[count + count / 8];
    }
    return scratch.ints;
  }

  static EdgeBuffer.Storage getEdgeStorage(int index) {
    return INSTANCES.get().edgeStorages[index];
  }
}
