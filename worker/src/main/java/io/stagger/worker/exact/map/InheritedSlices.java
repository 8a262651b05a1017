package io.stagger.worker.exact.map;

import io.stagger.api.exact.RowTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished slices that this worker has taken over from lost workers in the current round.
 * Those of one loss form a backup of their own, since a copy of the lost worker's sums may cover
 * them sooner.
 */
final class InheritedSlices {
  /** In the order of the losses. */
  private final Map<Integer, SliceBatch> batchesBySlice = new LinkedHashMap<>();

  private int lossCount;

  void addLoss(IntStream slices) {
    lossCount++;
    addBatch(new SliceBatch(true, new RowTable()), slices);
  }

  void addBatch(SliceBatch batch, IntStream unfinishedSlices) {
    unfinishedSlices.forEach(slice -> batchesBySlice.put(slice, batch));
  }

  /**
   * Returns whether they run before this worker's other slices, which thieves can take meanwhile.
   * After repeated losses, those would never run.
   */
  boolean hasPriority() {
    return lossCount == 1;
  }

  IntStream streamSlices() {
    return batchesBySlice.keySet().stream().mapToInt(Integer::intValue);
  }

  boolean contains(int slice) {
    return batchesBySlice.containsKey(slice);
  }

  @Nullable SliceBatch findBatch(int slice) {
    return batchesBySlice.get(slice);
  }

  /** Returns whether {@code slice} was the last unfinished one of its batch. */
  boolean removeSlice(int slice) {
    SliceBatch batch = batchesBySlice.remove(slice);
    return batch != null && !batchesBySlice.containsValue(batch);
  }
}
