package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_BITS;
import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VectorLevelsTest {
  private static final int LEVELS_PER_STEP = 64;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7001, 12_863})
  void everyEntryKeepsItsSlotAndNoLevelRises(int minLevel) {
    short[] entries = new short[1 << Short.SIZE];
    for (int entry = 0; entry < entries.length; entry++) {
      entries[entry] = (short) entry;
    }
    short[] words = new short[entries.length / 2];
    VectorLevels.encodeEntries(entries, minLevel, words);
    short[] decoded = new short[entries.length];
    VectorLevels.decodeEntries(words, minLevel, decoded);

    for (int entry = 0; entry < entries.length; entry++) {
      int level = Math.min(entry >> SLOT_BITS, minLevel + VectorLevels.LEVEL_RANGE);
      int leastLevel = level < minLevel + LEVELS_PER_STEP ? 0 : level - LEVELS_PER_STEP + 1;
      assertThat(Short.toUnsignedInt(decoded[entry]) >> SLOT_BITS).isBetween(leastLevel, level);
      assertThat(decoded[entry] & (SLOT_COUNT - 1)).isEqualTo(entry % SLOT_COUNT);
    }
  }
}
