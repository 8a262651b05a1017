package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** The loops of {@link NetDrifts}. One vector of words holds four vectors of int8 digits. */
final class VectorSteps {
  /** Keeps the inverse of a unit finite. */
  private static final float MIN_MAGNITUDE = 0x1p-100f;

  private VectorSteps() {}

  /**
   * Sets {@code step} to a scaled difference of rows, padded with zeros. Returns a positive upper
   * bound on its magnitudes.
   */
  static float subtractRows(
      float[] left, float[] right, int offset, int length, float scale, float[] step) {
    for (int index = 0; index < length; index++) {
      step[index] = left[offset + index] * scale - right[offset + index] * scale;
    }
    Arrays.fill(step, length, step.length, 0);
    IntVector maxBits = IntVector.broadcast(INTS, Float.floatToRawIntBits(MIN_MAGNITUDE));
    for (int index = 0; index < step.length; index += LANES) {
      maxBits = FloatVector.fromArray(FLOATS, step, index).abs().reinterpretAsInts().max(maxBits);
    }
    return Float.intBitsToFloat(IntVector.zero(INTS).or(maxBits).reduceLanes(VectorOperators.MAX));
  }

  /** Rounds {@code step} to multiples of {@code unit}. Returns the sum of the squared errors. */
  static float quantizeStep(float[] step, float unit, int[] words, int offset) {
    FloatVector squares = FloatVector.zero(FLOATS);
    float inverse = 1 / unit;
    for (int word = 0; word < step.length / Integer.BYTES; word += LANES) {
      IntVector digits = IntVector.zero(INTS);
      for (int digit = 0; digit < Integer.BYTES; digit++) {
        FloatVector values =
            FloatVector.fromArray(FLOATS, step, word * Integer.BYTES + digit * LANES);
        FloatVector rounded = values.mul(inverse).add(ROUNDING_OFFSET);
        FloatVector errors = values.sub(rounded.sub(ROUNDING_OFFSET).mul(unit));
        squares = errors.mul(errors).add(squares);
        digits =
            rounded
                .reinterpretAsInts()
                .and(0xff)
                .lanewise(VectorOperators.LSHL, Integer.SIZE - Byte.SIZE * (digit + 1))
                .or(digits);
      }
      IntVector.zero(INTS).or(digits).intoArray(words, offset + word);
    }
    return FloatVector.zero(FLOATS).add(squares).reduceLanes(VectorOperators.ADD);
  }

  /** Adds a quantized step to {@code sum}. Returns the new sum of its squares. */
  static float addStep(int[] words, int offset, float unit, float[] sum) {
    FloatVector squares = FloatVector.zero(FLOATS);
    for (int word = 0; word < sum.length / Integer.BYTES; word += LANES) {
      for (int digit = 0; digit < Integer.BYTES; digit++) {
        int index = word * Integer.BYTES + digit * LANES;
        FloatVector values =
            FloatVector.broadcast(FLOATS, unit)
                .mul(
                    IntVector.fromArray(INTS, words, offset + word)
                        .lanewise(VectorOperators.LSHL, Byte.SIZE * digit)
                        .lanewise(VectorOperators.ASHR, Integer.SIZE - Byte.SIZE)
                        .convert(VectorOperators.I2F, 0))
                .add(FloatVector.fromArray(FLOATS, sum, index));
        values.intoArray(sum, index);
        squares = values.mul(values).add(squares);
      }
    }
    return FloatVector.zero(FLOATS).add(squares).reduceLanes(VectorOperators.ADD);
  }
}
