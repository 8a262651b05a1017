package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.ScoreBatch.COLUMN_COUNT;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.DOUBLES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LONGS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.PREVENTS_HOISTING;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;

import io.stagger.algorithms.kmeans.encoding.FloatPairs;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Scores with three multiply-adds in each float64 lane of an FMA, where float32 has two. The price
 * is an error of about 1% of |x||c| at 128 dimensions.
 *
 * <p>With B = 2^19, an element of a row is x0 + x1 B + x2 B^2, and one of a column is (c2 + c1 B +
 * c0 B^2) / B^2 (Kronecker substitution). Their product is
 *
 * <pre>x2 c0 B^2 + (x1 c0 + x2 c1) B + (x0 c0 + x1 c1 + x2 c2) + (x0 c1 + x1 c2) / B + x0 c2 / B^2
 * </pre>
 *
 * <p>The middle and high <em>digits</em> x1, x2, c1 and c0 are rounded to integers, so the first
 * two terms vanish modulo B, which leaves the dot product. Both vectors are scaled to a norm a
 * little below 2^9. The dot product is therefore within +-B/2, and any sum of products is within
 * +-2^56. A sum that starts at 1.5 x 2^57 keeps its exponent, and its 14 low mantissa bits are the
 * dot product in units of 32. For n elements, the error is at most:
 *
 * <ul>
 *   <li>A(x) + A(c) for rounding digits, where 2 A = (w + 1) |e|^2 + |p|^2 / w. Here e holds a
 *       vector's rounding errors, p its low and middle digits, which meet the other vector's
 *       errors, and w is any positive weight (Cauchy-Schwarz, then the inequality of means);
 *   <li>8 sqrt(n) for rounding elements to float64, which moves a low digit by at most 2^-7;
 *   <li>16 (n + 1) for rounding the sum and its initial value;
 *   <li>2 for the last two terms, and for all float32 operations on the dot product and its units.
 * </ul>
 *
 * <p>Each vector's <em>bias</em> is its share of that error, and is added to the dot product.
 */
final class VectorPackedScorer implements BlockScorer {
  private static final double DIGIT_BASE = 0x1p19;
  private static final double SUM_OFFSET = 0x1.8p57;

  /** Adding and subtracting this rounds a small number to the nearest integer. */
  private static final double ROUNDING_OFFSET = 0x1.8p52;

  /** Moves the 14 low bits of a sum to the top of an int, which then counts in units of 2^-13. */
  private static final int PRODUCT_SHIFT = 18;

  private static final float PRODUCT_UNIT = 0x1p-13f;

  private static final VectorMask<Integer> EVEN_LANES = VectorMask.fromLong(INTS, 0x5555);

  // The trailer after a row's elements. That of a block has a vector of float32 for each field.
  private static final int NORM_OFFSET = 0;
  private static final int UNIT_OFFSET = 1;
  private static final int BIAS_OFFSET = 2;
  private static final int TRAILER_LENGTH = 3;

  /** Element i holds the dimensions i, elementCount + i and 2 elementCount + i. */
  private final int elementCount;

  /** The weight w that makes the bound tight for typical vectors. */
  private final double errorWeight;

  /** The part of a bias that does not depend on the vector. */
  private final double fixedBias;

  private final float scaledNorm;

  VectorPackedScorer(int dimensionCount) {
    elementCount = Math.ceilDiv(dimensionCount, 3);
    errorWeight = Math.sqrt(2 * DIGIT_BASE / elementCount);
    fixedBias = 4 * Math.sqrt(elementCount) + 8 * elementCount + 9;
    // The last vector of a row may count dimensions twice, which only raises the bias.
    double maxErrorSquares = (elementCount + DistanceKernel.PADDING) / 2.0;
    double maxBias =
        fixedBias + ((errorWeight + 1) * maxErrorSquares + DIGIT_BASE / errorWeight) / 2;
    scaledNorm = (float) Math.sqrt(DIGIT_BASE / 2 - 4 * maxBias);
  }

  @Override
  public int getBlockWidth() {
    return LANES;
  }

