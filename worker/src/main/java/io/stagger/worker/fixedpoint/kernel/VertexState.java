package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.fixedpoint.VertexProgram;
import java.util.Arrays;

/** The vertex arrays of a partition, and the passes of a kernel over them. */
final class VertexState {
  /** Short calls let a sweep switch to compiled code as soon as the JIT compiler has it. */
  private static final int BANDS_PER_CALL = 64;

  final VertexProgram program;
  final double[] values;

  /**
   * The contribution of each vertex to its out-edges, followed by the identity. The length is a
   * power of two, so that a mask replaces the bounds check.
   */
  final double[] mapped;

  /** The combination of the other partitions' contributions to each vertex. */
  final double[] inbound;

  private final Kernel kernel;

  VertexState(Kernel kernel, VertexProgram program, int vertexCount) {
    this.kernel = kernel;
    this.program = program;
    inbound = new double[vertexCount];
    values = new double[vertexCount];
    Arrays.setAll(values, program::getInitialValue);
    mapped = new double[2 * Integer.highestOneBit(vertexCount)];
    mapped[vertexCount] = kernel.getJob().getIdentity();
    mapValues();
  }

  /** Must follow every change of {@link #values} other than a sweep. */
  void mapValues() {
    kernel.mapValues(this);
  }

  /** Updates the vertices of {@code set} in place, and returns their total change. */
  double sweepBands(BandSet set) {
    double change = 0;
    for (int from = 0; from < set.bands().length; from += BANDS_PER_CALL) {
      change +=
          kernel.sweepBands(set, from, Math.min(set.bands().length, from + BANDS_PER_CALL), this);
    }
    return change;
  }

  /** Sets {@code output[row]} to the combined contributions to each row of {@code set}. */
  void combineRows(BandSet set, double[] output) {
    for (int from = 0; from < set.bands().length; from += BANDS_PER_CALL) {
      kernel.combineBands(
          set, from, Math.min(set.bands().length, from + BANDS_PER_CALL), mapped, output);
    }
  }
}
