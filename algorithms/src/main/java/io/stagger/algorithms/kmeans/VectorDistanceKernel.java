package io.stagger.algorithms.kmeans;

import com.sun.management.HotSpotDiagnosticMXBean;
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
 */
final class VectorDistanceKernel implements DistanceKernel {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int LANES = FLOATS.length();
  private static final VectorShuffle<Float> SWAP_PAIRS =
      VectorShuffle.fromOp(FLOATS, lane -> lane ^ 1);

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
  public float packRow(float[] values, float scale, float[] origin, long[] pairs, int offset) {
    FloatVector scales = FloatVector.broadcast(FLOATS, scale);
    FloatVector squares = FloatVector.zero(FLOATS);
    for (int pair = 0; pair < values.length / 2; pair += LANES / 2) {
      FloatVector centered =
          FloatVector.fromArray(FLOATS, values, 2 * pair)
              .mul(scales)
              .sub(FloatVector.fromArray(FLOATS, origin, 2 * pair));
      centered.reinterpretAsLongs().intoArray(pairs, offset + pair);
      squares = centered.fma(centered, squares);
    }
    return squares.reduceLanes(VectorOperators.ADD);
  }

  @Override
  public float computeDotProduct(long[] left, int leftOffset, long[] right) {
    FloatVector sums = FloatVector.zero(FLOATS);
    for (int pair = 0; pair < right.length; pair += LANES / 2) {
      sums =
          LongVector.fromArray(LONGS, left, leftOffset + pair)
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
    int columnCount = batch.columnCount;
    for (int offset = 0; offset < columnCount; offset += LANES) {
      float[] block = index.blocks[(batch.firstColumn + offset) / LANES];
      for (int next = fromIndex; next < toIndex; next += 4) {
        multiplyFourRows(tile, rows, next, block, batch, (next - fromIndex) * columnCount + offset);
      }
    }
    for (int position = 0; position < toIndex - fromIndex; position++) {
      addNorms(tile.reducedNorms[rows[fromIndex + position]], index.reducedNorms, batch, position);
    }
  }

  private static void multiplyFourRows(
      PointTile tile, int[] rows, int first, float[] block, ScoreBatch batch, int scoreOffset) {
    long[] pairs = tile.pairs;
    int offset0 = rows[first] * tile.stride;
    int offset1 = rows[first + 1] * tile.stride;
    int offset2 = rows[first + 2] * tile.stride;
    int offset3 = rows[first + 3] * tile.stride;
    FloatVector direct0 = FloatVector.zero(FLOATS);
    FloatVector direct1 = direct0;
    FloatVector direct2 = direct0;
    FloatVector direct3 = direct0;
    FloatVector swapped0 = direct0;
    FloatVector swapped1 = direct0;
    FloatVector swapped2 = direct0;
    FloatVector swapped3 = direct0;
    int pairCount = block.length / (2 * LANES);
    for (int pair = 0; pair < pairCount; pair++) {
      FloatVector direct = FloatVector.fromArray(FLOATS, block, pair * 2 * LANES);
      FloatVector swapped = FloatVector.fromArray(FLOATS, block, pair * 2 * LANES + LANES);
      FloatVector point = LongVector.broadcast(LONGS, pairs[offset0 + pair]).reinterpretAsFloats();
      direct0 = point.fma(direct, direct0);
      swapped0 = point.fma(swapped, swapped0);
      point = LongVector.broadcast(LONGS, pairs[offset1 + pair]).reinterpretAsFloats();
      direct1 = point.fma(direct, direct1);
      swapped1 = point.fma(swapped, swapped1);
      point = LongVector.broadcast(LONGS, pairs[offset2 + pair]).reinterpretAsFloats();
      direct2 = point.fma(direct, direct2);
      swapped2 = point.fma(swapped, swapped2);
      point = LongVector.broadcast(LONGS, pairs[offset3 + pair]).reinterpretAsFloats();
      direct3 = point.fma(direct, direct3);
      swapped3 = point.fma(swapped, swapped3);
    }
    int stride = batch.columnCount;
    direct0.add(swapped0.rearrange(SWAP_PAIRS)).intoArray(batch.scores, scoreOffset);
    direct1.add(swapped1.rearrange(SWAP_PAIRS)).intoArray(batch.scores, scoreOffset + stride);
    direct2.add(swapped2.rearrange(SWAP_PAIRS)).intoArray(batch.scores, scoreOffset + 2 * stride);
    direct3.add(swapped3.rearrange(SWAP_PAIRS)).intoArray(batch.scores, scoreOffset + 3 * stride);
  }

  /** Minima compare bit patterns as integers, which avoids the NaN handling of a float minimum. */
  private static void addNorms(
      float pointNorm, float[] columnNorms, ScoreBatch batch, int position) {
    FloatVector pointNorms = FloatVector.broadcast(FLOATS, pointNorm);
    IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    int scoreOffset = position * batch.columnCount;
    for (int offset = 0; offset < batch.columnCount; offset += LANES) {
      FloatVector scores =
          FloatVector.fromArray(FLOATS, batch.scores, scoreOffset + offset)
              .add(FloatVector.fromArray(FLOATS, columnNorms, batch.firstColumn + offset))
              .add(pointNorms);
      scores.intoArray(batch.scores, scoreOffset + offset);
      minima = minima.min(scores.reinterpretAsInts());
    }
    batch.minima[position] = Float.intBitsToFloat(minima.reduceLanes(VectorOperators.MIN));
  }

  @Override
  public int removeMinimum(ScoreBatch batch, int position) {
    int scoreOffset = position * batch.columnCount;
    FloatVector minimum = FloatVector.broadcast(FLOATS, batch.minima[position]);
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
    batch.minima[position] = Float.intBitsToFloat(minima.reduceLanes(VectorOperators.MIN));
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
                    .and(0xff)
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
}