  @Override
  public int getRowLength() {
    return TRAILER_LENGTH + Math.ceilDiv(elementCount, LANES / 2) * (LANES / 2);
  }

  @Override
  public void encodeRow(CenteredPoint point, long[] row) {
    double bias = packDigits(point, 0, 2 * elementCount, row);
    row[elementCount + BIAS_OFFSET] = Double.doubleToRawLongBits(SUM_OFFSET + bias);
    row[elementCount + NORM_OFFSET] = FloatPairs.repeatValue(point.reducedNorm);
  }

  @Override
  public long[] createBlock() {
    long[] block = new long[(TRAILER_LENGTH + elementCount) * LANES];
    int normIndex = (elementCount + NORM_OFFSET) * LANES;
    Arrays.fill(
        block, normIndex, normIndex + LANES, FloatPairs.repeatValue(Float.POSITIVE_INFINITY));
    return block;
  }

  /** For each element, a block has a vector of its even columns, and one of its odd columns. */
  @Override
  public void encodeColumn(CenteredPoint point, long[] scratchRow, long[] block, int column) {
    double bias = packDigits(point, 2 * elementCount, 0, scratchRow);
    float unit = -2 * FloatPairs.getValue(scratchRow, 2 * (elementCount + UNIT_OFFSET));
    FloatPairs.setValue(
        block, 2 * (elementCount + NORM_OFFSET) * LANES + column, point.reducedNorm);
    FloatPairs.setValue(
        block, 2 * (elementCount + UNIT_OFFSET) * LANES + column, unit * PRODUCT_UNIT);
    FloatPairs.setValue(
        block, 2 * (elementCount + BIAS_OFFSET) * LANES + column, (float) (unit * bias));
    int lane = column / 2 + column % 2 * (LANES / 2);
    for (int index = 0; index < elementCount; index++) {
      double element = Double.longBitsToDouble(scratchRow[index]) / (DIGIT_BASE * DIGIT_BASE);
      block[index * LANES + lane] = Double.doubleToRawLongBits(element);
    }
  }

  /**
   * Stores the elements and the coordinate that a digit of 1 stands for in {@code row}. The low and
   * high digits start at the dimensions {@code firstLow} and {@code firstHigh}. Returns the bias.
   */
  private double packDigits(CenteredPoint point, int firstLow, int firstHigh, long[] row) {
    // The addend covers squares that underflowed.
    float unit = (float) Math.sqrt(point.squaredNorm + 0x1p-100f) / scaledNorm;
    float[] coordinates = point.coordinates;
    DoubleVector factor = DoubleVector.broadcast(DOUBLES, 1 / unit);
    DoubleVector offset = DoubleVector.broadcast(DOUBLES, ROUNDING_OFFSET);
    DoubleVector base = DoubleVector.broadcast(DOUBLES, DIGIT_BASE);
    DoubleVector errorSquares = DoubleVector.zero(DOUBLES);
    DoubleVector digitSquares = DoubleVector.zero(DOUBLES);
    for (int index = 0; index < elementCount; index += LANES / 2) {
      DoubleVector low =
          factor.mul(FloatVector.fromArray(FLOATS, coordinates, firstLow + index).convert(F2D, 0));
      DoubleVector middle =
          factor.mul(
              FloatVector.fromArray(FLOATS, coordinates, elementCount + index).convert(F2D, 0));
      DoubleVector high =
          factor.mul(FloatVector.fromArray(FLOATS, coordinates, firstHigh + index).convert(F2D, 0));
      DoubleVector roundedMiddle = middle.add(offset).sub(offset);
      DoubleVector roundedHigh = high.add(offset).sub(offset);
      roundedHigh
          .fma(base, roundedMiddle)
          .fma(base, low)
          .reinterpretAsLongs()
          .intoArray(row, index);
      DoubleVector middleError = middle.sub(roundedMiddle);
      DoubleVector highError = high.sub(roundedHigh);
      errorSquares = highError.fma(highError, middleError.fma(middleError, errorSquares));
      digitSquares = low.fma(low, middle.fma(middle, digitSquares));
    }
    row[elementCount + UNIT_OFFSET] = FloatPairs.repeatValue(unit);
    return fixedBias
        + DoubleVector.broadcast(DOUBLES, (errorWeight + 1) / 2)
            .fma(errorSquares, DoubleVector.broadcast(DOUBLES, 0.5 / errorWeight).mul(digitSquares))
            .reduceLanes(VectorOperators.ADD);
  }

