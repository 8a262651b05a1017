package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.VectorShapes.DOUBLES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HALF_FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/** The loops that add points to sums in an {@link io.stagger.api.exact.ExactSumFormat}. */
public final class VectorSums {
  private static final int LONG_LANES = LANES / 2;

  private VectorSums() {}

  /**
   * Moves {@code point} from {@code oldSums} to {@code newSums}. A limb is the value rounded to its
   * unit, and the next limb takes the exact remainder. Few vectors have one, so most cache lines of
   * the low limbs stay untouched.
   *
   * @param roundingOffsets 1.5 * 2^52 units of each limb
   */
  public static void movePoint(
      float[] point, double[] roundingOffsets, long[] oldSums, long[] newSums) {
    int vectorEnd = point.length & -LONG_LANES;
    for (int dimension = 0; dimension < vectorEnd; dimension += LONG_LANES) {
      DoubleVector values =
          (DoubleVector)
              FloatVector.fromArray(HALF_FLOATS, point, dimension)
                  .convertShape(VectorOperators.F2D, DOUBLES, 0);
      for (int limb = 0; limb < roundingOffsets.length; limb++) {
        DoubleVector offsets = DoubleVector.broadcast(DOUBLES, roundingOffsets[limb]);
        DoubleVector shifted = offsets.add(values);
        LongVector units = shifted.reinterpretAsLongs().sub(offsets.reinterpretAsLongs());
        int index = limb * point.length + dimension;
        LongVector.fromArray(LONGS, oldSums, index).sub(units).intoArray(oldSums, index);
        LongVector.fromArray(LONGS, newSums, index).add(units).intoArray(newSums, index);
        values = offsets.sub(shifted).add(values);
        if (!DoubleVector.zero(DOUBLES).compare(VectorOperators.NE, values).anyTrue()) {
          break;
        }
      }
    }
    for (int dimension = vectorEnd; dimension < point.length; dimension++) {
      double value = point[dimension];
      for (int limb = 0; limb < roundingOffsets.length && value != 0; limb++) {
        double offset = roundingOffsets[limb];
        long units =
            Double.doubleToRawLongBits(offset + value) - Double.doubleToRawLongBits(offset);
        oldSums[limb * point.length + dimension] -= units;
        newSums[limb * point.length + dimension] += units;
        value += offset - (offset + value);
      }
    }
  }
}
