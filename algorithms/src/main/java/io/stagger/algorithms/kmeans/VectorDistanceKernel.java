package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.TileBounds.MAX_LEVEL;
import static jdk.incubator.vector.VectorOperators.MIN;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernel for vectors of 128, 256 and 512 bits.
 *
 * <p>Each step broadcasts two dimensions of a point at once, against two vectors that hold those
 * dimensions of one block of centroids. A broadcast thus feeds two FMAs although the block is only
 * one vector wide, which keeps the groups that bounds can skip small.
 *
 * <p>bin/lib/worker.options forbids inlining any method of this class, so no loop may call one for
 * each step.
 */
final class VectorDistanceKernel implements DistanceKernel {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int LANES = FLOATS.length();
  private static final VectorShuffle<Float> SWAP_PAIRS =
      VectorShuffle.fromOp(FLOATS, lane -> lane ^ 1);

  /**
   * The compiler would hoist all broadcasts of a step, and spill the 16 registers of AVX2. A fence
   * between rows stops it, and emits no instruction on x86.
   */
  private static final boolean PREVENTS_HOISTING =
      LANES == 8 && !"aarch64".equals(System.getProperty("os.arch"));

  private static final int BLOCK_ROW_COUNT = 6;

  /** Adding this rounds a small number to the nearest integer, in the low mantissa bits. */
  private static final float ROUNDING_OFFSET = 0x1.8p23f;

  private static final int ROUNDING_OFFSET_BITS = Float.floatToRawIntBits(ROUNDING_OFFSET);

  static boolean isSupported() {
    return LANES >= 4
        && LANES <= PADDING
        && Boolean.parseBoolean(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseFMA")
                .getValue());
  }

  @Override
  public int getBlockWidth() {
    return LANES;
  }

  @Override
  public float packRow(float[] values, float scale, float[] origin, long[] pairs) {
    FloatVector scales = FloatVector.broadcast(FLOATS, scale);
    FloatVector squares = FloatVector.zero(FLOATS);
    for (int pair = 0; pair < values.length / 2; pair += LANES / 2) {
      FloatVector centered =
          FloatVector.fromArray(FLOATS, values, 2 * pair)
              .mul(scales)
              .sub(FloatVector.fromArray(FLOATS, origin, 2 * pair));
      centered.reinterpretAsLongs().intoArray(pairs, pair);
      squares = centered.fma(centered, squares);
    }
    return squares.reduceLanes(VectorOperators.ADD);
  }

  @Override
  public float computeDotProduct(long[] left, long[] right) {
    FloatVector sums = FloatVector.zero(FLOATS);
    for (int pair = 0; pair < right.length; pair += LANES / 2) {
      sums =
          LongVector.fromArray(LONGS, left, pair)
              .reinterpretAsFloats()
              .fma(LongVector.fromArray(LONGS, right, pair).reinterpretAsFloats(), sums);
    }
    return sums.reduceLanes(VectorOperators.ADD);
  }

  @Override
  public void computeScores(
      PointTile tile,
      int[] rows,
      int fromIndex,
      int toIndex,
      CentroidIndex index,
      ScoreBatch batch) {
    for (int offset = 0; offset < batch.columnCount; offset += LANES) {
      for (int position = 0; position < toIndex - fromIndex; position += BLOCK_ROW_COUNT) {
        scoreRows(tile, rows, fromIndex + position, index, offset, batch, position);
      }
    }
  }

