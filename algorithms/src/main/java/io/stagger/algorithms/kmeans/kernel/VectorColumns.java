package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** Transforms the columns of {@link PanelEncoder#coordinates}, and preserves their distances. */
final class VectorColumns {
  private static final float SQUARE_ROOT_OF_HALF = (float) Math.sqrt(0.5);
  private static final float SQUARE_ROOT_OF_EIGHTH = (float) Math.sqrt(0.125);

  /** The signs of the dimensions, in an arbitrary pattern with an odd period. */
  private static final long SIGN_BITS = 0x9e3779b97f4a7c15L;

  private VectorColumns() {}

  static void centerColumns(
      float[] coordinates, float scale, float[] origin, float[] squaredNorms) {
    for (int column = 0; column < WIDTH; column += LANES) {
      FloatVector squares = FloatVector.zero(FLOATS);
      for (int dimension = 0; dimension < origin.length; dimension++) {
        int index = dimension * WIDTH + column;

        FloatVector centered =
            FloatVector.fromArray(FLOATS, coordinates, index).mul(scale).sub(origin[dimension]);
        centered.intoArray(coordinates, index);
        squares = centered.mul(centered).add(squares);
      }
      FloatVector.zero(FLOATS).add(squares).intoArray(squaredNorms, column);
    }
  }

  /** Keeps a Hadamard transform from concentrating a regular vector, such as its own output. */
  static void flipSigns(float[] coordinates) {
    for (int index = 0; index < coordinates.length; index += LANES) {
      float sign = (float) (((SIGN_BITS >>> (index / WIDTH % 61)) & 2) - 1);
      FloatVector.fromArray(FLOATS, coordinates, index).mul(sign).intoArray(coordinates, index);
    }
  }

  /**
   * One stage of a Hadamard transform of a block: mixes the values that are {@code length} apart.
   */
  static void rotatePairs(float[] coordinates, int offset, int blockLength, int length) {
    for (int pair = 0; pair < blockLength / 2; pair += LANES) {
      int index = offset + pair + (pair & -length);
      FloatVector low = FloatVector.fromArray(FLOATS, coordinates, index);
      FloatVector high = FloatVector.fromArray(FLOATS, coordinates, index + length);
      low.add(high).mul(SQUARE_ROOT_OF_HALF).intoArray(coordinates, index);
      low.sub(high).mul(SQUARE_ROOT_OF_HALF).intoArray(coordinates, index + length);
    }
  }

  /** Is {@link #rotatePairs} with {@code length}, then twice and four times that, in one pass. */
  static void rotateOctets(float[] coordinates, int offset, int blockLength, int length) {
    for (int octet = 0; octet < blockLength / 8; octet += LANES) {
      int index = offset + octet + 7 * (octet & -length);
      FloatVector value0 = FloatVector.fromArray(FLOATS, coordinates, index);
      FloatVector value1 = FloatVector.fromArray(FLOATS, coordinates, index + length);
      FloatVector value2 = FloatVector.fromArray(FLOATS, coordinates, index + 2 * length);
      FloatVector value3 = FloatVector.fromArray(FLOATS, coordinates, index + 3 * length);
      FloatVector value4 = FloatVector.fromArray(FLOATS, coordinates, index + 4 * length);
      FloatVector value5 = FloatVector.fromArray(FLOATS, coordinates, index + 5 * length);
      FloatVector value6 = FloatVector.fromArray(FLOATS, coordinates, index + 6 * length);
      FloatVector value7 = FloatVector.fromArray(FLOATS, coordinates, index + 7 * length);
      FloatVector pair0 = value0.add(value1);
      FloatVector pair1 = value0.sub(value1);
      FloatVector pair2 = value2.add(value3);
      FloatVector pair3 = value2.sub(value3);
      FloatVector pair4 = value4.add(value5);
      FloatVector pair5 = value4.sub(value5);
      FloatVector pair6 = value6.add(value7);
      FloatVector pair7 = value6.sub(value7);
      FloatVector quad0 = pair0.add(pair2);
      FloatVector quad1 = pair1.add(pair3);
      FloatVector quad2 = pair0.sub(pair2);
      FloatVector quad3 = pair1.sub(pair3);
      FloatVector quad4 = pair4.add(pair6);
      FloatVector quad5 = pair5.add(pair7);
      FloatVector quad6 = pair4.sub(pair6);
      FloatVector quad7 = pair5.sub(pair7);
      quad0.add(quad4).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index);
      quad1.add(quad5).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index + length);
      quad2.add(quad6).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index + 2 * length);
      quad3.add(quad7).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index + 3 * length);
      quad0.sub(quad4).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index + 4 * length);
      quad1.sub(quad5).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index + 5 * length);
      quad2.sub(quad6).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index + 6 * length);
      quad3.sub(quad7).mul(SQUARE_ROOT_OF_EIGHTH).intoArray(coordinates, index + 7 * length);
    }
  }

  /**
   * Rounds a vector of columns to digits of {@code digitBits}, in the scales of {@code target}, and
   * replaces the coordinates by their remainders.
   *
   * @param rowOffset what is added to each digit of a row, to make it unsigned
   */
  static void quantizeColumns(
      float[] coordinates, int column, int digitBits, boolean isRow, int rowOffset, Panel target) {
    FloatVector scales = FloatVector.fromArray(FLOATS, target.scales, column);
    FloatVector inverses = FloatVector.broadcast(FLOATS, 1f).div(scales);
    FloatVector roundingOffsets =
        FloatVector.broadcast(FLOATS, ROUNDING_OFFSET + (isRow ? rowOffset : 0));
    FloatVector squares = FloatVector.zero(FLOATS);
    FloatVector sums = FloatVector.zero(FLOATS);
    int digitsPerWord = Integer.SIZE / digitBits;
    for (int word = 0; word < target.words.length / WIDTH; word++) {
      IntVector words = IntVector.zero(INTS);
      for (int dimension = word * digitsPerWord;
          dimension < (word + 1) * digitsPerWord;
          dimension++) {
        FloatVector values = FloatVector.fromArray(FLOATS, coordinates, dimension * WIDTH + column);
        FloatVector rounded = values.mul(inverses).add(roundingOffsets);
        FloatVector digits = rounded.sub(roundingOffsets);
        FloatVector errors = values.sub(digits.mul(scales));
        errors.intoArray(coordinates, dimension * WIDTH + column);
        squares = errors.mul(errors).add(squares);
        sums = digits.add(sums);
        // Shifts the digit in at the top.
        words =
            rounded
                .reinterpretAsInts()
                .lanewise(VectorOperators.LSHL, Integer.SIZE - digitBits)
                .or(IntVector.zero(INTS).or(words).lanewise(VectorOperators.LSHR, digitBits));
      }
      IntVector.zero(INTS).or(words).intoArray(target.words, word * WIDTH + column);
    }
    FloatVector.zero(FLOATS).add(squares).intoArray(target.residuals, column);
    scales.mul((float) -rowOffset).mul(sums).intoArray(target.offsets, column);
  }
}
