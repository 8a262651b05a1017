package io.stagger.worker.exact;

import static io.stagger.worker.exact.ExactScenario.COSTLY_REBUILD_MICROS;
import static io.stagger.worker.exact.ExactScenario.REBUILD_COST_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.exact.ExactScenario.Delivery;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.runtime.proto.Envelope;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All durations are virtual, so the comparisons do not depend on the machine. */
class ExactRoundStageTest {
  private static final int WORKER_COUNT = 24;
  private static final int LAST_ROUND = 20;

  @ParameterizedTest
  @CsvSource({"2,4,true", "3,1,false", "7,2,false", "19,1,true"})
  void matchesSynchronousRunInBothModes(int workerCount, int threadCount, boolean hasCache) {
    for (SyncMode mode : new SyncMode[] {SyncMode.SYNC_MODE_PARTIAL, SyncMode.SYNC_MODE_BARRIER}) {
      StageHarness harness = new StageHarness(1, workerCount, threadCount, 1);
      ExactScenario scenario =
          new ExactScenario(harness, workerCount, 3, new HashChainJob(8, hasCache));
      scenario.spec.setSyncMode(mode);
      scenario.startAttempt();
      scenario.finishAndVerify();
    }
  }

  @Test
  void reassignsNothingOnHealthyCluster() {
    ExactScenario scenario = new ExactScenario(2, WORKER_COUNT, LAST_ROUND);
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(scenario.deliveries).noneMatch(delivery -> delivery.getGrantSize() > 0);
  }

  @Test
  void stragglersCostLittleMoreThanTheirLostCapacity() {
    Duration healthy = runWithStragglers(SyncMode.SYNC_MODE_BARRIER, 1);
    assertThat(runWithStragglers(SyncMode.SYNC_MODE_PARTIAL, 3))
        .isLessThan(healthy.multipliedBy(115).dividedBy(100));
    assertThat(runWithStragglers(SyncMode.SYNC_MODE_BARRIER, 3))
        .isGreaterThan(healthy.multipliedBy(270).dividedBy(100));
  }

  @Test
  void stragglersCostLittleMoreThanTheirLostCapacityWithCostlyRebuilds() {
    Duration healthy = runWithStragglers(SyncMode.SYNC_MODE_BARRIER, 1);
    assertThat(
            runWithStragglers(
                SyncMode.SYNC_MODE_PARTIAL, 3, COSTLY_REBUILD_MICROS, /* sendsCache= */ false))
        .isLessThan(healthy.multipliedBy(115).dividedBy(100));
  }

  @Test
  void stragglersCostLittleMoreThanTheirLostCapacityWithSentCaches() {
    Duration healthy = runWithStragglers(SyncMode.SYNC_MODE_BARRIER, 1);
    assertThat(
            runWithStragglers(
                SyncMode.SYNC_MODE_PARTIAL, 3, COSTLY_REBUILD_MICROS, /* sendsCache= */ true))
        .isLessThan(healthy.multipliedBy(115).dividedBy(100));
  }

  @Test
  void slicesLeaveSlowWorkerOnceAndReturnWhenItRecovers() {
    assertSlicesLeaveOnceAndReturn(9_000, /* sendsCache= */ false);
  }

  @Test
  @ExpectedToFail(REBUILD_COST_LIMIT)
  void slicesLeaveSlowWorkerOnceAndReturnWithFewCostlyRebuilds() {
    ExactScenario scenario =
        assertSlicesLeaveOnceAndReturn(COSTLY_REBUILD_MICROS, /* sendsCache= */ false);
    assertThat(scenario.taskCounts.getOrDefault("rebuild", 0)).isLessThanOrEqualTo(45);
  }

  @Test
  void slicesLeaveSlowWorkerOnceAndReturnWithSentCaches() {
    ExactScenario scenario =
        assertSlicesLeaveOnceAndReturn(COSTLY_REBUILD_MICROS, /* sendsCache= */ true);
    assertThat(scenario.taskCounts.getOrDefault("rebuild", 0)).isLessThanOrEqualTo(45);
  }

