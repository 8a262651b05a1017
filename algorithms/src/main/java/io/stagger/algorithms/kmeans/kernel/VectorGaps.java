package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_FMA;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;

/**
 * Reduces each row of products to its gap: the least score less threshold over a group of panels.
 *
 * <p>Minima are taken of the bits, which is several times faster than for floats. That is exact for
 * positive gaps, and keeps the sign of the others. Rows are reduced together, in a binary tree
 * whose every node halves the lanes of twice as many rows.
 */
final class VectorGaps {
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  private VectorGaps() {}

  /**
   * Takes the products of one panel of a group, and sets {@link RowBatch#gapBits} after the last.
   * Returns a bit for each row with a negative gap in {@code panel}.
   */
  static long computeGaps(
      ScoreBatch batch, Panel panel, int fromIndex, int rowCount, int panelIndex, int panelCount) {
    long negativeRows =
        lowerLaneMinima(batch, panel, fromIndex, rowCount, panelIndex == 0, panelCount > 1, false);
    if (panelIndex < panelCount - 1) {
      return negativeRows;
    }
    long groupNegativeRows = reduceRows(batch.rows, fromIndex, rowCount);
    return panelCount > 1 ? negativeRows : groupNegativeRows;
  }

  /**
   * Is {@link #computeGaps} for the products of prefixes, whose negative rows do not count in
   * {@link RowBatch#gapBits}. Their gaps in this panel must come from whole products.
   */
  static long computePrefixGaps(
      ScoreBatch batch, Panel prefix, int fromIndex, int rowCount, int panelIndex, int panelCount) {
    long negativeRows =
        lowerLaneMinima(batch, prefix, fromIndex, rowCount, panelIndex == 0, true, true);
    if (panelIndex == panelCount - 1) {
      reduceRows(batch.rows, fromIndex, rowCount);
    }
    return negativeRows;
  }

  /** Returns a bit for each row with a negative gap in {@code panel}, and sets no gaps. */
  static long findNegativeRows(ScoreBatch batch, Panel panel, int fromIndex, int rowCount) {
    return lowerLaneMinima(batch, panel, fromIndex, rowCount, true, true, false);
  }

  /** Lowers or sets one vector of minima for each row. Returns 0 unless it {@code testsSigns}. */
  private static long lowerLaneMinima(
      ScoreBatch batch,
      Panel panel,
      int fromIndex,
      int rowCount,
      boolean isFirstPanel,
      boolean testsSigns,
      boolean omitsNegativeRows) {
    float[] factors = batch.rows.factors;
    float[] bases = batch.rows.bases;
    long minimaAddress = batch.rows.minimaAddress & ADDRESS_MASK;
    long negativeRows = 0;
    for (int left = 0; left < WIDTH; left += 2 * LANES) {
      int right = left + LANES;
      FloatVector leftOffsets = FloatVector.fromArray(FLOATS, panel.offsets, left);
      FloatVector rightOffsets = FloatVector.fromArray(FLOATS, panel.offsets, right);
      FloatVector leftScales = FloatVector.fromArray(FLOATS, panel.scales, left);
      FloatVector rightScales = FloatVector.fromArray(FLOATS, panel.scales, right);
      FloatVector leftThresholds = FloatVector.fromArray(FLOATS, batch.thresholds, left);
      FloatVector rightThresholds = FloatVector.fromArray(FLOATS, batch.thresholds, right);
      long firstAddress = (batch.rows.productAddress + (long) left * Integer.BYTES) & ADDRESS_MASK;
      for (int row = 0; row < rowCount; row++) {
        long address = firstAddress + row * ROW_BYTES;
        FloatVector factor = FloatVector.broadcast(FLOATS, factors[fromIndex + row]);
        FloatVector base = FloatVector.broadcast(FLOATS, bases[fromIndex + row]);
        FloatVector leftProducts =
            (FloatVector)
                IntVector.fromMemorySegment(INTS, MEMORY, address, ORDER)
                    .convert(VectorOperators.I2F, 0);
        FloatVector leftScores =
            HAS_FMA
                ? leftScales.fma(leftProducts, leftOffsets).fma(factor, base)
                : leftScales.mul(leftProducts).add(leftOffsets).mul(factor).add(base);
        FloatVector rightProducts =
            (FloatVector)
                IntVector.fromMemorySegment(INTS, MEMORY, address + VECTOR_BYTES, ORDER)
                    .convert(VectorOperators.I2F, 0);
        FloatVector rightScores =
            HAS_FMA
                ? rightScales.fma(rightProducts, rightOffsets).fma(factor, base)
                : rightScales.mul(rightProducts).add(rightOffsets).mul(factor).add(base);
        IntVector minima =
            leftScores
                .sub(leftThresholds)
                .reinterpretAsInts()
                .min(rightScores.sub(rightThresholds).reinterpretAsInts());
        long target = minimaAddress + row * (long) VECTOR_BYTES;
        // C2 boxes a vector that is the receiver of a call in a branch that has not run yet.
        long isNegative =
            testsSigns
                ? -IntVector.zero(INTS).compare(VectorOperators.GT, minima).toLong()
                    >>> (Long.SIZE - 1)
                : 0;
        negativeRows |= isNegative << row;
        if (omitsNegativeRows && isNegative != 0) {
          if (isFirstPanel && left == 0) {
            IntVector.broadcast(INTS, Integer.MAX_VALUE).intoMemorySegment(MEMORY, target, ORDER);
          }
        } else if (!isFirstPanel || (WIDTH > 2 * LANES && left > 0)) {
          IntVector.fromMemorySegment(INTS, MEMORY, target, ORDER)
              .min(minima)
              .intoMemorySegment(MEMORY, target, ORDER);
        } else {
          minima.intoMemorySegment(MEMORY, target, ORDER);
        }
      }
    }
    return negativeRows;
  }

  /** Sets {@link RowBatch#gapBits} from the minima. Returns a bit for each negative one. */
  private static long reduceRows(RowBatch rows, int fromIndex, int rowCount) {
    long address = rows.minimaAddress & ADDRESS_MASK;
    int nodeCount = rowCount;
    for (int distance = 1; distance < LANES; distance *= 2) {
      VectorMask<Integer> highLanes = LANE_INDEXES.and(distance).compare(VectorOperators.NE, 0);
      VectorShuffle<Integer> swap =
          LANE_INDEXES.lanewise(VectorOperators.XOR, distance).toShuffle();
      nodeCount = (nodeCount + 1) >> 1;
      for (int node = 0; node < nodeCount; node++) {
        long source = address + node * (2L * VECTOR_BYTES);
        IntVector low = IntVector.fromMemorySegment(INTS, MEMORY, source, ORDER);
        IntVector high = IntVector.fromMemorySegment(INTS, MEMORY, source + VECTOR_BYTES, ORDER);
        low.blend(high, highLanes)
            .min(high.blend(low, highLanes).rearrange(swap))
            .intoMemorySegment(MEMORY, address + node * (long) VECTOR_BYTES, ORDER);
      }
    }
    long negativeRows = 0;
    for (int node = 0; node < nodeCount; node++) {
      IntVector bits =
          IntVector.fromMemorySegment(INTS, MEMORY, address + node * (long) VECTOR_BYTES, ORDER);
      bits.intoArray(rows.gapBits, fromIndex + node * LANES);
      negativeRows |= bits.lt(0).toLong() << (node * LANES);
    }
    return negativeRows & ((1L << rowCount) - 1);
  }
}
