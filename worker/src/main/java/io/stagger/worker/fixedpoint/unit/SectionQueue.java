package io.stagger.worker.fixedpoint.unit;

import java.util.ArrayList;
import java.util.List;

/** Sections that wait, with the sums of their changes. Thread-safe. */
final class SectionQueue {
  private List<Section> urgentSections = new ArrayList<>();
  private final List<Section> otherSections = new ArrayList<>();
  private double urgentChange;
  private double otherChange;
  private long otherByteCount;

  synchronized void addSection(Section section) {
    if (section.isUrgent()) {
      urgentSections.add(section);
      urgentChange += section.getChange();
    } else {
      otherSections.add(section);
      otherChange += section.getChange();
      otherByteCount += section.getByteCount();
    }
  }

  synchronized List<Section> takeUrgentSections() {
    List<Section> taken = urgentSections;
    urgentSections = new ArrayList<>();
    urgentChange = 0;
    return taken;
  }

  synchronized List<Section> takeSections() {
    List<Section> taken = takeUrgentSections();
    taken.addAll(otherSections);
    otherSections.clear();
    otherChange = 0;
    otherByteCount = 0;
    return taken;
  }

  synchronized double getChange() {
    return urgentChange + otherChange;
  }

  synchronized double getUrgentChange() {
    return urgentChange;
  }

  /** Returns the size of the sections that are not urgent. */
  synchronized long getOtherByteCount() {
    return otherByteCount;
  }
}
