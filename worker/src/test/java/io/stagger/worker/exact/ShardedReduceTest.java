package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.exact.commit.RoundManifest;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The owners of shards, their replicas, streamed sums, and models of several parts. */
class ShardedReduceTest {
  private static final long LARGE_SUM_BYTES = 100 << 20;
  private static final int LAST_ROUND = 9;

  @ParameterizedTest
  @CsvSource({"2,1", "5,3", "16,1", "30,2"})
  void noOwnerHasMoreThanItsShareOfTheRows(int workerCount, int threadCount) {
    ExactScenario scenario =
        createScenario(new StageHarness(1, workerCount, threadCount, 1), workerCount, 3);
    ShardedHashChainJob job = scenario.useShardedJob(LARGE_SUM_BYTES, 5);
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(job.maxShardRowCount).isBetween(1, 7);
    assertThat(job.singleShardRowCounts).hasSize(2).contains(0);
    assertThat(job.clearCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "4,true"})
  void spareThreadsPrepareMapsWithoutRebuildsWhileSlicesMove(int threadCount, boolean isPrepared) {
    ExactScenario scenario = createScenario(new StageHarness(5, 8, threadCount, 1), 8, 32);
    ShardedHashChainJob job = scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(3).setSlowdown(3);
    scenario.finishAndVerify();

    assertThat(job.preparationCount > 0).isEqualTo(isPrepared);
    assertThat(scenario.taskCounts).containsKey("restore").doesNotContainKey("rebuild");
  }

  @Test
  void threadsShareSmallSumsAlsoAfterAWorkerWithOneThreadJoins() {
    ExactScenario scenario = createScenario(new StageHarness(7, 3, 4, 1), 3, 32);
    ShardedHashChainJob job = scenario.useShardedJob(4 << 20, 1);
    scenario.startAttempt();
    scenario.runUntilRound(3);
    scenario.harness.killWorker(1);
    scenario.runUntilRound(5);
    scenario.harness.bindWorker(1, 1);
    scenario.finishAndVerify();

    assertThat(job.maxShardRowCount).isBetween(1, 9);
    assertThat(scenario.deliveries)
        .anyMatch(delivery -> delivery.sender() == 1 && delivery.message().getSenderRound() > 6);
  }

  @Test
  void theRootOfASingleShardPreparesNoMap() {
    ExactScenario scenario = createScenario(new StageHarness(5, 8, 4, 1), 8, 4);
    scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.startAttempt();
    scenario.runUntilRound(1);
    List.of(0, 1).forEach(scenario.harness::takeReport);
    scenario.runUntilRound(2);

    assertThat(scenario.harness.takeReport(0).getSpansList())
        .noneMatch(span -> span.getName().equals("prepare map"));
    assertThat(scenario.harness.takeReport(1).getSpansList())
        .anyMatch(span -> span.getName().equals("prepare map"));
    scenario.finishAndVerify();
  }

  @Test
  void preparedMapsSurviveTheLossOfAWorker() {
    ExactScenario scenario = createScenario(new StageHarness(6, 8, 4, 1), 8, 32);
    ShardedHashChainJob job = scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.startAttempt();
    scenario.runUntilRound(5);
    scenario.harness.killWorker(2);
    scenario.finishAndVerify();

    assertThat(job.preparationCount).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void substituteContinuesFromTheReplicaOfTheTotals(boolean isCrash) {
    ExactScenario scenario = createScenario(new StageHarness(2, 16), 16, 16);
    ShardedHashChainJob job = scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.startAttempt();
    scenario.runUntilRound(5);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(50));
    if (isCrash) {
      scenario.harness.killWorker(0);
    } else {
      scenario.harness.getProcess(0).pause();
    }
    scenario.finishAndVerify();

    assertThat(job.clearCount).isZero();
    assertThat(scenario.deliveries).noneMatch(delivery -> delivery.message().hasRepeatedRound());
  }

  @ParameterizedTest
  @CsvSource({"5,true", "9,true", "5,false", "9,false"})
  void roundRepeatsWithAbsoluteSumsIfEveryCopyOfATotalIsLost(int round, boolean isSharded) {
    ExactScenario scenario = createScenario(new StageHarness(3, 16), 16, 4);
    if (isSharded) {
      scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    }
    scenario.setDeliveryFilter(
        delivery -> delivery.sender() != 0 || !delivery.message().hasTotalCopy());
    scenario.startAttempt();
    scenario.runUntilRound(round);
    scenario.harness.killWorker(0);
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .filteredOn(delivery -> delivery.message().hasRepeatedRound())
        .isNotEmpty()
        .allMatch(delivery -> delivery.message().getRepeatedRound() == round);
  }

