package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.proto.TaskRef;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task whose inputs are available.
 *
 * @param pieceBytes the estimated size of its input pieces
 * @param holderSlot the slot that holds most of them, or -1
 * @param weight its relative duration among the tasks of its phase, which is positive
 * @param readers the slots that can run it, or null for all
 * @param producers the earlier tasks that this run repeats first, instead of fetching their outputs
 */
record PlannedTask(
    TaskKey key,
    long pieceBytes,
    int holderSlot,
    long weight,
    @Nullable BitSet readers,
    List<PlannedTask> producers) {
  PlannedTask(TaskKey key, long pieceBytes, int holderSlot, long weight, @Nullable BitSet readers) {
    this(key, pieceBytes, holderSlot, weight, readers, List.of());
  }

  /** Returns a run that repeats {@code repeated}, and so needs no holder. */
  PlannedTask withProducers(List<PlannedTask> repeated) {
    return new PlannedTask(key, pieceBytes, -1, weight, readers, repeated);
  }

  boolean recomputesInputs() {
    return !producers.isEmpty();
  }

  TaskRef toOrder() {
    TaskRef.Builder order = key.toReference().toBuilder().setInputBytes(pieceBytes);
    producers.forEach(producer -> order.addProducers(producer.toOrder()));
    return order.build();
  }

  boolean canRunOn(int slot) {
    return (readers == null || readers.get(slot))
        && (producers.isEmpty()
            || producers.stream().allMatch(producer -> producer.canRunOn(slot)));
  }
}
