package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** An outbox of changes or of totals, with the index that has its target lists. */
record Outlet(SourceIndex index, Drain drain) {
  /** Has the contract of {@link Outbox#drainSections}. */
  interface Drain {
    List<Section> drainSections(int[] units, double residual);
  }

  static <T> List<Outlet> listOutlets(Map<SourceIndex, T> outboxes, Function<T, Drain> toDrain) {
    return outboxes.entrySet().stream()
        .map(entry -> new Outlet(entry.getKey(), toDrain.apply(entry.getValue())))
        .toList();
  }
}
