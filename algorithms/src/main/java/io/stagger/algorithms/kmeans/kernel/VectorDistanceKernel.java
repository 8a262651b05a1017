package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.ScoreBatch.COLUMN_COUNT;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_AVX2;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.MIN;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;

/** The kernel for the vectors of {@link VectorShapes}. */
final class VectorDistanceKernel implements DistanceKernel {
  // SWAP_n exchanges the lanes whose indexes differ by the bit n, and HAS_n selects those with it.
  private static final VectorShuffle<Integer> SWAP_1 = createSwap(1);
  private static final VectorShuffle<Integer> SWAP_2 = createSwap(2);
  private static final VectorShuffle<Integer> SWAP_4 = createSwap(4);
  private static final VectorShuffle<Integer> SWAP_8 = createSwap(8);
  private static final VectorMask<Integer> HAS_1 = VectorMask.fromLong(INTS, 0xaaaa);
  private static final VectorMask<Integer> HAS_2 = VectorMask.fromLong(INTS, 0xcccc);
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  /** Adding this rounds a small number to the nearest integer, in the low mantissa bits. */
  private static final float ROUNDING_OFFSET = 0x1.8p23f;

  private static final int ROUNDING_OFFSET_BITS = Float.floatToRawIntBits(ROUNDING_OFFSET);

  /** Subtracting this from a level turns rounding to the nearest into rounding down. */
  private static final float FLOOR_OFFSET = 0.5f + LEVEL_SLACK;

  private static final DistanceKernel SCALAR = new ScalarDistanceKernel();

  static boolean isSupported() {
    return LANES >= 4
        && LANES <= PADDING
        && Boolean.parseBoolean(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseFMA")
                .getValue());
  }

  private static VectorShuffle<Integer> createSwap(int bit) {
    return VectorShuffle.fromOp(INTS, lane -> (lane ^ bit) % LANES);
  }

  @Override
  public BlockScorer createFloatScorer(int dimensionCount) {
    return new VectorFloatScorer(Math.ceilDiv(dimensionCount, 2));
  }

  @Override
  public BlockScorer createPackedScorer(int dimensionCount) {
    return new VectorPackedScorer(dimensionCount);
  }

  @Override
  public float centerPoint(
      float[] points, int offset, float scale, float[] origin, float[] centered) {
    FloatVector scales = FloatVector.broadcast(FLOATS, scale);
    FloatVector squares = FloatVector.zero(FLOATS);
    int vectorEnd = origin.length & -LANES;
    for (int dimension = 0; dimension < vectorEnd; dimension += LANES) {
      FloatVector difference =
          FloatVector.fromArray(FLOATS, points, offset + dimension)
              .mul(scales)
              .sub(FloatVector.fromArray(FLOATS, origin, dimension));
      difference.intoArray(centered, dimension);
      squares = difference.fma(difference, squares);
    }
    float sum = 0;
    for (int dimension = vectorEnd; dimension < origin.length; dimension++) {
      centered[dimension] = points[offset + dimension] * scale - origin[dimension];
      sum += centered[dimension] * centered[dimension];
    }
    return sum + squares.reduceLanes(VectorOperators.ADD);
  }

  @Override
  public float computeSquaredDistance(
      float[] points,
      int offset,
      float[] centroids,
      int centroid,
      int dimensionCount,
      float scale) {
    int centroidOffset = centroid * dimensionCount;
    int vectorEnd = dimensionCount & -LANES;
    FloatVector scales = FloatVector.broadcast(FLOATS, scale);
    FloatVector squares = FloatVector.zero(FLOATS);
    for (int dimension = 0; dimension < vectorEnd; dimension += LANES) {
      FloatVector difference =
          FloatVector.fromArray(FLOATS, points, offset + dimension)
              .mul(scales)
              .sub(
                  FloatVector.fromArray(FLOATS, centroids, centroidOffset + dimension).mul(scales));
      squares = difference.fma(difference, squares);
    }
    float sum = 0;
    for (int dimension = vectorEnd; dimension < dimensionCount; dimension++) {
      float difference =
          points[offset + dimension] * scale - centroids[centroidOffset + dimension] * scale;
      sum += difference * difference;
    }
    return sum + squares.reduceLanes(VectorOperators.ADD);
  }

