package io.stagger.worker.pointimport;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many partitions the holders of this worker's replicas have made durable. A holder that lags
 * should spend its time on sending, because others can take over only the work that they hold.
 */
final class HolderProgress {
  /** The count of a worker that has nothing left to send. */
  static final int FINISHED = Integer.MAX_VALUE;

  /** A holder lags below this share of the median count. */
  private static final double MIN_SHARE_OF_MEDIAN = 0.7;

  private final Map<Integer, Integer> countsByHolder = new TreeMap<>();
  private int maxUnfinishedCount;

  void recordCount(int holder, int durableCount) {
    countsByHolder.put(holder, durableCount);
    if (durableCount != FINISHED) {
      maxUnfinishedCount = Math.max(maxUnfinishedCount, durableCount);
    }
  }

  /** A holder reports nothing until it has read its input. */
  boolean hasReported(int holder) {
    return countsByHolder.containsKey(holder);
  }

  /** Lists the holders that have reported and do not lag: at least half of those that reported. */
  List<Integer> listTimelyHolders() {
    int median =
        countsByHolder.values().stream()
            .sorted()
            .skip(Math.max(0, countsByHolder.size() - 1) / 2)
            .findFirst()
            .orElse(0);
    double minCount = MIN_SHARE_OF_MEDIAN * Math.min(median, maxUnfinishedCount) - 1;
    return countsByHolder.entrySet().stream()
        .filter(entry -> entry.getValue() >= minCount)
        .map(Map.Entry::getKey)
        .toList();
  }
}
