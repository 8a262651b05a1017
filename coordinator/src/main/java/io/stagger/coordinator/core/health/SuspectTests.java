package io.stagger.coordinator.core.health;

import io.stagger.transport.proto.WorkerInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Has healthy workers test the links of those for which somebody waits. A slow link is slow for
 * every peer, whereas a cut, or a slow peer, delays only some.
 */
final class SuspectTests {
  private static final int MAX_RUNNING_COUNT = 16;
  private static final int MAX_RUNNING_COUNT_PER_WORKER = 2;
  private static final int REQUIRED_SLOW_COUNT = 3;
  private static final long TICKS_AFTER_PASS = 10;

  private static final class Series {
    private int runningCount;

    /** The slow results since the last fast one. A test without a reply shows nothing. */
    private int slowCount;

    private long lastPassTick = Long.MIN_VALUE;
    private long nextTestTick;
    private long lastResultTick;
  }

  private final LinkTests tests;
  private final LongSupplier clock;
  private final Map<Long, Series> seriesByIncarnation = new HashMap<>();
  private int runningCount;
  private int testCount;

  /** {@code clock} returns the current tick. */
  SuspectTests(LinkTests tests, LongSupplier clock) {
    this.tests = tests;
    this.clock = clock;
  }

  void discardOldResults() {
    long oldestTick = clock.getAsLong() - WaitHistory.RECENT_TICKS;
    seriesByIncarnation
        .values()
        .removeIf(series -> series.runningCount == 0 && series.lastResultTick < oldestTick);
  }

  /** Waits before a passed test had another cause, so none may be within {@code limitTicks}. */
  boolean hasSlowLink(WorkerInfo worker, double limitTicks) {
    Series series = seriesByIncarnation.get(worker.getIncarnation());
    return series != null
        && series.slowCount >= REQUIRED_SLOW_COUNT
        && series.lastPassTick <= clock.getAsLong() - (long) limitTicks;
  }

  /** Starts the tests that are due. A slow one counts as a wait of its tester. */
  void advanceTests(WorkerInfo suspect, WaitHistory history, List<WorkerInfo> testers) {
    long startTick = clock.getAsLong();
    Series series =
        seriesByIncarnation.computeIfAbsent(suspect.getIncarnation(), _ -> new Series());
    while (!testers.isEmpty()
        && startTick >= series.nextTestTick
        && runningCount < MAX_RUNNING_COUNT
        && series.runningCount < MAX_RUNNING_COUNT_PER_WORKER) {
      runningCount++;
      series.runningCount++;
      WorkerInfo tester = testers.get(Math.floorMod(++testCount, testers.size()));
      tests.measureRate(
          tester,
          suspect,
          rate -> {
            runningCount--;
            series.runningCount--;
            series.lastResultTick = clock.getAsLong();
            if (tests.isHealthyRate(rate, startTick)) {
              series.slowCount = 0;
              series.lastPassTick = startTick;
              series.nextTestTick = series.lastResultTick + TICKS_AFTER_PASS;
            } else if (rate > 0) {
              series.slowCount++;
              history.recordWait(tester.getIncarnation(), startTick, series.lastResultTick + 1);
            }
          });
    }
  }
}