  @Override
  public void mergePanels(ScoreBatch batch) {
    int[] scoreBits = batch.scoreBits;
    for (int index = 0; index < batch.rowCount * COLUMN_COUNT; index += LANES) {
      IntVector minima = IntVector.broadcast(INTS, ScoreBatch.INFINITY_BITS);
      for (int panel = 1; panel <= batch.panelCount; panel++) {
        minima =
            IntVector.fromArray(INTS, scoreBits, panel * ScoreBatch.PANEL_LENGTH + index)
                .min(minima);
      }
      minima.intoArray(scoreBits, index);
    }
  }

  /** Reduces four rows together, which needs half the instructions of four reductions. */
  @Override
  public void computeMinima(ScoreBatch batch) {
    int[] scoreBits = batch.scoreBits;
    for (int position = 0; position < batch.rowCount; position += 4) {
      int offset = position * COLUMN_COUNT;
      IntVector row0 = IntVector.fromArray(INTS, scoreBits, offset);
      IntVector row1 = IntVector.fromArray(INTS, scoreBits, offset + COLUMN_COUNT);
      IntVector row2 = IntVector.fromArray(INTS, scoreBits, offset + 2 * COLUMN_COUNT);
      IntVector row3 = IntVector.fromArray(INTS, scoreBits, offset + 3 * COLUMN_COUNT);
      for (int column = LANES; column < COLUMN_COUNT; column += LANES) {
        row0 = IntVector.fromArray(INTS, scoreBits, offset + column).min(row0);
        row1 = IntVector.fromArray(INTS, scoreBits, offset + column + COLUMN_COUNT).min(row1);
        row2 = IntVector.fromArray(INTS, scoreBits, offset + column + 2 * COLUMN_COUNT).min(row2);
        row3 = IntVector.fromArray(INTS, scoreBits, offset + column + 3 * COLUMN_COUNT).min(row3);
      }
      IntVector low = row1.blend(row0, HAS_1).rearrange(SWAP_1).min(row0.blend(row1, HAS_1));
      IntVector high = row3.blend(row2, HAS_1).rearrange(SWAP_1).min(row2.blend(row3, HAS_1));
      IntVector minima = high.blend(low, HAS_2).rearrange(SWAP_2).min(low.blend(high, HAS_2));
      if (LANES > 4) {
        minima = minima.rearrange(SWAP_4).min(minima);
      }
      if (LANES > 8) {
        minima = minima.rearrange(SWAP_8).min(minima);
      }
      minima.intoArray(batch.minimumBits, position);
    }
  }

  @Override
  public int removeMinimum(ScoreBatch batch, int position) {
    int offset = position * COLUMN_COUNT;
    IntVector minimum = IntVector.broadcast(INTS, batch.minimumBits[position]);
    long matches = 0;
    for (int column = 0; column < COLUMN_COUNT; column += LANES) {
      matches |=
          IntVector.fromArray(INTS, batch.scoreBits, offset + column).eq(minimum).toLong()
              << column;
    }
    int removedColumn = Long.numberOfTrailingZeros(matches);
    IntVector infinity = IntVector.broadcast(INTS, ScoreBatch.INFINITY_BITS);
    IntVector minima = infinity;
    for (int column = 0; column < COLUMN_COUNT; column += LANES) {
      IntVector remaining =
          IntVector.fromArray(INTS, batch.scoreBits, offset + column)
              .blend(infinity, LANE_INDEXES.eq(removedColumn - column));
      remaining.intoArray(batch.scoreBits, offset + column);
      minima = remaining.min(minima);
    }
    batch.minimumBits[position] = minima.reduceLanes(MIN);
    return removedColumn;
  }

