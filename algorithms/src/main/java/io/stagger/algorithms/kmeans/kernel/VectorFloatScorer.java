package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.ScoreBatch.COLUMN_COUNT;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LONGS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.PREVENTS_HOISTING;

import io.stagger.algorithms.kmeans.encoding.FloatPairs;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShuffle;

/**
 * Scores in float32.
 *
 * <p>Each step broadcasts two dimensions of a point at once, against two vectors that hold those
 * dimensions of one block of centroids. A broadcast thus feeds two FMAs although the block is only
 * one vector wide, which keeps the groups that bounds can skip small.
 *
 * <p>Rows and blocks are {@link FloatPairs}, and end with the reduced norms. A block of w columns
 * has their coordinates times -2: for each pair of dimensions, w <em>direct</em> and then w
 * <em>swapped</em> values. Value j of either holds the dimension whose parity is that of j; the
 * direct one belongs to column j, and the swapped one to column j ^ 1.
 */
record VectorFloatScorer(int pairCount) implements BlockScorer {
  private static final int TRAILER_LENGTH = 1;
  private static final VectorShuffle<Float> SWAP_PAIRS =
      VectorShuffle.fromOp(FLOATS, lane -> lane ^ 1);

  @Override
  public int getBlockWidth() {
    return LANES;
  }

  @Override
  public int getRowLength() {
    return TRAILER_LENGTH + DistanceKernel.padLength(2 * pairCount) / 2;
  }

  @Override
  public void encodeRow(CenteredPoint point, long[] row) {
    for (int pair = 0; pair < row.length - TRAILER_LENGTH; pair += LANES / 2) {
      FloatVector.fromArray(FLOATS, point.coordinates, 2 * pair)
          .reinterpretAsLongs()
          .intoArray(row, pair);
    }
    row[pairCount] = FloatPairs.repeatValue(point.reducedNorm);
  }

  @Override
  public long[] createBlock() {
    long[] block = new long[(TRAILER_LENGTH + pairCount) * LANES];
    Arrays.fill(
        block, pairCount * LANES, block.length, FloatPairs.repeatValue(Float.POSITIVE_INFINITY));
    return block;
  }

  @Override
  public void encodeColumn(CenteredPoint point, long[] scratchRow, long[] block, int column) {
    FloatPairs.setValue(block, 2 * pairCount * LANES + column, point.reducedNorm);
    int evenOffset = (column & 1) == 0 ? column : LANES + column - 1;
    int oddOffset = (column & 1) == 0 ? LANES + column + 1 : column;
    for (int dimension = 0; dimension < 2 * pairCount; dimension += 2) {
      int offset = dimension * LANES;
      FloatPairs.setValue(block, offset + evenOffset, -2 * point.coordinates[dimension]);
      FloatPairs.setValue(block, offset + oddOffset, -2 * point.coordinates[dimension + 1]);
    }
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
    FloatVector direct0 =
        LongVector.fromArray(LONGS, block, stepCount * LANES).reinterpretAsFloats();
    FloatVector direct1 = direct0;
    FloatVector direct2 = direct0;
    FloatVector direct3 = direct0;
    FloatVector direct4 = direct0;
    FloatVector direct5 = direct0;
    FloatVector swapped0 = LongVector.broadcast(LONGS, row0[stepCount]).reinterpretAsFloats();
    FloatVector swapped1 = LongVector.broadcast(LONGS, row1[stepCount]).reinterpretAsFloats();
    FloatVector swapped2 = LongVector.broadcast(LONGS, row2[stepCount]).reinterpretAsFloats();
    FloatVector swapped3 = LongVector.broadcast(LONGS, row3[stepCount]).reinterpretAsFloats();
    FloatVector swapped4 = LongVector.broadcast(LONGS, row4[stepCount]).reinterpretAsFloats();
    FloatVector swapped5 = LongVector.broadcast(LONGS, row5[stepCount]).reinterpretAsFloats();
    for (int index = 0; index < stepCount; index++) {
      FloatVector direct = LongVector.fromArray(LONGS, block, index * LANES).reinterpretAsFloats();
      FloatVector swapped =
          LongVector.fromArray(LONGS, block, index * LANES + LANES / 2).reinterpretAsFloats();
      FloatVector point = LongVector.broadcast(LONGS, row0[index]).reinterpretAsFloats();
      direct0 = point.fma(direct, direct0);
      swapped0 = point.fma(swapped, swapped0);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row1[index]).reinterpretAsFloats();
      direct1 = point.fma(direct, direct1);
      swapped1 = point.fma(swapped, swapped1);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row2[index]).reinterpretAsFloats();
      direct2 = point.fma(direct, direct2);
      swapped2 = point.fma(swapped, swapped2);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row3[index]).reinterpretAsFloats();
      direct3 = point.fma(direct, direct3);
      swapped3 = point.fma(swapped, swapped3);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row4[index]).reinterpretAsFloats();
      direct4 = point.fma(direct, direct4);
      swapped4 = point.fma(swapped, swapped4);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, row5[index]).reinterpretAsFloats();
      direct5 = point.fma(direct, direct5);
      swapped5 = point.fma(swapped, swapped5);
    }
    int[] scoreBits = batch.scoreBits;
    int offset = position * COLUMN_COUNT + columnOffset;
    swapped0.rearrange(SWAP_PAIRS).add(direct0).reinterpretAsInts().intoArray(scoreBits, offset);
    swapped1
        .rearrange(SWAP_PAIRS)
        .add(direct1)
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + COLUMN_COUNT);
    swapped2
        .rearrange(SWAP_PAIRS)
        .add(direct2)
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 2 * COLUMN_COUNT);
    swapped3
        .rearrange(SWAP_PAIRS)
        .add(direct3)
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 3 * COLUMN_COUNT);
    swapped4
        .rearrange(SWAP_PAIRS)
        .add(direct4)
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 4 * COLUMN_COUNT);
    swapped5
        .rearrange(SWAP_PAIRS)
        .add(direct5)
        .reinterpretAsInts()
        .intoArray(scoreBits, offset + 5 * COLUMN_COUNT);
  }
}