  private static ExactScenario assertSlicesLeaveOnceAndReturn(
      long rebuildMicros, boolean sendsCache) {
    ExactScenario scenario = new ExactScenario(4, WORKER_COUNT, LAST_ROUND);
    scenario.setMoveCost(rebuildMicros, sendsCache);
    scenario.startAttempt();
    scenario.runUntilRound(3);
    scenario.harness.getProcess(5).setSlowdown(3);
    scenario.runUntilRound(15);
    assertThat(countGrantedSlices(scenario, 5, true)).isBetween(40, 50);
    assertThat(countGrantedSlices(scenario, 5, false)).isLessThan(4);
    scenario.harness.getProcess(5).setSlowdown(1);
    scenario.finishAndVerify();
    assertThat(countGrantedSlices(scenario, 5, true) - countGrantedSlices(scenario, 5, false))
        .isLessThan(8);
    return scenario;
  }

  @Test
  void lastingLagMovesSlicesWithoutOscillation() {
    ExactScenario scenario = new ExactScenario(13, 8, LAST_ROUND);
    scenario.harness.getProcess(5).setSlowdown(1.25);
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(countGrantedSlices(scenario, 5, true)).isBetween(6, 16);
    assertThat(countGrantedSlices(scenario, 5, false)).isLessThan(3);
  }

  /** Each worker is at full speed or 1.6x slow, drawn again every 100 ms: 1.23x on average. */
  @Test
  void changingSpeedsCostLittleMoreThanTheirLostCapacity() {
    ExactScenario scenario = new ExactScenario(3, WORKER_COUNT, 10);
    scenario.rebuildMicros = 3_000;
    RandomGenerator random = new SplittableRandom(14);
    scenario.startAttempt();
    while (!scenario.harness.isFinished()) {
      for (int worker = 0; worker < WORKER_COUNT; worker++) {
        scenario.harness.getProcess(worker).setSlowdown(random.nextBoolean() ? 1 : 1.6);
      }
      scenario.harness.getSimulator().runFor(Duration.ofMillis(100));
    }
    Duration healthy = runWithStragglers(SyncMode.SYNC_MODE_BARRIER, 1);
    assertThat(scenario.finishAndVerify()).isLessThan(healthy.multipliedBy(133).dividedBy(100));
  }

  @Test
  void recoveredWorkerGetsNoMoreSlicesThanItLost() {
    assertRecoveredWorkerRegainsSlices(12, 9_000, /* sendsCache= */ false);
  }

  @Test
  @ExpectedToFail(REBUILD_COST_LIMIT)
  void recoveredWorkerRegainsItsSlicesInTwoRoundsWithCostlyRebuilds() {
    assertRecoveredWorkerRegainsSlices(8, COSTLY_REBUILD_MICROS, /* sendsCache= */ false);
  }

  @Test
  void recoveredWorkerRegainsItsSlicesInTwoRoundsWithSentCaches() {
    assertRecoveredWorkerRegainsSlices(8, COSTLY_REBUILD_MICROS, /* sendsCache= */ true);
  }

  private static void assertRecoveredWorkerRegainsSlices(
      int lastRound, long rebuildMicros, boolean sendsCache) {
    ExactScenario scenario = new ExactScenario(15, WORKER_COUNT, lastRound);
    scenario.setMoveCost(rebuildMicros, sendsCache);
    scenario.harness.getProcess(5).setSlowdown(6);
    scenario.startAttempt();
    scenario.runUntilRound(6);
    scenario.deliveries.clear();
    scenario.harness.getProcess(5).setSlowdown(1);
    scenario.finishAndVerify();

    assertThat(countGrantedSlices(scenario, 5, false)).isBetween(45, 60);
  }

  @Test
  void peersAndMessagesPerWorkerGrowWithSquareRootOfWorkerCount() {
    int workerCount = 256;
    int roundCount = 4;
    ExactScenario scenario =
        new ExactScenario(
            new StageHarness(6, workerCount),
            workerCount,
            2,
            new HashChainJob(roundCount - 1, true));
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(scenario.deliveries.stream().collect(Collectors.groupingBy(Delivery::sender)))
        .allSatisfy((_, sent) -> {
          assertThat(sent.stream().map(Delivery::receiver).distinct().count())
              .isLessThanOrEqualTo(3 * 16);
          assertThat(sent.size()).isLessThanOrEqualTo(roundCount * 4 * 16);
        });
  }

