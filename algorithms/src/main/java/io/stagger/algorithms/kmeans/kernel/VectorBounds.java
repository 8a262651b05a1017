package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.GroupBounds.DROPPED_BIT_COUNT;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.MAX_LEVEL;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_BITS;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_COUNT;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_COMPRESS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.SHORTS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.NE;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Tests and renews {@link GroupBounds}. */
final class VectorBounds {
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  /** Lowers a level by at least 2^-20 of its value. */
  static final int SPARE_UNIT_COUNT = 32;

  private VectorBounds() {}

  /**
   * Sets the failure masks, and returns the number of failures. Rebases the other bounds of {@code
   * rebasedSlot}. Blends select among the slots, since gathers are slow on many CPUs.
   */
  static int findFailures(
      GroupScreen screen, GroupBounds bounds, int rebasedSlot, int centroidCount) {
    short[] entries = bounds.entries;
    int[] failureMasks = screen.rows.failureMasks;
    int growth0 = Float.floatToRawIntBits(screen.growths[0]);
    int growth1 = Float.floatToRawIntBits(screen.growths[1]);
    int growth2 = Float.floatToRawIntBits(screen.growths[2]);
    int growth3 = Float.floatToRawIntBits(screen.growths[3]);
    int[] drifts0 = screen.drifts[0];
    int[] drifts1 = screen.drifts[1];
    int[] drifts2 = screen.drifts[2];
    int[] drifts3 = screen.drifts[3];
    int baseBits = bounds.baseBits;
    float maxNorm = screen.maxNorm;
    int vectorCount = Math.ceilDiv(centroidCount, LANES);
    int count = 0;
    for (int vector = 0; vector < vectorCount; vector++) {
      int first = vector * LANES;
      IntVector oldEntries =
          IntVector.broadcast(INTS, 0xffff)
              .and(
                  ShortVector.fromArray(SHORTS, entries, first)
                      .convertShape(VectorOperators.S2I, INTS, 0));
      VectorMask<Integer> bit0 = oldEntries.and(1).compare(NE, 0);
      VectorMask<Integer> bit1 = oldEntries.and(2).compare(NE, 0);
      IntVector drifts =
          IntVector.fromArray(INTS, drifts0, first)
              .blend(IntVector.fromArray(INTS, drifts1, first), bit0)
              .blend(
                  IntVector.fromArray(INTS, drifts2, first)
                      .blend(IntVector.fromArray(INTS, drifts3, first), bit0),
                  bit1);
      IntVector growths =
          IntVector.broadcast(INTS, growth0)
              .blend(IntVector.broadcast(INTS, growth1), bit0)
              .blend(
                  IntVector.broadcast(INTS, growth2)
                      .blend(IntVector.broadcast(INTS, growth3), bit0),
                  bit1);
      IntVector levels = oldEntries.lanewise(ASHR, SLOT_BITS);
      IntVector gapBits =
          levels
              .lanewise(LSHL, DROPPED_BIT_COUNT)
              .add(baseBits - SPARE_UNIT_COUNT)
              .reinterpretAsFloats()
              .add(drifts.and(0xffff0000).reinterpretAsFloats())
              .sub(drifts.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().mul(maxNorm))
              .sub(growths.reinterpretAsFloats())
              .reinterpretAsInts();
      int mask = (int) gapBits.min(levels).compare(LE, 0).toLong();
      failureMasks[vector] = mask;
      count += Integer.bitCount(mask);
      IntVector newEntries =
          gapBits
              .max(baseBits)
              .sub(baseBits)
              .lanewise(ASHR, DROPPED_BIT_COUNT)
              .min(MAX_LEVEL)
              .lanewise(LSHL, SLOT_BITS)
              .or(rebasedSlot);
      ShortVector.zero(SHORTS)
          .or(
              oldEntries
                  .blend(newEntries, oldEntries.and(SLOT_COUNT - 1).compare(EQ, rebasedSlot))
                  .convertShape(VectorOperators.I2S, SHORTS, 0))
          .intoArray(entries, first);
    }
    int lastLaneCount = centroidCount - (vectorCount - 1) * LANES;
    int padding = failureMasks[vectorCount - 1] & (-1 << lastLaneCount);
    failureMasks[vectorCount - 1] ^= padding;
    return count - Integer.bitCount(padding);
  }

  /** Selects the failures of a range of vectors, for points with these largest values. */
  static void listFailures(
      RowBatch rows,
      EncodedCentroids centroids,
      float maxNorm,
      float maxResidual,
      int fromVector,
      int toVector) {
    float doubleResidual = 2 * maxResidual;
    float doubleNorm = 2 * maxNorm;
    int count = 0;
    for (int vector = fromVector; vector < toVector; vector++) {
      int first = vector * LANES;
      int mask = rows.failureMasks[vector];
      if (HAS_COMPRESS) {
        VectorMask<Float> failures = VectorMask.fromLong(FLOATS, mask);
        FloatVector errors =
            FloatVector.fromArray(FLOATS, centroids.norms, first)
                .mul(doubleResidual)
                .add(FloatVector.fromArray(FLOATS, centroids.residuals, first).mul(doubleNorm));
        FloatVector.fromArray(FLOATS, centroids.squaredNorms, first)
            .sub(errors)
            .compress(failures)
            .intoArray(rows.bases, count);
        FloatVector.fromArray(FLOATS, centroids.factors, first)
            .compress(failures)
            .intoArray(rows.factors, count);
        LANE_INDEXES.add(first).compress(failures.cast(INTS)).intoArray(rows.selected, count);
        count += Integer.bitCount(mask);
      } else {
        for (; mask != 0; mask &= mask - 1) {
          int centroid = first + Integer.numberOfTrailingZeros(mask);
          rows.bases[count] = centroids.computeBase(centroid, maxNorm, maxResidual);
          rows.factors[count] = centroids.factors[centroid];
          rows.selected[count++] = centroid;
        }
      }
    }
  }

  /** Converts the gap of each selected centroid to its level in {@code slot}. */
  static void storeGaps(RowBatch rows, GroupBounds bounds, int slot, int selectedCount) {
    int[] gapBits = rows.gapBits;
    int baseBits = bounds.baseBits;
    for (int index = 0; index < selectedCount; index += LANES) {
      IntVector.fromArray(INTS, gapBits, index)
          .max(baseBits)
          .sub(baseBits)
          .lanewise(ASHR, DROPPED_BIT_COUNT)
          .min(MAX_LEVEL)
          .lanewise(LSHL, SLOT_BITS)
          .or(slot)
          .intoArray(gapBits, index);
    }
    short[] entries = bounds.entries;
    int[] selected = rows.selected;
    for (int index = 0; index < selectedCount; index++) {
      entries[selected[index]] = (short) gapBits[index];
    }
  }
}