  @Override
  public int selectRows(
      int[] levels, int shift, float[] steps, float drift, float[] thresholds, int[] rows) {
    int count = 0;
    for (int row = 0; row < levels.length; row += LANES) {
      FloatVector level =
          (FloatVector)
              IntVector.fromArray(INTS, levels, row)
                  .lanewise(VectorOperators.LSHR, shift)
                  .and(MAX_LEVEL)
                  .convert(I2F, 0);
      FloatVector bounds = level.mul(FloatVector.fromArray(FLOATS, steps, row)).sub(drift);
      VectorMask<Float> selected = bounds.lt(FloatVector.fromArray(FLOATS, thresholds, row));
      if (HAS_AVX2) {
        LANE_INDEXES.add(row).compress(selected.cast(INTS)).intoArray(rows, count);
        count += selected.trueCount();
      } else {
        count = appendLanes(selected.toLong(), row, rows, count);
      }
    }
    return count;
  }

  @Override
  public void loadScores(
      int[] levels, int shift, float[] bases, float[] steps, float drift, int[] scoreBits) {
    for (int row = 0; row < levels.length; row += LANES) {
      IntVector level =
          IntVector.fromArray(INTS, levels, row)
              .lanewise(VectorOperators.LSHR, shift)
              .and(MAX_LEVEL);
      FloatVector bound =
          ((FloatVector) level.convert(I2F, 0))
              .mul(FloatVector.fromArray(FLOATS, steps, row))
              .add(FloatVector.fromArray(FLOATS, bases, row))
              .sub(drift)
              .reinterpretAsInts()
              .max(0)
              .blend(0, level.eq(0))
              .reinterpretAsFloats();
      bound.mul(bound).reinterpretAsInts().intoArray(scoreBits, row);
    }
  }

  @Override
  public void storeLevels(
      int[] levels, int shift, float[] bases, float[] steps, float drift, int[] scoreBits) {
    for (int row = 0; row < levels.length; row += LANES) {
      IntVector bits = IntVector.fromArray(INTS, scoreBits, row);
      IntVector level =
          bits.reinterpretAsFloats()
              .sqrt()
              .add(drift)
              .sub(FloatVector.fromArray(FLOATS, bases, row))
              .div(FloatVector.fromArray(FLOATS, steps, row))
              .sub(FLOOR_OFFSET)
              .add(ROUNDING_OFFSET)
              .reinterpretAsInts()
              .max(ROUNDING_OFFSET_BITS)
              .min(ROUNDING_OFFSET_BITS + MAX_LEVEL);
      // Only NO_SCORE_BITS overflows.
      IntVector unselected = bits.add(1).lanewise(VectorOperators.ASHR, 31);
      IntVector packed = IntVector.fromArray(INTS, levels, row);
      IntVector changedBits =
          level
              .lanewise(VectorOperators.LSHL, shift)
              .lanewise(VectorOperators.XOR, packed)
              .and(MAX_LEVEL << shift)
              .and(unselected.lanewise(VectorOperators.XOR, -1));
      packed.lanewise(VectorOperators.XOR, changedBits).intoArray(levels, row);
      IntVector.broadcast(INTS, NO_SCORE_BITS).intoArray(scoreBits, row);
    }
  }

