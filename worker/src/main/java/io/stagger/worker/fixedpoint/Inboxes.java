package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Coverage;
import io.stagger.worker.fixedpoint.proto.Frame;
import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.TargetList;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** This worker's inboxes. It has one for each unit that it holds or relays to. */
final class Inboxes {
  /** Queued changes may take this fraction of a worker's memory before its peers keep theirs. */
  private static final int MEMORY_BYTES_PER_QUEUED_BYTE = 32;

  private final Int2ObjectSortedMap<Inbox> inboxes = new Int2ObjectAVLTreeMap<>();
  private final @Nullable Inbox[] inboxesByUnit;

  /** The units whose inboxes may have sections of the counted exchange. */
  private final BitSet countedUnits = new BitSet();

  private final long maxQueuedBytes;
  private double newUrgentChange;

  Inboxes(int unitCount, long memoryBytes) {
    inboxesByUnit = new Inbox[unitCount];
    maxQueuedBytes = memoryBytes / MEMORY_BYTES_PER_QUEUED_BYTE;
  }

  Inbox getInbox(int unit) {
    Inbox inbox = inboxesByUnit[unit];
    if (inbox == null) {
      inbox = new Inbox();
      inboxesByUnit[unit] = inbox;
      inboxes.put(unit, inbox);
    }
    return inbox;
  }

  IntSortedSet listUnits() {
    return inboxes.keySet();
  }

  int[] listCountedUnits() {
    return countedUnits.stream().toArray();
  }

  Inbox.Counted takeCounted(int unit) {
    countedUnits.clear(unit);
    return getInbox(unit).takeCounted();
  }

  /** Drops the sections of the counted exchange, and the others unless it {@code keepsChanges}. */
  void clearSections(boolean keepsChanges) {
    for (int unit : listUnits()) {
      takeCounted(unit);
      if (!keepsChanges) {
        getInbox(unit).takeChanges();
      }
    }
  }

  void addLists(ByteBuffer payload) {
    TargetList.decodeFrame(payload).forEach(list -> getInbox(list.getUnit()).addList(list));
  }

  /** Returns the change of the sections, or 0 if they belong to the counted exchange. */
  double addFrame(Frame frame, ByteBuffer payload, boolean expectsTotals) {
    boolean isCounted = frame.getCoveragesCount() > 0;
    double change = 0;
    if (payload.hasRemaining()) {
      for (Section section : Section.decodeFrame(payload)) {
        if (section.isTotals() != (isCounted && expectsTotals)) {
          throw new IllegalStateException(
              "a frame mixes totals and changes for unit " + section.getUnit());
        }
        getInbox(section.getUnit()).addSection(section, isCounted);
        change += isCounted ? 0 : section.getChange();
        newUrgentChange += section.isUrgent() ? section.getChange() : 0;
      }
    }
    for (Coverage coverage : frame.getCoveragesList()) {
      for (int index = 0; index < coverage.getDestinationsCount(); index++) {
        int unit = coverage.getDestinations(index);
        getInbox(unit).addCoverage(coverage.getUnitCount(), coverage.getToken());
        countedUnits.set(unit);
      }
    }
    return change;
  }

  /** Returns the urgent change that has arrived since {@link #clearNewUrgentChange}. */
  double getNewUrgentChange() {
    return newUrgentChange;
  }

  void clearNewUrgentChange() {
    newUrgentChange = 0;
  }

  double sumPendingChanges() {
    double sum = 0;
    for (Inbox inbox : inboxes.values()) {
      sum += inbox.getPendingChange();
    }
    return sum;
  }

  boolean isCongested() {
    long queuedBytes = 0;
    for (Inbox inbox : inboxes.values()) {
      queuedBytes += inbox.getQueuedBytes();
    }
    return queuedBytes > maxQueuedBytes;
  }
}
