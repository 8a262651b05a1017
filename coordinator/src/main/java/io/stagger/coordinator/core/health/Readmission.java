package io.stagger.coordinator.core.health;

import io.stagger.coordinator.core.term.Term;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Tests the links of excluded workers until they have shown that they are healthy. Each further
 * exclusion of a process within a short time doubles the number of tests that it must pass.
 */
final class Readmission {
  private static final int FIRST_REQUIRED_SCORE = 5;
  private static final int MAX_DOUBLING_COUNT = 7;

  private static final long FORGET_TICKS = Duration.ofMinutes(10).dividedBy(Term.TICK_INTERVAL);

  /** A passed test scores 1, so a worker must pass more than 80% of its tests. */
  private static final int FAILURE_PENALTY = 4;

  private static final long TEST_INTERVAL_TICKS = 5;

  private static final class Progress {
    private List<Long> latePeers = List.of();
    private int exclusionCount;
    private int testCount;
    private int score;
    private long nextTestTick;
  }

  private final LinkTests tests;
  private final Map<Long, Progress> progressByIncarnation = new HashMap<>();

  /** The workers of a host share its link, so they are tested one at a time. */
  private final Set<String> testedHosts = new HashSet<>();

  Readmission(LinkTests tests) {
    this.tests = tests;
  }

  void retainWorkers(LongPredicate isCurrent) {
    progressByIncarnation.keySet().removeIf(incarnation -> !isCurrent.test(incarnation));
  }

  /** {@code latePeers} have waited for {@code worker}, so they are the ones to test it. */
  void recordExclusion(WorkerInfo worker, List<Long> latePeers, long tick) {
    Progress progress = getProgress(worker);
    progress.latePeers = latePeers;
    progress.exclusionCount =
        tick - progress.nextTestTick > FORGET_TICKS ? 1 : progress.exclusionCount + 1;
    progress.score = 0;
  }

  boolean isHealthy(WorkerInfo worker) {
    Progress progress = getProgress(worker);
    int doublingCount = Math.clamp(progress.exclusionCount - 1L, 0, MAX_DOUBLING_COUNT);
    return progress.score >= FIRST_REQUIRED_SCORE << doublingCount;
  }

  /** Starts the next test of the excluded {@code worker}, if it is due. */
  void advanceTests(WorkerInfo worker, List<WorkerInfo> healthy, long tick) {
    Progress progress = getProgress(worker);
    if (tick < progress.nextTestTick || healthy.isEmpty() || !testedHosts.add(worker.getHost())) {
      return;
    }
    progress.nextTestTick = tick + TEST_INTERVAL_TICKS;
    tests.refreshReference(healthy, tick);
    List<WorkerInfo> testers = selectTesters(worker, progress.latePeers, healthy);
    tests.measureRate(
        testers.get(Math.floorMod(progress.testCount++, testers.size())),
        worker,
        rate -> {
          testedHosts.remove(worker.getHost());
          boolean hasPassed = tests.isHealthyRate(rate, tick);
          progress.score = Math.max(0, progress.score + (hasPassed ? 1 : -FAILURE_PENALTY));
        });
  }

  private static List<WorkerInfo> selectTesters(
      WorkerInfo worker, List<Long> latePeers, List<WorkerInfo> healthy) {
    List<WorkerInfo> candidates = LinkTests.selectRemote(healthy, worker);
    List<WorkerInfo> late =
        candidates.stream().filter(tester -> latePeers.contains(tester.getIncarnation())).toList();
    return late.isEmpty() ? candidates : late;
  }

  private Progress getProgress(WorkerInfo worker) {
    return progressByIncarnation.computeIfAbsent(worker.getIncarnation(), _ -> new Progress());
  }
}
