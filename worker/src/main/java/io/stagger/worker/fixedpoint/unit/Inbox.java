package io.stagger.worker.fixedpoint.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The target lists and the queued sections of one unit. Sections wait for the unit's next task,
 * because decoding each on arrival would miss the cache for most values. Thread-safe.
 */
final class Inbox {
  private final int unit;
  private final Map<Integer, TargetList> lists = new ConcurrentHashMap<>();

  /** Filled on first use, so a standby keeps only the encoded lists. */
  private final Map<Integer, int[]> decodedLists = new ConcurrentHashMap<>();

  private List<Section> sections = new ArrayList<>();
  private double queuedNorm;

  Inbox(int unit) {
    this.unit = unit;
  }

  private void checkUnit(Payload payload) {
    if (payload.getUnit() != unit) {
      throw new IllegalArgumentException(
          "unit %d received a payload for unit %d".formatted(unit, payload.getUnit()));
    }
  }

  void addTargetList(TargetList list) {
    checkUnit(list);
    TargetList previous = lists.putIfAbsent(list.getSource(), list);
    if (previous != null && !Arrays.equals(previous.getBytes(), list.getBytes())) {
      throw new IllegalArgumentException(
          "source %d has two different target lists for unit %d".formatted(list.getSource(), unit));
    }
  }

  boolean hasTargetList(int source) {
    return source == Section.EXPLICIT || lists.containsKey(source);
  }

  /** Returns the local index of each position of {@code section}, or null if it is explicit. */
  int @Nullable [] findTargets(Section section) {
    checkUnit(section);
    int source = section.getSource();
    if (source == Section.EXPLICIT) {
      return null;
    }
    TargetList list = lists.get(source);
    if (list == null) {
      throw new IllegalStateException(
          "unit %d has no target list for source %d".formatted(unit, source));
    }
    return getTargets(list);
  }

  int[] getTargets(TargetList list) {
    return list.getSource() == Section.EXPLICIT
        ? list.decodeTargets()
        : decodedLists.computeIfAbsent(list.getSource(), _ -> list.decodeTargets());
  }

  void releaseDecodedLists() {
    decodedLists.clear();
  }

  synchronized void queueSection(Section section) {
    sections.add(section);
    queuedNorm += section.getChange();
  }

  synchronized List<Section> takeSections() {
    List<Section> taken = sections;
    sections = new ArrayList<>();
    queuedNorm = 0;
    return taken;
  }

  synchronized double getQueuedNorm() {
    return queuedNorm;
  }
}
