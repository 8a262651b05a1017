package io.stagger.worker.fixedpoint.exchange;

import io.stagger.worker.fixedpoint.kernel.Contributions;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Identifies the section of a stream that has the contributions of one source group to one range.
 * Groups are combined separately, so a change of one leaves the sections of the others as they are.
 */
record SectionKey(int sourceGroup, VertexRange range) {
  /** Returns the entries for this key in {@code sections}, whose ranges may differ from its own. */
  <T> Contributions selectEntries(
      Map<SectionKey, T> sections, Function<T, Contributions> toVector) {
    List<Contributions> vectors =
        sections.entrySet().stream()
            .filter(entry -> entry.getKey().sourceGroup == sourceGroup)
            .map(entry -> toVector.apply(entry.getValue()))
            .toList();
    return Contributions.selectRange(vectors, range.first(), range.end());
  }
}
