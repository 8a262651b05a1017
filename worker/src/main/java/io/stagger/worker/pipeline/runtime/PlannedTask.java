package io.stagger.worker.pipeline.runtime;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A task whose inputs are available.
 *
 * @param pieceBytes the estimated size of its input pieces
 * @param holderSlot the slot that holds most of them, or -1
 * @param weight its relative duration among the tasks of its phase, which is positive
 * @param readers the slots that can run it, or null for all
 */
record PlannedTask(
    TaskKey key, long pieceBytes, int holderSlot, long weight, @Nullable BitSet readers) {
  boolean canRunOn(int slot) {
    return readers == null || readers.get(slot);
  }
}
