package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The target lists that one unit has received. Thread-safe. */
final class InboundLists {
  private final int unit;
  private final Map<Integer, TargetList> lists = new ConcurrentHashMap<>();

  InboundLists(int unit) {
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
    return list.getTargets();
  }
}