  @Test
  void sendsEachUpdateToGroupOnce() {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(10, 64, 1, 4), 64, 2, new HashChainJob(3, true));
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(
            scenario.deliveries.stream()
                .filter(delivery -> delivery.message().hasUpdate())
                .filter(delivery -> delivery.sender() / 8 != delivery.receiver() / 8)
                .map(delivery -> List.of(delivery.receiver() / 8, delivery.message().getUpdate())))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void workerKeepsItsSlicesAfterWrongSuspicion() {
    ExactScenario scenario = runWithWrongSuspicion();

    assertThat(scenario.deliveries)
        .anyMatch(delivery -> delivery.message().getPartial().getBackup())
        .noneMatch(delivery ->
            delivery.sender() == 7
                && delivery.getGrantSize() > 0
                && delivery.steal().getRound() > 5);
    assertThat(countGrantedSlices(scenario, 7, true) - countGrantedSlices(scenario, 7, false))
        .isLessThan(8);
  }

  @Test
  void wronglySuspectedWorkerGrantsNoSlice() {
    assertThat(countGrantedSlices(runWithWrongSuspicion(), 7, true)).isZero();
  }

  private static ExactScenario runWithWrongSuspicion() {
    ExactScenario scenario = new ExactScenario(11, 8, 8);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(7).pause();
    scenario.harness.runUntil(() -> scenario.taskCounts.containsKey("rebuild"));
    scenario.harness.getProcess(7).resume();
    scenario.finishAndVerify();
    return scenario;
  }

  @Test
  void pauseLateInJobDelaysOneRoundByLessThanOneSecond() {
    ExactScenario scenario = new ExactScenario(12, WORKER_COUNT, LAST_ROUND);
    scenario.startAttempt();
    scenario.runUntilRound(17);
    long pauseNanos = scenario.harness.getSimulator().nanoTime();
    scenario.harness.getProcess(3).pause();
    scenario.runUntilRound(18);

    assertThat(Duration.ofNanos(scenario.harness.getSimulator().nanoTime() - pauseNanos))
        .isLessThan(Duration.ofSeconds(1));
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @CsvSource({"reassignment,maybe", "slices-per-thread,0"})
  void rejectsInvalidTuningValue(String name, String value) {
    ExactScenario scenario = new ExactScenario(7, 2, 3);
    scenario.spec.putTuning(name, value);
    scenario.startAttempt();
    assertThat(scenario.harness.awaitFailure().getMessage()).contains(name, value);
  }

  @Test
  void refusesModelThatExceedsWorkerMemory() {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(8, 2), 2, 1, new HashChainJob(3, true, 1 << 29));
    scenario.startAttempt();
    assertThat(scenario.harness.awaitFailure().getMessage()).contains("4096 MiB", "3072 MiB");
    assertThat(scenario.taskCounts).doesNotContainKey("load model");
  }

  @Test
  void sendsSnapshotAboveNetworkMessageLimitInFragments() {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(9, 4), 4, 4, new HashChainJob(14, true, 33 << 20));
    scenario.startAttempt();
    scenario.runUntilRound(3);
    scenario.harness.getProcess(2).pause();
    scenario.runUntilRound(9);
    scenario.harness.getProcess(2).resume();
    scenario.finishAndVerify();
    assertThat(scenario.deliveries)
        .anyMatch(
            delivery -> delivery.receiver() == 2 && delivery.channel() == Envelope.Channel.FRAGMENT)
        .anyMatch(delivery -> delivery.sender() == 2 && delivery.message().getSenderRound() > 9);
  }

  private static Duration runWithStragglers(SyncMode mode, double slowdown) {
    return runWithStragglers(mode, slowdown, 15_000, /* sendsCache= */ false);
  }

  private static Duration runWithStragglers(
      SyncMode mode, double slowdown, long rebuildMicros, boolean sendsCache) {
    ExactScenario scenario = new ExactScenario(3, WORKER_COUNT, 10);
    scenario.spec.setSyncMode(mode);
    scenario.setMoveCost(rebuildMicros, sendsCache);
    scenario.harness.getProcess(0).setSlowdown(slowdown);
    scenario.harness.getProcess(11).setSlowdown(slowdown);
    scenario.startAttempt();
    return scenario.finishAndVerify();
  }

  private static int countGrantedSlices(ExactScenario scenario, int worker, boolean isVictim) {
    return scenario.deliveries.stream()
        .filter(delivery -> (isVictim ? delivery.sender() : delivery.receiver()) == worker)
        .mapToInt(Delivery::getGrantSize)
        .sum();
  }
}