  @Override
  public int lowerGaps(
      int[] levels, float step, float[] drifts, float growth, float newStep, int[] indexes) {
    FloatVector steps = FloatVector.broadcast(FLOATS, step);
    FloatVector offset = FloatVector.broadcast(FLOATS, -step - growth);
    FloatVector factor = FloatVector.broadcast(FLOATS, 1 / newStep);
    FloatVector addend = FloatVector.broadcast(FLOATS, 1 - FLOOR_OFFSET);
    int count = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      int firstIndex = shift / Byte.SIZE * levels.length;
      for (int element = 0; element < levels.length; element += LANES) {
        IntVector packed = IntVector.fromArray(INTS, levels, element);
        // Each of the four passes takes the low byte, and shifts its result in at the top.
        IntVector rounded =
            ((FloatVector) packed.and(MAX_LEVEL).convert(I2F, 0))
                .fma(steps, offset)
                .sub(FloatVector.fromArray(FLOATS, drifts, firstIndex + element))
                .fma(factor, addend)
                .add(ROUNDING_OFFSET)
                .reinterpretAsInts();
        rounded
            .max(ROUNDING_OFFSET_BITS)
            .min(ROUNDING_OFFSET_BITS + MAX_LEVEL)
            .lanewise(VectorOperators.LSHL, Integer.SIZE - Byte.SIZE)
            .or(packed.lanewise(VectorOperators.LSHR, Byte.SIZE))
            .intoArray(levels, element);
        VectorMask<Integer> selected = rounded.lt(ROUNDING_OFFSET_BITS + 1);
        if (HAS_AVX2) {
          LANE_INDEXES.add(firstIndex + element).compress(selected).intoArray(indexes, count);
          count += selected.trueCount();
        } else {
          count = appendLanes(selected.toLong(), firstIndex + element, indexes, count);
        }
      }
    }
    return count;
  }

  @Override
  public void storeGaps(int[] levels, float step, int[] gapBits) {
    if (!HAS_AVX2) {
      // NEON has no intrinsic for expand.
      SCALAR.storeGaps(levels, step, gapBits);
      return;
    }
    FloatVector factor = FloatVector.broadcast(FLOATS, 1 / step);
    FloatVector addend = FloatVector.broadcast(FLOATS, 1 - FLOOR_OFFSET);
    int count = 0;
    for (int pass = 0; pass < Integer.BYTES; pass++) {
      for (int element = 0; element < levels.length; element += LANES) {
        IntVector packed = IntVector.fromArray(INTS, levels, element);
        VectorMask<Integer> selected = packed.and(MAX_LEVEL).eq(0);
        IntVector.fromArray(INTS, gapBits, count)
            .reinterpretAsFloats()
            .fma(factor, addend)
            .add(ROUNDING_OFFSET)
            .reinterpretAsInts()
            .max(ROUNDING_OFFSET_BITS)
            .min(ROUNDING_OFFSET_BITS + MAX_LEVEL)
            .and(MAX_LEVEL)
            .expand(selected)
            .or(packed)
            .lanewise(VectorOperators.ROR, Byte.SIZE)
            .intoArray(levels, element);
        count += selected.trueCount();
      }
    }
  }

  @Override
  public void convertToGaps(ScoreBatch batch, float[] upperBounds) {
    int[] scoreBits = batch.scoreBits;
    int endIndex = batch.rowCount * COLUMN_COUNT;
    for (int column = 0; column < COLUMN_COUNT; column += LANES) {
      FloatVector bounds = FloatVector.fromArray(FLOATS, upperBounds, column);
      for (int index = column; index < endIndex; index += COLUMN_COUNT) {
        IntVector.fromArray(INTS, scoreBits, index)
            .max(0)
            .reinterpretAsFloats()
            .sqrt()
            .sub(bounds)
            .reinterpretAsInts()
            .intoArray(scoreBits, index);
      }
    }
  }

  @Override
  public long findNegativeMinima(ScoreBatch batch) {
    long positions = 0;
    for (int position = 0; position < ScoreBatch.ROW_CAPACITY; position += LANES) {
      positions |=
          IntVector.fromArray(INTS, batch.minimumBits, position).lt(0).toLong() << position;
    }
    return positions & ((1L << batch.rowCount) - 1);
  }

  /** Replaces compress, for which NEON has no intrinsic. Returns the new {@code count}. */
  private static int appendLanes(long laneBits, int firstIndex, int[] indexes, int count) {
    for (long bits = laneBits; bits != 0; bits &= bits - 1) {
      indexes[count++] = firstIndex + Long.numberOfTrailingZeros(bits);
    }
    return count;
  }
}
