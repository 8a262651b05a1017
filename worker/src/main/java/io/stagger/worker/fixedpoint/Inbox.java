package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.unit.Relay;
import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.TargetList;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What has arrived at this worker for one unit, which it runs, forwards or relays to. */
final class Inbox {
  /** The sections of the counted exchange from {@code unitCount} source units. */
  record Counted(List<Parcel> parcels, int unitCount, long token) {}

  private final Int2ObjectMap<TargetList> listsBySource = new Int2ObjectOpenHashMap<>();
  private List<Parcel> changes = new ArrayList<>();
  private List<Parcel> urgentChanges = new ArrayList<>();
  private List<Parcel> counted = new ArrayList<>();
  private double queuedChange;
  private double urgentChange;
  private long queuedBytes;
  private int coveredCount;
  private long token;
  private @Nullable Combiner combiner;

  void addList(TargetList list) {
    listsBySource.put(list.getSource(), list);
  }

  void addSection(Section section, boolean isCounted) {
    TargetList list = listsBySource.get(section.getSource());
    if (list == null && section.getSource() >= 0) {
      throw new IllegalStateException(
          "a section for unit %d precedes the list of its source %d"
              .formatted(section.getUnit(), section.getSource()));
    }
    if (isCounted) {
      counted.add(new Parcel(section, list));
    } else {
      addChange(new Parcel(section, list));
    }
  }

  void addChange(Parcel parcel) {
    if (parcel.section().isUrgent()) {
      urgentChanges.add(parcel);
      urgentChange += parcel.section().getChange();
    } else {
      changes.add(parcel);
      queuedChange += parcel.section().getChange();
      queuedBytes += parcel.section().getByteCount();
    }
  }

  void addCoverage(int unitCount, long coverageToken) {
    coveredCount += unitCount;
    token += coverageToken;
  }

  int getCoveredCount() {
    return coveredCount;
  }

  boolean hasChanges() {
    return !changes.isEmpty() || hasUrgentChanges();
  }

  boolean hasUrgentChanges() {
    return !urgentChanges.isEmpty();
  }

  double getUrgentChange() {
    return urgentChange;
  }

  double getPendingChange() {
    return queuedChange + urgentChange + (combiner == null ? 0 : combiner.getPendingChange());
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  List<Parcel> takeUrgentChanges() {
    List<Parcel> taken = urgentChanges;
    urgentChanges = new ArrayList<>();
    urgentChange = 0;
    return taken;
  }

  /** Returns the urgent changes too. */
  List<Parcel> takeChanges() {
    List<Parcel> taken = changes;
    taken.addAll(takeUrgentChanges());
    changes = new ArrayList<>();
    queuedChange = 0;
    queuedBytes = 0;
    return taken;
  }

  Counted takeCounted() {
    Counted taken = new Counted(counted, coveredCount, token);
    counted = new ArrayList<>();
    coveredCount = 0;
    token = 0;
    return taken;
  }

  @Nullable Combiner findCombiner() {
    return combiner;
  }

  /** Creates the combiner, unless there is one or there is nothing to combine. */
  void createCombiner(UnitJob job, int source, int unit) {
    if (combiner == null && listsBySource.size() > 1) {
      List<TargetList> lists = List.copyOf(listsBySource.values());
      combiner = new Combiner(() -> new Relay(job, source, unit, lists));
    }
  }
}
