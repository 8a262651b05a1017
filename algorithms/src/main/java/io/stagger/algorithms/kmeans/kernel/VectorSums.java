package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.SHORTS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The loops that add points to sums in an {@link io.stagger.api.exact.ExactSumFormat}. */
public final class VectorSums {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Float> HALF_FLOATS = SHORTS.withLanes(float.class);
  private static final int LONG_LANES = LANES / 2;

  private VectorSums() {}

  /** Returns the length that the arrays of {@link #extractLimb} need. */
  public static int getPaddedLength(int dimensionCount) {
    return Math.ceilDiv(dimensionCount, LONG_LANES) * LONG_LANES;
  }

  /**
   * Rounds each of {@code terms} to a multiple of {@code unit}, writes that multiple to {@code
   * limb}, and replaces the term by its exact remainder. Returns whether any remainder is not zero.
   */
  public static boolean extractLimb(float[] terms, double unit, long[] limb) {
    DoubleVector offsets = DoubleVector.broadcast(DOUBLES, 0x1.8p52 * unit);
    LongVector remainderBits = LongVector.zero(LONGS);
    for (int index = 0; index < terms.length; index += LONG_LANES) {
      DoubleVector values =
          (DoubleVector)
              FloatVector.fromArray(HALF_FLOATS, terms, index)
                  .convertShape(VectorOperators.F2D, DOUBLES, 0);
      DoubleVector shifted = offsets.add(values);
      shifted.reinterpretAsLongs().sub(offsets.reinterpretAsLongs()).intoArray(limb, index);
      DoubleVector remainders = offsets.sub(shifted).add(values);
      ((FloatVector) remainders.convertShape(VectorOperators.D2F, HALF_FLOATS, 0))
          .intoArray(terms, index);
      remainderBits = remainders.reinterpretAsLongs().or(remainderBits);
    }
    return LongVector.zero(LONGS).compare(VectorOperators.NE, remainderBits).anyTrue();
  }

  /** Adds {@code length} elements of {@code limb} times {@code sign} (1 or -1) to {@code sums}. */
  public static void addLimb(long[] limb, int length, int sign, long[] sums, int offset) {
    LongVector signMask = LongVector.broadcast(LONGS, sign >> 1);
    int vectorEnd = length & -LONG_LANES;
    for (int index = 0; index < vectorEnd; index += LONG_LANES) {
      LongVector.fromArray(LONGS, limb, index)
          .lanewise(VectorOperators.XOR, signMask)
          .sub(signMask)
          .add(LongVector.fromArray(LONGS, sums, offset + index))
          .intoArray(sums, offset + index);
    }
    for (int index = vectorEnd; index < length; index++) {
      sums[offset + index] += sign * limb[index];
    }
  }
}
