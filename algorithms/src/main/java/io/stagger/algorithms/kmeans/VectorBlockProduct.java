package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.ScoreBatch.COLUMN_COUNT;
import static io.stagger.algorithms.kmeans.VectorPackedScorer.BIAS_OFFSET;
import static io.stagger.algorithms.kmeans.VectorPackedScorer.EVEN_LANES;
import static io.stagger.algorithms.kmeans.VectorPackedScorer.NORM_OFFSET;
import static io.stagger.algorithms.kmeans.VectorPackedScorer.PRODUCT_SHIFT;
import static io.stagger.algorithms.kmeans.VectorPackedScorer.TRAILER_LENGTH;
import static io.stagger.algorithms.kmeans.VectorPackedScorer.UNIT_OFFSET;
import static io.stagger.algorithms.kmeans.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.VectorShapes.LONGS;
import static io.stagger.algorithms.kmeans.VectorShapes.PREVENTS_HOISTING;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;

import java.lang.invoke.VarHandle;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

final class VectorBlockProduct {
  /** Unrolled by hand, since a vector is boxed if it crosses a call that is not inlined. */
  static void computeScores(
      boolean isPacked,
      long[][] encodedRows,
      long[] block,
      ScoreBatch batch,
      int position,
      int columnOffset) {
    int stepCount =
        block.length / LANES - (isPacked ? TRAILER_LENGTH : VectorFloatScorer.TRAILER_LENGTH);
    int initialIndex = stepCount + (isPacked ? BIAS_OFFSET : 0);
    int first = batch.fromIndex + position;
    long[] row0 = encodedRows[batch.selectedRows[first]];
    long[] row1 = encodedRows[batch.selectedRows[first + 1]];
    long[] row2 = encodedRows[batch.selectedRows[first + 2]];
    long[] row3 = encodedRows[batch.selectedRows[first + 3]];
    long[] row4 = encodedRows[batch.selectedRows[first + 4]];
    long[] row5 = encodedRows[batch.selectedRows[first + 5]];
    DoubleVector even0 = LongVector.broadcast(LONGS, row0[initialIndex]).reinterpretAsDoubles();
    DoubleVector even1 = LongVector.broadcast(LONGS, row1[initialIndex]).reinterpretAsDoubles();
    DoubleVector even2 = LongVector.broadcast(LONGS, row2[initialIndex]).reinterpretAsDoubles();
    DoubleVector even3 = LongVector.broadcast(LONGS, row3[initialIndex]).reinterpretAsDoubles();
    DoubleVector even4 = LongVector.broadcast(LONGS, row4[initialIndex]).reinterpretAsDoubles();
    DoubleVector even5 = LongVector.broadcast(LONGS, row5[initialIndex]).reinterpretAsDoubles();
    DoubleVector odd0 = even0;
    DoubleVector odd1 = even1;
    DoubleVector odd2 = even2;
    DoubleVector odd3 = even3;
    DoubleVector odd4 = even4;
    DoubleVector odd5 = even5;
    if (!isPacked) {
      even0 = LongVector.fromArray(LONGS, block, stepCount * LANES).reinterpretAsDoubles();
      even1 = even0;
      even2 = even0;
      even3 = even0;
      even4 = even0;
      even5 = even0;
    }
    for (int index = 0; index < stepCount; index++) {
      DoubleVector even = LongVector.fromArray(LONGS, block, index * LANES).reinterpretAsDoubles();
      DoubleVector odd =
          LongVector.fromArray(LONGS, block, index * LANES + LANES / 2).reinterpretAsDoubles();
      DoubleVector point = LongVector.broadcast(LONGS, row0[index]).reinterpretAsDoubles();
      even0 = Step.multiplyAdd(isPacked, point, even, even0);
      odd0 = Step.multiplyAdd(isPacked, point, odd, odd0);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row1[index]).reinterpretAsDoubles();
      even1 = Step.multiplyAdd(isPacked, point, even, even1);
      odd1 = Step.multiplyAdd(isPacked, point, odd, odd1);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row2[index]).reinterpretAsDoubles();
      even2 = Step.multiplyAdd(isPacked, point, even, even2);
      odd2 = Step.multiplyAdd(isPacked, point, odd, odd2);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row3[index]).reinterpretAsDoubles();
      even3 = Step.multiplyAdd(isPacked, point, even, even3);
      odd3 = Step.multiplyAdd(isPacked, point, odd, odd3);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row4[index]).reinterpretAsDoubles();
      even4 = Step.multiplyAdd(isPacked, point, even, even4);
      odd4 = Step.multiplyAdd(isPacked, point, odd, odd4);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row5[index]).reinterpretAsDoubles();
      even5 = Step.multiplyAdd(isPacked, point, even, even5);
      odd5 = Step.multiplyAdd(isPacked, point, odd, odd5);
    }
    int[] scoreBits = batch.scoreBits;
    int offset = position * COLUMN_COUNT + columnOffset;
    if (!isPacked) {
      odd0.reinterpretAsFloats()
          .rearrange(VectorFloatScorer.SWAP_PAIRS)
          .add(even0.reinterpretAsFloats())
          .reinterpretAsInts()
          .intoArray(scoreBits, offset);
      odd1.reinterpretAsFloats()
          .rearrange(VectorFloatScorer.SWAP_PAIRS)
          .add(even1.reinterpretAsFloats())
          .reinterpretAsInts()
          .intoArray(scoreBits, offset + 1 * COLUMN_COUNT);
      odd2.reinterpretAsFloats()
          .rearrange(VectorFloatScorer.SWAP_PAIRS)
          .add(even2.reinterpretAsFloats())
          .reinterpretAsInts()
          .intoArray(scoreBits, offset + 2 * COLUMN_COUNT);
      odd3.reinterpretAsFloats()
          .rearrange(VectorFloatScorer.SWAP_PAIRS)
          .add(even3.reinterpretAsFloats())
          .reinterpretAsInts()
          .intoArray(scoreBits, offset + 3 * COLUMN_COUNT);
      odd4.reinterpretAsFloats()
          .rearrange(VectorFloatScorer.SWAP_PAIRS)
          .add(even4.reinterpretAsFloats())
          .reinterpretAsInts()
          .intoArray(scoreBits, offset + 4 * COLUMN_COUNT);
      odd5.reinterpretAsFloats()
          .rearrange(VectorFloatScorer.SWAP_PAIRS)
          .add(even5.reinterpretAsFloats())
          .reinterpretAsInts()
          .intoArray(scoreBits, offset + 5 * COLUMN_COUNT);
      return;
    }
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

final class Step {
  static DoubleVector multiplyAdd(
      boolean isPacked, DoubleVector point, DoubleVector column, DoubleVector sum) {
    return isPacked
        ? point.fma(column, sum)
        : point
            .reinterpretAsFloats()
            .fma(column.reinterpretAsFloats(), sum.reinterpretAsFloats())
            .reinterpretAsDoubles();
  }
}
