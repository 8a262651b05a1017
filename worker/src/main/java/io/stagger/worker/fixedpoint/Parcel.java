package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.TargetList;
import io.stagger.worker.fixedpoint.unit.Unit;
import org.jspecify.annotations.Nullable;

/** A section with the list to which its positions refer, or null if its indexes are explicit. */
record Parcel(Section section, @Nullable TargetList list) {
  /** Gives {@code unit} the list, and returns the section. */
  Section unpackFor(Unit unit) {
    if (list != null) {
      unit.addTargetList(list);
    }
    return section;
  }
}
