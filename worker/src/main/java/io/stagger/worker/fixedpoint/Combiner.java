package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.unit.Relay;
import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.TargetList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines the sections of this group for one unit of another group. The first task builds the
 * relay from the lists that had arrived, and sections of other sources pass through. Thread-safe.
 */
final class Combiner {
  /** Each pass sends about seven more bits of each change. */
  private static final int REMAINDER_PASS_COUNT = 4;

  private final Supplier<Relay> factory;
  private @Nullable Relay relay;
  private @Nullable TargetList list;
  private long generation;
  private volatile double pendingChange;

  Combiner(Supplier<Relay> factory) {
    this.factory = factory;
  }

  /** Returns the change that the last task has left behind. */
  double getPendingChange() {
    return pendingChange;
  }

  private static List<Section> drainRemainders(Relay relay) {
    List<Section> sections = new ArrayList<>();
    for (int pass = 0; pass < REMAINDER_PASS_COUNT; pass++) {
      sections.addAll(relay.drainSections(0));
    }
    return sections;
  }

  /** Runs in a task. Changes of earlier generations are dropped. */
  synchronized List<Parcel> combineParcels(
      List<Parcel> parcels, long taskGeneration, double residual, Flush.Kind kind) {
    if (relay == null || list == null) {
      relay = factory.get();
      list = relay.listTargets();
      generation = taskGeneration;
    }
    if (taskGeneration < generation) {
      return new ArrayList<>();
    }
    if (taskGeneration > generation) {
      generation = taskGeneration;
      relay.clear();
    }
    List<Parcel> results = new ArrayList<>();
    List<Section> totals = new ArrayList<>();
    for (Parcel parcel : parcels) {
      if (!relay.hasSource(parcel.section().getSource())) {
        results.add(parcel);
      } else if (parcel.section().isTotals()) {
        totals.add(parcel.section());
      } else {
        relay.addSection(parcel.section());
      }
    }
    List<Section> sections =
        switch (kind) {
          case TOTALS -> relay.combineTotals(totals);
          case URGENT_CHANGES -> relay.drainUrgentSections();
          case ALL_CHANGES -> relay.drainSections(residual);
          case LAST_CHANGES -> drainRemainders(relay);
        };
    for (Section section : sections) {
      results.add(new Parcel(section, section.getSource() < 0 ? null : list));
    }
    pendingChange = relay.getPendingChange();
    return results;
  }
}