  @Test
  void workersThatMissedAnUpdateFetchItWithoutASnapshot() {
    ExactScenario scenario = createScenario(new StageHarness(4, 16), 16, 2);
    scenario.useShardedJob(LARGE_SUM_BYTES, 3);
    scenario.setDeliveryFilter(delivery -> {
      Update update = delivery.message().getUpdate();
      return update.getRound() != 4 || update.getRole() != 0 || delivery.receiver() != 6;
    });
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .noneMatch(delivery -> delivery.catchUp().hasSnapshotPart())
        .filteredOn(delivery -> delivery.catchUp().hasUpdate())
        .map(delivery -> List.of(delivery.receiver(), delivery.catchUp().getUpdate().getRole()))
        .containsExactly(List.of(6, 0));
  }

  @Test
  void noSliceMovesInARepeatedRound() {
    ExactScenario scenario = createScenario(new StageHarness(9, 8), 8, 16);
    scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.setDeliveryFilter(
        delivery -> delivery.sender() != 0 || !delivery.message().hasTotalCopy());
    scenario.startAttempt();
    scenario.runUntilRound(5);
    scenario.harness.killWorker(0);
    scenario.harness.runUntil(() -> scenario.deliveries.getLast().message().hasRepeatedRound());
    scenario.harness.getProcess(3).setSlowdown(4);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(20));
    scenario.deliveries.clear();
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .filteredOn(delivery -> delivery.getGrantSize() > 0)
        .isNotEmpty()
        .allMatch(delivery -> delivery.steal().getRound() > 5);
  }

  /** Each reducer takes about six seconds to send its updates, and its probe replies wait too. */
  @Test
  void suspectsNoWorkerThatIsBusySendingUpdates() {
    ExactScenario scenario = createScenario(new StageHarness(10, 8), 8, 16);
    scenario.useShardedJob(LARGE_SUM_BYTES, 1).updatePaddingBytes = 10_000;
    scenario.harness.getNetwork().setSendNanosPerByte(40_000);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.deliveries.clear();
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .filteredOn(delivery -> delivery.message().getSenderRound() > 4)
        .isNotEmpty()
        .noneMatch(delivery ->
            delivery.message().getPartial().getBackup() || delivery.message().hasTotalRequest());
  }

  @Test
  void noSlowWorkerHasARoleIfAQuarterOfItsGroupIsSlow() {
    ExactScenario scenario = createScenario(new StageHarness(11, 16), 16, 16);
    scenario.harness.useGrid(16);
    scenario.useShardedJob(4 * LARGE_SUM_BYTES, 1);
    List<Integer> slowWorkers = List.of(1, 6, 10, 15);
    slowWorkers.forEach(worker -> scenario.harness.getProcess(worker).setSlowdown(3));
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(scenario.deliveries)
        .filteredOn(delivery -> delivery.message().getPartial().getRound() > 4)
        .map(ExactScenario.Delivery::receiver)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(slowWorkers);
  }

  @Test
  void newRootFetchesItsTotalDuringTheMaps() {
    ExactScenario scenario = createScenario(new StageHarness(14, 16), 16, 16);
    scenario.harness.useGrid(16);
    scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.startAttempt();
    scenario.runUntilRound(3);
    List.of(0, 4, 8).forEach(worker -> scenario.harness.getProcess(worker).setSlowdown(3));
    scenario.finishAndVerify();

    Set<Integer> reducedRounds = new HashSet<>();
    List<Boolean> lateRequests = new ArrayList<>();
    for (ExactScenario.Delivery delivery : scenario.deliveries) {
      reducedRounds.add(delivery.message().getPartial().getRound());
      if (delivery.message().hasTotalRequest()) {
        lateRequests.add(reducedRounds.contains(delivery.message().getTotalRequest().getRound()));
      }
    }
    assertThat(lateRequests).containsOnly(false);
  }

  /** A round takes 1.6 s without the slow worker, whose third maps would end after 2.1 s. */
  @Test
  void slowWorkerStartsNoMapThatItsThiefWouldEndSooner() {
    ExactScenario scenario = createScenario(new StageHarness(12, 16, 4, 1), 16, 16);
    scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.spec.putTuning("slices-per-thread", "16");
    scenario.harness.setTaskDuration(
        name -> Duration.ofMillis(name.equals("map") || name.equals("restore") ? 100 : 1));
    scenario.harness.getProcess(3).setSlowdown(7);
    scenario.startAttempt();
    scenario.harness.runUntil(
        () -> scenario.deliveries.stream().anyMatch(delivery -> delivery.message().hasUpdate()));
    assertThat(Duration.ofNanos(scenario.harness.getSimulator().nanoTime()))
        .isLessThan(Duration.ofMillis(1_900));
    scenario.finishAndVerify();
  }

  @Test
  void streamsSparseSumsDuringTheMaps() {
    assertThat(runWithPadding(1 << 14).deliveries)
        .anyMatch(delivery -> delivery.message().getPartial().getStreamed());
  }

  @Test
  void sendsDenseSumsOnce() {
    assertThat(runWithPadding(1 << 18).deliveries)
        .noneMatch(delivery -> delivery.message().getPartial().getStreamed());
  }

  @Test
  void backupsReplaceAThiefThatPausesBetweenTwoBatches() {
    ExactScenario scenario = createScenario(new StageHarness(13, 2), 2, 16);
    scenario.useShardedJob(LARGE_SUM_BYTES, 1);
    scenario.harness.getProcess(0).setSlowdown(1.3);
    scenario.startAttempt();
    runUntilDelivery(scenario, delivery -> delivery.message().getUpdate().getRound() == 4);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(50));
    scenario.harness.getProcess(0).pause();
    runUntilDelivery(scenario, delivery -> delivery.message().getPartial().getRound() == 5);
    scenario.harness.getProcess(0).resume();
    runUntilDelivery(scenario, delivery -> delivery.receiver() == 1 && delivery.getGrantSize() > 0);

    scenario.harness.getProcess(1).pause();

    runUntilDelivery(scenario, delivery -> delivery.message().getSenderRound() == 6);
    scenario.harness.getProcess(1).resume();
    scenario.finishAndVerify();
  }

  private static void runUntilDelivery(
      ExactScenario scenario, Predicate<ExactScenario.Delivery> condition) {
    scenario.deliveries.clear();
    scenario.harness.runUntil(() -> scenario.deliveries.stream().anyMatch(condition));
  }

  @Test
  void backupsReplaceAWorkerThatPausesAfterStreaming() {
    ExactScenario scenario = createScenario(new StageHarness(6, 4), 4, 16);
    scenario.useShardedJob(LARGE_SUM_BYTES, 1).paddingLength = 1 << 14;
    scenario.setDeliveryFilter(delivery -> {
      Partial partial = delivery.message().getPartial();
      if (delivery.sender() == 1 && partial.getStreamed() && partial.getRound() == 4) {
        scenario.harness.getProcess(1).pause();
      }
      return true;
    });
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .anyMatch(delivery -> delivery.message().getPartial().getBackup());
  }

  @Test
  void severalWorkersWriteACheckpointFromWhichOtherWorkersResume() {
    ExactScenario scenario = createScenario(new StageHarness(7, 9), 9, 16);
    scenario.useShardedJob(LARGE_SUM_BYTES, 12);
    scenario.startAttempt();
    scenario.harness.runUntil(() -> scenario.harness.listCommits().size() == 2);

    assertThat(RoundManifest.listModelBlocks(scenario.harness.listCommits().getLast().manifest()))
        .hasSize(12)
        .map(block -> block.getId().getWriter())
        .contains(2, 5, 6, 7, 8);
    scenario.harness.getProcess(1).kill();
    scenario.startAttempt();
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void commitsTheResultIfAWriterOfItsPartsStops(boolean isCrash) {
    ExactScenario scenario = createScenario(new StageHarness(8, 9), 9, 2);
    scenario.useShardedJob(LARGE_SUM_BYTES, 6);
    List<Integer> stoppedWorkers = new ArrayList<>();
    scenario.setDeliveryFilter(delivery -> {
      if (stoppedWorkers.isEmpty()
          && delivery.message().getWriteRequest().getRound() > LAST_ROUND) {
        stoppedWorkers.add(delivery.receiver());
        if (isCrash) {
          scenario.harness.killWorker(delivery.receiver());
        } else {
          scenario.harness.getProcess(delivery.receiver()).pause();
        }
        return false;
      }
      return true;
    });
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(stoppedWorkers).hasSize(1);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.exact.seeds", 60));
  }

  /** In every third run, no replica of a total arrives, so each change of an owner loses one. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSynchronousRunUnderRandomFaults(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int workerCount = random.nextInt(3, 15);
    StageHarness harness = new StageHarness(seed, workerCount, random.nextInt(1, 3), 1);
    ExactScenario scenario = new ExactScenario(harness, workerCount, 3, new HashChainJob(12, true));
    scenario.useShardedJob(LARGE_SUM_BYTES, random.nextInt(1, 6)).paddingLength =
        seed % 4 == 0 ? 1 << 15 : 0;
    Set<List<Object>> requests = new HashSet<>();
    scenario.setDeliveryFilter(delivery -> {
      ExactMessage message = delivery.message();
      if (message.hasTotalRequest()) {
        requests.add(List.of(delivery.sender(), delivery.receiver(), message.getTotalRequest()));
      }
      return seed % 3 > 0
          || !message.hasTotalCopy()
          || requests.contains(
              List.of(delivery.receiver(), delivery.sender(), message.getTotalCopy().getKey()));
    });
    ExactRoundRecoveryTest.runWithRandomFaults(scenario, random, workerCount);
  }

  /** Two thirds of a worker's slices fill a table with 42 rows of {@code paddingLength}. */
  private static ExactScenario runWithPadding(int paddingLength) {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(5, 2), 2, 16, new HashChainJob(3, true));
    scenario.useShardedJob(LARGE_SUM_BYTES, 1).paddingLength = paddingLength;
    scenario.startAttempt();
    scenario.finishAndVerify();
    return scenario;
  }

  private static ExactScenario createScenario(
      StageHarness harness, int workerCount, int partitionsPerWorker) {
    return new ExactScenario(
        harness, workerCount, partitionsPerWorker, new HashChainJob(LAST_ROUND, true));
  }
}
