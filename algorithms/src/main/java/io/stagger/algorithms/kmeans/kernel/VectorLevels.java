package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_BITS;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_COUNT;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.SHORTS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ShortVector;

/**
 * Halves the entries of {@link GroupBounds} for another worker. A <em>code</em> is one byte: the
 * level above a minimum, rounded down to an eighth of a power of two, and then the slot. The codes
 * of the two halves of the entries share their words.
 */
final class VectorLevels {
  private static final int DROPPED_LEVEL_BITS = 6;
  private static final int MAX_STEP = (1 << (Byte.SIZE - SLOT_BITS)) - 1;

  /** A higher level above the minimum is lowered to this. */
  static final int LEVEL_RANGE = MAX_STEP << DROPPED_LEVEL_BITS;

  private static final short SLOT_MASK = SLOT_COUNT - 1;

  private VectorLevels() {}

  static void encodeEntries(short[] entries, int minLevel, short[] words) {
    for (int half = 0; half < 2; half++) {
      for (int index = 0; index < words.length; index += LANES) {
        ShortVector values = ShortVector.fromArray(SHORTS, entries, half * words.length + index);
        values
            .lanewise(LSHR, SLOT_BITS)
            .sub((short) minLevel)
            .lanewise(ASHR, DROPPED_LEVEL_BITS)
            .max((short) 0)
            .min((short) MAX_STEP)
            .lanewise(LSHL, SLOT_BITS)
            .or(values.and(SLOT_MASK))
            .lanewise(LSHL, (long) half * Byte.SIZE)
            .or(ShortVector.fromArray(SHORTS, words, index))
            .intoArray(words, index);
      }
    }
  }

  static void decodeEntries(short[] words, int minLevel, short[] entries) {
    for (int half = 0; half < 2; half++) {
      for (int index = 0; index < words.length; index += LANES) {
        ShortVector codes =
            ShortVector.fromArray(SHORTS, words, index).lanewise(LSHR, (long) half * Byte.SIZE);
        ShortVector steps = codes.lanewise(LSHR, SLOT_BITS).and((short) MAX_STEP);
        steps
            .lanewise(LSHL, DROPPED_LEVEL_BITS)
            .add((short) minLevel)
            .blend(ShortVector.zero(SHORTS), steps.compare(EQ, (short) 0))
            .lanewise(LSHL, SLOT_BITS)
            .or(codes.and(SLOT_MASK))
            .intoArray(entries, half * words.length + index);
      }
    }
  }
}
