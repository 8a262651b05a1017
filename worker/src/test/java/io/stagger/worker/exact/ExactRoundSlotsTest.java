package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.exact.ExactScenario.Delivery;
import io.stagger.worker.exact.proto.CatchUpMessage;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.stage.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Workers that join and leave an attempt, and its handover to a new grid. */
class ExactRoundSlotsTest {
  private static final int WORKER_COUNT = 12;
  private static final int SLOT = 4;

  @ParameterizedTest
  @CsvSource({"4", "12"})
  void joinerGetsTheModelThenRolesAndItsShareOfTheSlices(int groupSize) {
    ExactScenario scenario = startScenario(1, groupSize, 20);
    scenario.runUntilRound(4);
    scenario.harness.killWorker(SLOT);
    scenario.runUntilRound(7);
    scenario.deliveries.clear();
    scenario.harness.bindWorker(SLOT);
    scenario.finishAndVerify();

    List<Delivery> received =
        scenario.deliveries.stream().filter(delivery -> delivery.receiver() == SLOT).toList();
    assertThat(
            received.stream()
                .dropWhile(delivery ->
                    !delivery.catchUp().hasSnapshotPart() && !delivery.message().hasPartial()))
        .first()
        .matches(delivery -> delivery.catchUp().hasSnapshotPart());
    assertThat(received).anyMatch(delivery -> delivery.message().hasPartial());
    int returnedCount =
        scenario.deliveries.stream()
            .filter(delivery -> delivery.sender() == SLOT)
            .mapToInt(Delivery::getGrantSize)
            .sum();
    assertThat(received.stream().mapToInt(Delivery::getGrantSize).sum() - returnedCount)
        .isBetween(35, 75);
  }

  @Test
  void joinerCatchesUpAlthoughItsSnapshotTakesLongerThanARound() {
    ExactScenario scenario = new ExactScenario(2, WORKER_COUNT, 20);
    scenario.harness.useGrid(4);
    scenario.useShardedJob(100 << 20, 400);
    scenario.startAttempt();
    scenario.runUntilRound(3);
    scenario.harness.killWorker(SLOT);
    scenario.runUntilRound(5);
    scenario.harness.bindWorker(SLOT);
    scenario.finishAndVerify();

    List<CatchUpMessage> received =
        scenario.deliveries.stream()
            .filter(delivery -> delivery.receiver() == SLOT)
            .map(Delivery::catchUp)
            .toList();
    assertThat(received).filteredOn(CatchUpMessage::hasSnapshotPart).hasSize(800);
    assertThat(received).anyMatch(CatchUpMessage::hasUpdate);
  }

  @ParameterizedTest
  @EnumSource(names = {"SYNC_MODE_PARTIAL", "SYNC_MODE_BARRIER"})
  void leavingWorkerHandsOverEverythingWithoutARebuild(SyncMode mode) {
    ExactScenario scenario = createScenario(3, 4, 12);
    scenario.spec.setSyncMode(mode);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(80));
    scenario.harness.markLeaving(SLOT);
    scenario.harness.runUntil(() -> !scenario.harness.getPlacement().isLive(SLOT));

    assertThat(scenario.getNewestRound()).isLessThanOrEqualTo(7);
    scenario.finishAndVerify();
    assertThat(scenario.taskCounts).doesNotContainKey("rebuild");
  }

  @Test
  void joinerGetsNoGrantThatWasMeantForItsPredecessor() {
    ExactScenario scenario = startScenario(5, 4, 14);
    List<Integer> thieves = new ArrayList<>();
    scenario.runUntilRound(4);
    scenario.encodeStatesMicros = 200_000;
    scenario.setDeliveryFilter(delivery -> {
      if (delivery.receiver() == SLOT && delivery.steal().hasRequest()) {
        thieves.add(delivery.sender());
      }
      return true;
    });
    scenario.harness.markLeaving(SLOT);
    scenario.harness.runUntil(() -> scenario.taskCounts.containsKey("encode states"));
    scenario.encodeStatesMicros = 500;
    int thief = thieves.getLast();
    scenario.harness.killWorker(thief);
    scenario.harness.bindWorker(thief);
    thieves.clear();
    scenario.deliveries.clear();
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .filteredOn(delivery ->
            delivery.sender() == SLOT
                && delivery.receiver() == thief
                && delivery.steal().hasGrant())
        .hasSameSizeAs(thieves.stream().filter(requester -> requester == thief).toList());
  }

  @Test
  void handoverLosesNoRound() {
    ExactScenario scenario = startScenario(4, 4, 12);
    scenario.runUntilRound(6);
    scenario.harness.addWorkers(4);
    scenario.harness.requestHandover();

    assertThat(scenario.harness.awaitHandover().getSequence()).isEqualTo(scenario.getNewestRound());
    assertThat(scenario.getNewestRound()).isLessThanOrEqualTo(7);
    scenario.startAttempt();
    scenario.finishAndVerify();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.exact.seeds", 60));
  }

  /** Up to three slots are vacant, and a joiner may die or leave before it has a model. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSynchronousRunUnderChurn(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int workerCount = random.nextInt(5, 15);
    StageHarness harness = new StageHarness(seed, workerCount, random.nextInt(1, 3), 1);
    ExactScenario scenario =
        new ExactScenario(harness, workerCount, 3, new HashChainJob(24, random.nextInt(4) > 0));
    harness.useGrid(random.nextInt(3, 8));
    if (random.nextBoolean()) {
      scenario.useShardedJob(100 << 20, random.nextInt(1, 6));
    }
    harness.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(random.nextInt(1, 10)));
    int[] slots = random.ints(3, 0, workerCount).toArray();
    scenario.startAttempt();
    for (int round : random.ints(12, 0, 24).sorted().toArray()) {
      scenario.runUntilRound(round);
      harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(60)));
      int slot = slots[random.nextInt(slots.length)];
      if (harness.isFinished()) {
        break;
      } else if (!harness.getPlacement().isLive(slot)) {
        harness.bindWorker(slot, random.nextInt(1, 4));
      } else {
        switch (isOnlyStayingSlotOfAnyUnit(harness.getPlacement(), slot) ? 2 : random.nextInt(3)) {
          case 0 -> harness.killWorker(slot);
          case 1 -> harness.markLeaving(slot);
          default -> ExactRoundRecoveryTest.injectTemporaryFault(harness, random, workerCount);
        }
      }
    }
    scenario.finishAndVerify();
  }

  private static boolean isOnlyStayingSlotOfAnyUnit(Placement placement, int slot) {
    return IntStream.range(0, placement.getPartitionCount())
        .filter(
            unit -> placement.getHomeSlot(unit) == slot || placement.getStandbySlot(unit) == slot)
        .map(unit -> placement.getHomeSlot(unit) + placement.getStandbySlot(unit) - slot)
        .anyMatch(other ->
            !placement.isLive(other)
                || placement.isLeaving(other)
                || placement.getBindingEpoch(other) > 0);
  }

  private static ExactScenario startScenario(long seed, int groupSize, int lastRound) {
    ExactScenario scenario = createScenario(seed, groupSize, lastRound);
    scenario.startAttempt();
    return scenario;
  }

  private static ExactScenario createScenario(long seed, int groupSize, int lastRound) {
    ExactScenario scenario = new ExactScenario(seed, WORKER_COUNT, lastRound);
    scenario.harness.useGrid(groupSize);
    scenario.useShardedJob(100 << 20, 3);
    return scenario;
  }
}
