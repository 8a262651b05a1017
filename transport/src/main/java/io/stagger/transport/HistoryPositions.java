package io.stagger.transport;

import io.stagger.transport.proto.HistoryPosition;
import java.util.Comparator;

/** Orders events by the replicated log, which needs no clock. */
public final class HistoryPositions {
  public static final Comparator<HistoryPosition> ORDER =
      Comparator.comparingLong(HistoryPosition::getNextScope)
          .thenComparingLong(HistoryPosition::getStateVersion);

  private HistoryPositions() {}

  public static boolean isBefore(HistoryPosition first, HistoryPosition second) {
    return ORDER.compare(first, second) < 0;
  }
}