  /** Unrolled by hand, since a vector is boxed if it crosses a call that is not inlined. */
  private static void scoreRows(
      PointTile tile,
      int[] rows,
      int first,
      CentroidIndex index,
      int offset,
      ScoreBatch batch,
      int position) {
    int column = batch.firstColumn + offset;
    float[] block = index.blocks[column / LANES];
    long[] pairs0 = tile.packedRows[rows[first]];
    long[] pairs1 = tile.packedRows[rows[first + 1]];
    long[] pairs2 = tile.packedRows[rows[first + 2]];
    long[] pairs3 = tile.packedRows[rows[first + 3]];
    long[] pairs4 = tile.packedRows[rows[first + 4]];
    long[] pairs5 = tile.packedRows[rows[first + 5]];
    FloatVector direct0 = FloatVector.fromArray(FLOATS, index.reducedNorms, column);
    FloatVector direct1 = direct0;
    FloatVector direct2 = direct0;
    FloatVector direct3 = direct0;
    FloatVector direct4 = direct0;
    FloatVector direct5 = direct0;
    FloatVector swapped0 = FloatVector.broadcast(FLOATS, tile.reducedNorms[rows[first]]);
    FloatVector swapped1 = FloatVector.broadcast(FLOATS, tile.reducedNorms[rows[first + 1]]);
    FloatVector swapped2 = FloatVector.broadcast(FLOATS, tile.reducedNorms[rows[first + 2]]);
    FloatVector swapped3 = FloatVector.broadcast(FLOATS, tile.reducedNorms[rows[first + 3]]);
    FloatVector swapped4 = FloatVector.broadcast(FLOATS, tile.reducedNorms[rows[first + 4]]);
    FloatVector swapped5 = FloatVector.broadcast(FLOATS, tile.reducedNorms[rows[first + 5]]);
    int pairCount = block.length / (2 * LANES);
    for (int pair = 0; pair < pairCount; pair++) {
      FloatVector direct = FloatVector.fromArray(FLOATS, block, pair * 2 * LANES);
      FloatVector swapped = FloatVector.fromArray(FLOATS, block, pair * 2 * LANES + LANES);
      FloatVector point = LongVector.broadcast(LONGS, pairs0[pair]).reinterpretAsFloats();
      direct0 = point.fma(direct, direct0);
      swapped0 = point.fma(swapped, swapped0);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, pairs1[pair]).reinterpretAsFloats();
      direct1 = point.fma(direct, direct1);
      swapped1 = point.fma(swapped, swapped1);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, pairs2[pair]).reinterpretAsFloats();
      direct2 = point.fma(direct, direct2);
      swapped2 = point.fma(swapped, swapped2);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, pairs3[pair]).reinterpretAsFloats();
      direct3 = point.fma(direct, direct3);
      swapped3 = point.fma(swapped, swapped3);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, pairs4[pair]).reinterpretAsFloats();
      direct4 = point.fma(direct, direct4);
      swapped4 = point.fma(swapped, swapped4);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      point = LongVector.broadcast(LONGS, pairs5[pair]).reinterpretAsFloats();
      direct5 = point.fma(direct, direct5);
      swapped5 = point.fma(swapped, swapped5);
    }
    int[] minima = batch.minimumBits;
    direct0 = direct0.add(swapped0.rearrange(SWAP_PAIRS));
    direct0.intoArray(batch.scores, position * batch.columnCount + offset);
    minima[position] = Math.min(minima[position], direct0.reinterpretAsInts().reduceLanes(MIN));
    direct1 = direct1.add(swapped1.rearrange(SWAP_PAIRS));
    direct1.intoArray(batch.scores, (position + 1) * batch.columnCount + offset);
    minima[position + 1] =
        Math.min(minima[position + 1], direct1.reinterpretAsInts().reduceLanes(MIN));
    direct2 = direct2.add(swapped2.rearrange(SWAP_PAIRS));
    direct2.intoArray(batch.scores, (position + 2) * batch.columnCount + offset);
    minima[position + 2] =
        Math.min(minima[position + 2], direct2.reinterpretAsInts().reduceLanes(MIN));
    direct3 = direct3.add(swapped3.rearrange(SWAP_PAIRS));
    direct3.intoArray(batch.scores, (position + 3) * batch.columnCount + offset);
    minima[position + 3] =
        Math.min(minima[position + 3], direct3.reinterpretAsInts().reduceLanes(MIN));
    direct4 = direct4.add(swapped4.rearrange(SWAP_PAIRS));
    direct4.intoArray(batch.scores, (position + 4) * batch.columnCount + offset);
    minima[position + 4] =
        Math.min(minima[position + 4], direct4.reinterpretAsInts().reduceLanes(MIN));
    direct5 = direct5.add(swapped5.rearrange(SWAP_PAIRS));
    direct5.intoArray(batch.scores, (position + 5) * batch.columnCount + offset);
    minima[position + 5] =
        Math.min(minima[position + 5], direct5.reinterpretAsInts().reduceLanes(MIN));
  }

  @Override
  public int removeMinimum(ScoreBatch batch, int position) {
    int scoreOffset = position * batch.columnCount;
    FloatVector minimum = FloatVector.broadcast(FLOATS, batch.getMinimum(position));
    int removedIndex = scoreOffset;
    int lane;
    do {
      lane = FloatVector.fromArray(FLOATS, batch.scores, removedIndex).eq(minimum).firstTrue();
      removedIndex += lane;
    } while (lane == LANES);
    batch.scores[removedIndex] = Float.POSITIVE_INFINITY;
    IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int offset = 0; offset < batch.columnCount; offset += LANES) {
      minima =
          minima.min(
              FloatVector.fromArray(FLOATS, batch.scores, scoreOffset + offset)
                  .reinterpretAsInts());
    }
    batch.minimumBits[position] = minima.reduceLanes(MIN);
    return batch.firstColumn + removedIndex - scoreOffset;
  }

  @Override
  public int selectRows(
      int[] levels, int shift, float[] steps, float drift, float[] thresholds, int[] rows) {
    int count = 0;
    for (int firstRow = 0; firstRow < levels.length; firstRow += Long.SIZE) {
      long selected = 0;
      for (int bit = 0; bit < Long.SIZE; bit += LANES) {
        int row = firstRow + bit;
        FloatVector level =
            (FloatVector)
                IntVector.fromArray(INTS, levels, row)
                    .lanewise(VectorOperators.LSHR, shift)
                    .and(MAX_LEVEL)
                    .convert(VectorOperators.I2F, 0);
        FloatVector bounds = level.mul(FloatVector.fromArray(FLOATS, steps, row)).sub(drift);
        selected |= bounds.lt(FloatVector.fromArray(FLOATS, thresholds, row)).toLong() << bit;
      }
      for (; selected != 0; selected &= selected - 1) {
        rows[count++] = firstRow + Long.numberOfTrailingZeros(selected);
      }
    }
    return count;
  }

  @Override
  public void storeLevels(
      int[] levels, int shift, float[] bases, float[] steps, float drift, float[] scores) {
    for (int row = 0; row < levels.length; row += LANES) {
      FloatVector score = FloatVector.fromArray(FLOATS, scores, row);
      IntVector level =
          score
              .sqrt()
              .add(drift)
              .sub(FloatVector.fromArray(FLOATS, bases, row))
              .div(FloatVector.fromArray(FLOATS, steps, row))
              .sub(0.5f + TileBounds.LEVEL_SLACK)
              .add(ROUNDING_OFFSET)
              .reinterpretAsInts()
              .max(ROUNDING_OFFSET_BITS)
              .min(ROUNDING_OFFSET_BITS + MAX_LEVEL);
      IntVector unselected = score.reinterpretAsInts().lanewise(VectorOperators.ASHR, 31);
      IntVector packed = IntVector.fromArray(INTS, levels, row);
      IntVector changedBits =
          level
              .lanewise(VectorOperators.LSHL, shift)
              .lanewise(VectorOperators.XOR, packed)
              .and(MAX_LEVEL << shift)
              .and(unselected.lanewise(VectorOperators.XOR, -1));
      packed.lanewise(VectorOperators.XOR, changedBits).intoArray(levels, row);
    }
  }
}
