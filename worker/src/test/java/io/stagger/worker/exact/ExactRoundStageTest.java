package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.exact.ExactScenario.Delivery;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual, so the comparisons do not depend on the machine. */
class ExactRoundStageTest {
  private static final int MEMBER_COUNT = 24;
  private static final int LAST_ROUND = 20;

  @ParameterizedTest
  @CsvSource({"2,4,direct,true", "3,1,grid,false", "7,2,direct,false", "19,1,grid,true"})
  void matchesSynchronousRunInBothModes(
      int memberCount, int threadCount, String topology, boolean hasCache) {
    for (SyncMode mode : new SyncMode[] {SyncMode.SYNC_MODE_PARTIAL, SyncMode.SYNC_MODE_BARRIER}) {
      StageHarness harness = new StageHarness(1, memberCount, threadCount, 1);
      ExactScenario scenario =
          new ExactScenario(harness, memberCount, 3, new HashChainJob(8, hasCache));
      scenario.spec.setSyncMode(mode).putTuning("topology", topology);
      scenario.startAttempt();
      scenario.finishAndVerify();
    }
  }

  @Test
  void reassignsNothingOnHealthyCluster() {
    ExactScenario scenario = new ExactScenario(2, MEMBER_COUNT, LAST_ROUND);
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(scenario.deliveries).noneMatch(delivery -> delivery.message().hasGrant());
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "grid"})
  void stragglersCostLittleMoreThanTheirLostCapacity(String topology) {
    Duration healthy = runWithStragglers(topology, SyncMode.SYNC_MODE_BARRIER, 1);
    assertThat(runWithStragglers(topology, SyncMode.SYNC_MODE_PARTIAL, 3))
        .isLessThan(healthy.multipliedBy(115).dividedBy(100));
    assertThat(runWithStragglers(topology, SyncMode.SYNC_MODE_BARRIER, 3))
        .isGreaterThan(healthy.multipliedBy(270).dividedBy(100));
  }

  @ParameterizedTest
  @CsvSource({"move,0", "auto,45"})
  void slicesLeaveSlowMemberOnceAndReturnWhenItRecovers(String cacheTransfer, int maxRebuildCount) {
    ExactScenario scenario = new ExactScenario(4, MEMBER_COUNT, LAST_ROUND);
    scenario.spec.putTuning("cache-transfer", cacheTransfer);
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
    assertThat(scenario.taskCounts.getOrDefault("rebuild", 0)).isLessThanOrEqualTo(maxRebuildCount);
  }

  @Test
  void lastingLagBelowThresholdMovesSlicesWithoutOscillation() {
    ExactScenario scenario = new ExactScenario(13, 8, LAST_ROUND);
    scenario.spec.putTuning("lag-percent", "40");
    scenario.harness.getProcess(5).setSlowdown(1.25);
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(countGrantedSlices(scenario, 5, true)).isBetween(6, 16);
    assertThat(countGrantedSlices(scenario, 5, false)).isLessThan(3);
  }

  /** Each member is at full speed or 1.6x slow, drawn again every 100 ms: 1.23x on average. */
  @Test
  void changingSpeedsCostLittleMoreThanTheirLostCapacity() {
    ExactScenario scenario = new ExactScenario(3, MEMBER_COUNT, 10);
    scenario.spec.putTuning("cache-transfer", "move");
    RandomGenerator random = new SplittableRandom(14);
    scenario.startAttempt();
    while (!scenario.harness.isFinished()) {
      for (int member = 0; member < MEMBER_COUNT; member++) {
        scenario.harness.getProcess(member).setSlowdown(random.nextBoolean() ? 1 : 1.6);
      }
      scenario.harness.getSimulator().runFor(Duration.ofMillis(100));
    }
    Duration healthy = runWithStragglers("direct", SyncMode.SYNC_MODE_BARRIER, 1);
    assertThat(scenario.finishAndVerify()).isLessThan(healthy.multipliedBy(133).dividedBy(100));
  }

  @Test
  void recoveredMemberGetsNoMoreSlicesThanItLost() {
    ExactScenario scenario = new ExactScenario(15, MEMBER_COUNT, 8);
    scenario.harness.getProcess(5).setSlowdown(6);
    scenario.startAttempt();
    scenario.runUntilRound(6);
    scenario.deliveries.clear();
    scenario.harness.getProcess(5).setSlowdown(1);
    scenario.finishAndVerify();

    assertThat(countGrantedSlices(scenario, 5, false)).isBetween(45, 60);
  }

  @Test
  void firstForecastOfARoundDrawsNoLargeGrant() {
    ExactScenario scenario = new ExactScenario(15, MEMBER_COUNT, 8);
    scenario.harness.getProcess(5).setSlowdown(20);
    scenario.startAttempt();
    scenario.runUntilRound(6);
    scenario.deliveries.clear();
    scenario.harness.getProcess(5).setSlowdown(1);
    scenario.setDeliveryFilter(
        delivery -> delivery.sender() == 5 || !delivery.message().hasForecast());
    scenario.finishAndVerify();
    assertThat(scenario.getLargestGrantSize()).isEqualTo(1);
  }

  @Test
  void speculatesOneRoundAheadWhileMemberIsLate() {
    ExactScenario scenario = new ExactScenario(5, 8, 10);
    scenario.spec.putTuning("reassignment", "false").putTuning("max-staleness", "1");
    scenario.startAttempt();
    // The first message of a round is sent at its end, so this stops early in round 4.
    scenario.runUntilRound(3);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(50));
    scenario.harness.getProcess(7).pause();
    scenario.harness.getSimulator().runFor(Duration.ofSeconds(1));
    assertThat(scenario.getNewestRound()).isEqualTo(4);
    assertThat(scenario.taskCounts).containsEntry("speculate", 7 * 64);
    scenario.harness.getProcess(7).resume();
    scenario.finishAndVerify();
  }

  @Test
  void peersAndMessagesPerMemberGrowWithSquareRootOfMemberCount() {
    int memberCount = 256;
    int roundCount = 4;
    ExactScenario scenario =
        new ExactScenario(
            new StageHarness(6, memberCount),
            memberCount,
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
  void sendsEachShardOfTotalToHostOnce() {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(10, 64, 1, 4), 64, 2, new HashChainJob(3, true));
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(
            scenario.deliveries.stream()
                .filter(delivery -> delivery.message().hasTotal())
                .filter(delivery -> delivery.sender() / 4 != delivery.receiver() / 4)
                .map(delivery -> List.of(delivery.receiver() / 4, delivery.message().getTotal())))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void memberKeepsItsSlicesAfterWrongSuspicion() {
    ExactScenario scenario = new ExactScenario(11, 8, 8);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(7).pause();
    scenario.harness.runUntil(() -> scenario.taskCounts.containsKey("rebuild"));
    scenario.harness.getProcess(7).resume();
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .anyMatch(delivery -> delivery.message().getPartial().getBackup())
        .noneMatch(delivery -> delivery.message().hasClaim());
  }

  @Test
  void pauseLateInJobDelaysOneRoundByLessThanOneSecond() {
    ExactScenario scenario = new ExactScenario(12, MEMBER_COUNT, LAST_ROUND);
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
  @CsvSource({"reassignment,maybe", "slices-per-thread,0", "lag-percent,-5"})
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
    assertThat(scenario.taskCounts).doesNotContainKey("initial model");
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
        .anyMatch(delivery -> delivery.receiver() == 2 && delivery.message().hasFragment())
        .anyMatch(delivery -> delivery.sender() == 2 && delivery.message().getSenderRound() > 9);
  }

  private static Duration runWithStragglers(String topology, SyncMode mode, double slowdown) {
    ExactScenario scenario = new ExactScenario(3, MEMBER_COUNT, 10);
    scenario.spec.setSyncMode(mode).putTuning("topology", topology);
    scenario.harness.getProcess(0).setSlowdown(slowdown);
    scenario.harness.getProcess(11).setSlowdown(slowdown);
    scenario.startAttempt();
    return scenario.finishAndVerify();
  }

  private static int countGrantedSlices(ExactScenario scenario, int member, boolean isVictim) {
    return scenario.deliveries.stream()
        .filter(delivery -> (isVictim ? delivery.sender() : delivery.receiver()) == member)
        .mapToInt(delivery -> delivery.message().getGrant().getSlicesCount())
        .sum();
  }
}