  /** Unrolled by hand, since a vector is boxed if it crosses a call that is not inlined. */
  @Override
  public void computeScores(
      long[][] encodedRows, long[] block, ScoreBatch batch, int position, int columnOffset) {
    int stepCount = block.length / LANES - TRAILER_LENGTH;
    int first = batch.fromIndex + position;
    long[] row0 = encodedRows[batch.selectedRows[first]];
    long[] row1 = encodedRows[batch.selectedRows[first + 1]];
    long[] row2 = encodedRows[batch.selectedRows[first + 2]];
    long[] row3 = encodedRows[batch.selectedRows[first + 3]];
    long[] row4 = encodedRows[batch.selectedRows[first + 4]];
    long[] row5 = encodedRows[batch.selectedRows[first + 5]];
    DoubleVector even0 =
        LongVector.broadcast(LONGS, row0[stepCount + BIAS_OFFSET]).reinterpretAsDoubles();
    DoubleVector even1 =
        LongVector.broadcast(LONGS, row1[stepCount + BIAS_OFFSET]).reinterpretAsDoubles();
    DoubleVector even2 =
        LongVector.broadcast(LONGS, row2[stepCount + BIAS_OFFSET]).reinterpretAsDoubles();
    DoubleVector even3 =
        LongVector.broadcast(LONGS, row3[stepCount + BIAS_OFFSET]).reinterpretAsDoubles();
    DoubleVector even4 =
        LongVector.broadcast(LONGS, row4[stepCount + BIAS_OFFSET]).reinterpretAsDoubles();
    DoubleVector even5 =
        LongVector.broadcast(LONGS, row5[stepCount + BIAS_OFFSET]).reinterpretAsDoubles();
    DoubleVector odd0 = even0;
    DoubleVector odd1 = even1;
    DoubleVector odd2 = even2;
    DoubleVector odd3 = even3;
    DoubleVector odd4 = even4;
    DoubleVector odd5 = even5;
    for (int index = 0; index < stepCount; index++) {
      DoubleVector even = LongVector.fromArray(LONGS, block, index * LANES).reinterpretAsDoubles();
      DoubleVector odd =
          LongVector.fromArray(LONGS, block, index * LANES + LANES / 2).reinterpretAsDoubles();
      DoubleVector point = LongVector.broadcast(LONGS, row0[index]).reinterpretAsDoubles();
      even0 = point.fma(even, even0);
      odd0 = point.fma(odd, odd0);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row1[index]).reinterpretAsDoubles();
      even1 = point.fma(even, even1);
      odd1 = point.fma(odd, odd1);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row2[index]).reinterpretAsDoubles();
      even2 = point.fma(even, even2);
      odd2 = point.fma(odd, odd2);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row3[index]).reinterpretAsDoubles();
      even3 = point.fma(even, even3);
      odd3 = point.fma(odd, odd3);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row4[index]).reinterpretAsDoubles();
      even4 = point.fma(even, even4);
      odd4 = point.fma(odd, odd4);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row5[index]).reinterpretAsDoubles();
      even5 = point.fma(even, even5);
      odd5 = point.fma(odd, odd5);
    }
    int[] scoreBits = batch.scoreBits;
    int offset = position * COLUMN_COUNT + columnOffset;
    IntVector sums0 =
        odd0.reinterpretAsLongs()
            .lanewise(LSHL, 32)
            .reinterpretAsInts()
            .blend(even0.reinterpretAsInts(), EVEN_LANES);
    IntVector sums1 =
        odd1.reinterpretAsLongs()
            .lanewise(LSHL, 32)
            .reinterpretAsInts()
            .blend(even1.reinterpretAsInts(), EVEN_LANES);
    IntVector sums2 =
        odd2.reinterpretAsLongs()
            .lanewise(LSHL, 32)
            .reinterpretAsInts()
            .blend(even2.reinterpretAsInts(), EVEN_LANES);
    IntVector sums3 =
        odd3.reinterpretAsLongs()
            .lanewise(LSHL, 32)
            .reinterpretAsInts()
            .blend(even3.reinterpretAsInts(), EVEN_LANES);
    IntVector sums4 =
        odd4.reinterpretAsLongs()
            .lanewise(LSHL, 32)
            .reinterpretAsInts()
            .blend(even4.reinterpretAsInts(), EVEN_LANES);
    IntVector sums5 =
        odd5.reinterpretAsLongs()
            .lanewise(LSHL, 32)
            .reinterpretAsInts()
            .blend(even5.reinterpretAsInts(), EVEN_LANES);
    if (PREVENTS_HOISTING) {
      VarHandle.acquireFence();
    }
    FloatVector norms =
        LongVector.fromArray(LONGS, block, (stepCount + NORM_OFFSET) * LANES).reinterpretAsFloats();
    FloatVector units =
        LongVector.fromArray(LONGS, block, (stepCount + UNIT_OFFSET) * LANES).reinterpretAsFloats();
    FloatVector biases =
        LongVector.fromArray(LONGS, block, (stepCount + BIAS_OFFSET) * LANES).reinterpretAsFloats();
    ((FloatVector) sums0.lanewise(LSHL, PRODUCT_SHIFT).convert(I2F, 0))
        .fma(units, biases)
        .fma(
            LongVector.broadcast(LONGS, row0[stepCount + UNIT_OFFSET]).reinterpretAsFloats(),
            norms.add(
                LongVector.broadcast(LONGS, row0[stepCount + NORM_OFFSET]).reinterpretAsFloats()))
        .reinterpretAsInts()
        .intoArray(scoreBits, offset);
    ((FloatVector) sums1.lanewise(LSHL, PRODUCT_SHIFT).convert(I2F, 0))
        .fma(units, biases)
        .fma(
            LongVector.broadcast(LONGS, row1[stepCount + UNIT_OFFSET]).reinterpretAsFloats(),
            norms.add(
                LongVector.broadcast(LONGS, row1[stepCount + NORM_OFFSET]).reinterpretAsFloats()))
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + COLUMN_COUNT);
    ((FloatVector) sums2.lanewise(LSHL, PRODUCT_SHIFT).convert(I2F, 0))
        .fma(units, biases)
        .fma(
            LongVector.broadcast(LONGS, row2[stepCount + UNIT_OFFSET]).reinterpretAsFloats(),
            norms.add(
                LongVector.broadcast(LONGS, row2[stepCount + NORM_OFFSET]).reinterpretAsFloats()))
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 2 * COLUMN_COUNT);
    ((FloatVector) sums3.lanewise(LSHL, PRODUCT_SHIFT).convert(I2F, 0))
        .fma(units, biases)
        .fma(
            LongVector.broadcast(LONGS, row3[stepCount + UNIT_OFFSET]).reinterpretAsFloats(),
            norms.add(
                LongVector.broadcast(LONGS, row3[stepCount + NORM_OFFSET]).reinterpretAsFloats()))
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 3 * COLUMN_COUNT);
    ((FloatVector) sums4.lanewise(LSHL, PRODUCT_SHIFT).convert(I2F, 0))
        .fma(units, biases)
        .fma(
            LongVector.broadcast(LONGS, row4[stepCount + UNIT_OFFSET]).reinterpretAsFloats(),
            norms.add(
                LongVector.broadcast(LONGS, row4[stepCount + NORM_OFFSET]).reinterpretAsFloats()))
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 4 * COLUMN_COUNT);
    ((FloatVector) sums5.lanewise(LSHL, PRODUCT_SHIFT).convert(I2F, 0))
        .fma(units, biases)
        .fma(
            LongVector.broadcast(LONGS, row5[stepCount + UNIT_OFFSET]).reinterpretAsFloats(),
            norms.add(
                LongVector.broadcast(LONGS, row5[stepCount + NORM_OFFSET]).reinterpretAsFloats()))
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 5 * COLUMN_COUNT);
  }
}
