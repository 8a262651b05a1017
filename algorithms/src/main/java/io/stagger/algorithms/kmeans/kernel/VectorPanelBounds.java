package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.GroupBounds.DROPPED_BIT_COUNT;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.MAX_LEVEL;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_BITS;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_COUNT;
import static io.stagger.algorithms.kmeans.kernel.PanelBounds.MAX_SURPLUS;
import static io.stagger.algorithms.kmeans.kernel.PanelBounds.SURPLUS_FACTOR;
import static io.stagger.algorithms.kmeans.kernel.VectorBounds.SPARE_UNIT_COUNT;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.SHORTS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Tests and renews {@link PanelBounds}, one {@link BoundTile} at a time. The test is that of the
 * group, with the panel's surplus, largest norm and growth.
 */
final class VectorPanelBounds {
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);
  private static final int ALL_LANES = (1 << LANES) - 1;

  /** For each mask of 8 lanes, a vector that starts with the indexes of its set bits. */
  private static final int[] LANES_BY_MASK = new int[(1 << Byte.SIZE) * Byte.SIZE];

  static {
    for (int mask = 0; mask < 1 << Byte.SIZE; mask++) {
      int index = mask * Byte.SIZE;
      for (int rest = mask; rest != 0; rest &= rest - 1) {
        LANES_BY_MASK[index++] = Integer.numberOfTrailingZeros(rest);
      }
    }
  }

  private VectorPanelBounds() {}

  /** Decodes the entries of {@code tile}, with the {@code slotDrifts} of each slot. */
  static void loadEntries(BoundTile tile, GroupBounds bounds, int[][] slotDrifts) {
    int[] drifts0 = slotDrifts[0];
    int[] drifts1 = slotDrifts[1];
    int[] drifts2 = slotDrifts[2];
    int[] drifts3 = slotDrifts[3];
    int levelBits = bounds.baseBits - SPARE_UNIT_COUNT;
    for (int index = 0; index < tile.length; index += LANES) {
      int centroid = tile.firstCentroid + index;
      IntVector entries =
          IntVector.broadcast(INTS, 0xffff)
              .and(
                  ShortVector.fromArray(SHORTS, bounds.entries, centroid)
                      .convertShape(VectorOperators.S2I, INTS, 0));
      VectorMask<Integer> bit0 = entries.and(1).compare(NE, 0);
      VectorMask<Integer> bit1 = entries.and(2).compare(NE, 0);
      IntVector drifts =
          IntVector.fromArray(INTS, drifts0, centroid)
              .blend(IntVector.fromArray(INTS, drifts1, centroid), bit0)
              .blend(
                  IntVector.fromArray(INTS, drifts2, centroid)
                      .blend(IntVector.fromArray(INTS, drifts3, centroid), bit0),
                  bit1);
      entries.intoArray(tile.entries, index);
      entries
          .lanewise(ASHR, SLOT_BITS)
          .lanewise(LSHL, DROPPED_BIT_COUNT)
          .add(levelBits)
          .reinterpretAsFloats()
          .add(drifts.and(0xffff0000).reinterpretAsFloats())
          .intoArray(tile.levels, index);
      drifts.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().intoArray(tile.drifts, index);
      IntVector.broadcast(INTS, 1).intoArray(tile.minBits, index);
    }
  }

  /** Sets the forecasts of {@code tile} from {@code entries} of {@link NetDrifts}. */
  static void loadForecast(BoundTile tile, int[] entries) {
    for (int index = 0; index < tile.length; index += LANES) {
      IntVector.fromArray(INTS, entries, tile.firstCentroid + index)
          .lanewise(LSHL, Short.SIZE)
          .reinterpretAsFloats()
          .intoArray(tile.forecasts, index);
    }
  }

  /**
   * Sets the gaps of one panel and its failures, and lowers {@link BoundTile#minBits}. Returns the
   * number of failures, among which may be padding.
   *
   * @param growths the growth of each slot, repeated to fill a vector
   * @param isRenewal whether the failures are those that the forecasts add to the last search's
   */
  static int testPanel(
      BoundTile tile,
      PanelBounds bounds,
      int panel,
      float maxNorm,
      float[] growths,
      boolean isRenewal) {
    int[] words = bounds.getWords(tile.firstCentroid);
    int wordOffset = PanelBounds.getWordOffset(panel);
    int shift = PanelBounds.getShift(panel);
    byte[] renewedMasks = bounds.renewedMasks[panel];
    int[] gapBits = tile.gapBits[panel];
    int firstVector = tile.firstCentroid / LANES;
    int vectorCount = tile.length / LANES;
    int count = 0;
    FloatVector units = FloatVector.broadcast(FLOATS, bounds.getUnit());
    FloatVector negativeNorms = FloatVector.broadcast(FLOATS, -maxNorm);
    IntVector growthBits = FloatVector.fromArray(FLOATS, growths, 0).reinterpretAsInts();
    for (int vector = 0; vector < vectorCount; vector++) {
      int index = vector * LANES;
      IntVector entries = IntVector.fromArray(INTS, tile.entries, index);
      IntVector surpluses =
          IntVector.fromArray(INTS, words, wordOffset + index)
              .lanewise(LSHR, shift)
              .and(MAX_SURPLUS);
      FloatVector levels =
          units.fma(
              surpluses.convert(VectorOperators.I2F, 0),
              FloatVector.fromArray(FLOATS, tile.levels, index));
      // Level 0 without a surplus always fails: its limit is 0, and every other one is a NaN.
      IntVector limits = entries.lanewise(ASHR, SLOT_BITS).or(surpluses).neg().lanewise(LSHR, 1);
      IntVector bits =
          negativeNorms
              .fma(FloatVector.fromArray(FLOATS, tile.drifts, index), levels)
              .sub(entries.selectFrom(growthBits).reinterpretAsFloats())
              .reinterpretAsInts()
              .min(limits);
      bits.intoArray(gapBits, index);
      int mask;
      if (isRenewal) {
        IntVector forecastBits =
            negativeNorms
                .fma(
                    FloatVector.fromArray(FLOATS, tile.forecasts, index),
                    bits.reinterpretAsFloats())
                .reinterpretAsInts()
                .min(bits);
        forecastBits
            .min(IntVector.fromArray(INTS, tile.minBits, index))
            .intoArray(tile.minBits, index);
        mask =
            (int) forecastBits.lt(1).toLong()
                & ~PanelBounds.readMask(renewedMasks, firstVector + vector)
                & ALL_LANES;
      } else {
        bits.min(IntVector.fromArray(INTS, tile.minBits, index)).intoArray(tile.minBits, index);
        mask = (int) bits.lt(1).toLong() & ALL_LANES;
        PanelBounds.writeMask(renewedMasks, firstVector + vector, mask);
      }
      if (LANES == Byte.SIZE) {
        IntVector.fromArray(INTS, LANES_BY_MASK, mask * Byte.SIZE)
            .add(index)
            .intoArray(tile.failures, count);
      } else {
        LANE_INDEXES
            .add(index)
            .compress(VectorMask.fromLong(INTS, mask))
            .intoArray(tile.failures, count);
      }
      count += Integer.bitCount(mask);
    }
    return count;
  }

  /**
   * Rebases to {@code slot} the entries of {@code expiringSlot}, and those with a failure. Each
   * gets the level of its least gap, which replaces its element of {@link BoundTile#levels}.
   */
  static void storeEntries(BoundTile tile, PanelBounds bounds, int slot, int expiringSlot) {
    int baseBits = bounds.group.baseBits;
    for (int index = 0; index < tile.length; index += LANES) {
      IntVector gapBits = IntVector.broadcast(INTS, Integer.MAX_VALUE);
      for (int panel = 0; panel < bounds.panelCount; panel++) {
        gapBits = IntVector.fromArray(INTS, tile.gapBits[panel], index).min(gapBits);
      }
      IntVector levels =
          IntVector.broadcast(INTS, baseBits)
              .max(gapBits)
              .sub(baseBits)
              .lanewise(ASHR, DROPPED_BIT_COUNT)
              .min(MAX_LEVEL);
      levels
          .lanewise(LSHL, DROPPED_BIT_COUNT)
          .add(baseBits)
          .reinterpretAsFloats()
          .intoArray(tile.levels, index);
      IntVector oldEntries = IntVector.fromArray(INTS, tile.entries, index);
      IntVector isKept =
          IntVector.fromArray(INTS, tile.minBits, index)
              .min(oldEntries.and(SLOT_COUNT - 1).lanewise(XOR, expiringSlot))
              .max(0);
      isKept.sub(1).intoArray(tile.rebasedMasks, index);
      ShortVector.zero(SHORTS)
          .or(
              oldEntries
                  .blend(levels.lanewise(LSHL, SLOT_BITS).or(slot), isKept.compare(EQ, 0))
                  .convertShape(VectorOperators.I2S, SHORTS, 0))
          .intoArray(bounds.group.entries, tile.firstCentroid + index);
    }
  }

  /** Sets the surpluses of one panel, for the entries that {@link #storeEntries} has rebased. */
  static void storeSurpluses(BoundTile tile, PanelBounds bounds, int panel) {
    int[] words = bounds.getWords(tile.firstCentroid);
    int wordOffset = PanelBounds.getWordOffset(panel);
    int shift = PanelBounds.getShift(panel);
    int[] gapBits = tile.gapBits[panel];
    FloatVector factors = FloatVector.broadcast(FLOATS, SURPLUS_FACTOR / bounds.getUnit());
    FloatVector halves = FloatVector.broadcast(FLOATS, -0.5f);
    int maxBits = Float.floatToRawIntBits(MAX_SURPLUS);
    for (int index = 0; index < tile.length; index += LANES) {
      // Subtracting a half makes the rounding go down. The low byte then has the surplus.
      IntVector surpluses =
          IntVector.fromArray(INTS, gapBits, index)
              .reinterpretAsFloats()
              .sub(FloatVector.fromArray(FLOATS, tile.levels, index))
              .fma(factors, halves)
              .reinterpretAsInts()
              .max(0)
              .min(maxBits)
              .reinterpretAsFloats()
              .add(ROUNDING_OFFSET)
              .reinterpretAsInts();
      IntVector oldWords = IntVector.fromArray(INTS, words, wordOffset + index);
      surpluses
          .lanewise(LSHL, shift)
          .lanewise(XOR, oldWords)
          .and(IntVector.fromArray(INTS, tile.rebasedMasks, index).and(MAX_SURPLUS << shift))
          .lanewise(XOR, oldWords)
          .intoArray(words, wordOffset + index);
    }
  }
}
