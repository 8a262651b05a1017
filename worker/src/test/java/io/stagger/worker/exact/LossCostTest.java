package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.exact.ExactScenario.Delivery;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loss costs the work of the lost worker, and none of the survivors'. */
class LossCostTest {
  private static final int WORKER_COUNT = 16;
  private static final int LAST_ROUND = 6;
  private static final int SLOW_WORKER = 9;

  @ParameterizedTest
  @ValueSource(ints = {4, WORKER_COUNT})
  void survivorsSendNoPartialTwiceToTheSameReducer(int groupSize) {
    ExactScenario scenario = runUntilSlowWorkerIsAwaited(groupSize, 4);
    scenario.harness.killWorker(2);
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .filteredOn(delivery -> delivery.message().getPartial().getRound() == 4)
        .filteredOn(delivery -> delivery.message().getPartial().getRole() < groupSize)
        .map(delivery ->
            List.of(delivery.sender(), delivery.receiver(), delivery.message().getPartial()))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void resultKeepsTheBlocksThatSurvivorsWroteBeforeALoss() {
    ExactScenario scenario = runUntilSlowWorkerIsAwaited(4, LAST_ROUND);
    List<BlockRef> writtenBlocks =
        scenario.deliveries.stream()
            .map(delivery -> delivery.message().getPartial())
            .flatMap(partial -> partial.getAnnotations().getResultBlocksList().stream())
            .filter(block -> block.getId().getWriter() != 2)
            .toList();
    scenario.harness.killWorker(2);
    scenario.finishAndVerify();

    assertThat(scenario.harness.listCommits().getLast().manifest().getEntriesList())
        .map(ManifestEntry::getBlock)
        .containsAll(writtenBlocks);
  }

  @Test
  void totalSurvivesTheLossOfItsRootAndThenOfItsReplicaInOneRound() {
    ExactScenario scenario = runUntilSlowWorkerIsAwaited(WORKER_COUNT, 4);
    int replica =
        scenario.deliveries.stream()
            .filter(delivery -> delivery.sender() == 2 && delivery.message().hasTotalCopy())
            .mapToInt(Delivery::receiver)
            .findFirst()
            .orElseThrow();
    for (int worker : new int[] {replica, 2}) {
      scenario.harness.killWorker(worker);
      scenario.harness.getSimulator().runFor(Duration.ofMillis(100));
      scenario.harness.bindWorker(worker);
      scenario.harness.getSimulator().runFor(Duration.ofMillis(100));
    }
    scenario.finishAndVerify();

    assertThat(scenario.deliveries).noneMatch(delivery -> delivery.message().hasRepeatedRound());
  }

  @Test
  void totalsSurviveTheLossOfBothWorkersOfAColumn() {
    ExactScenario scenario = runUntilSlowWorkerIsAwaited(WORKER_COUNT / 2, 4);
    for (int worker : new int[] {2, 2 + WORKER_COUNT / 2}) {
      scenario.harness.killWorker(worker);
      scenario.harness.getSimulator().runFor(Duration.ofMillis(100));
      scenario.harness.bindWorker(worker);
      scenario.harness.getSimulator().runFor(Duration.ofMillis(100));
    }
    scenario.finishAndVerify();

    assertThat(scenario.deliveries).noneMatch(delivery -> delivery.message().hasRepeatedRound());
  }

  /** At the loss, worker 1 is computing its backups, and worker 0 may have sent its own. */
  @ParameterizedTest
  @ValueSource(ints = {500, 2000})
  void newOwnerKeepsItsBackupsOfTheLostWorker(int millisUntilLoss) {
    ExactScenario scenario = new ExactScenario(2, 3, LAST_ROUND);
    scenario.useShardedJob(100 << 20, 1);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(50));
    scenario.harness.getProcess(2).kill();
    scenario.harness.runUntil(() -> scenario.taskCounts.containsKey("rebuild"));
    scenario.harness.getProcess(1).setSlowdown(3);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(millisUntilLoss));
    scenario.taskCounts.clear();
    scenario.harness.declareLost(2);
    scenario.harness.runUntil(() -> scenario.taskCounts.containsKey("update model"));

    assertThat(scenario.taskCounts).containsKey("rebuild");
    assertThat(scenario.taskCounts.getOrDefault("map", 0)).isLessThanOrEqualTo(2);
    scenario.finishAndVerify();
  }

  /** A joiner needs about 2.5 s for its share of a loss, and a worker is lost every 1.1 s. */
  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void roundsEndAlthoughEachRebuildOutlastsTheNextLoss(int groupSize) {
    int workerCount = 8;
    ExactScenario scenario = new ExactScenario(3, workerCount, 10);
    scenario.harness.useGrid(groupSize);
    scenario.useShardedJob(100 << 20, 1);
    scenario.rebuildMicros = 50_000;
    scenario.startAttempt();
    scenario.runUntilRound(3);

    int lossCount = 0;
    for (; !scenario.harness.isFinished() && lossCount < 60; lossCount++) {
      int slot = lossCount % workerCount;
      scenario.harness.killWorker(slot);
      scenario.harness.getSimulator().runFor(Duration.ofMillis(100));
      scenario.harness.bindWorker(slot);
      scenario.harness.getProcess(slot).setSlowdown(5);
      scenario.harness.getProcess((slot + workerCount - 2) % workerCount).setSlowdown(1);
      scenario.harness.getSimulator().runFor(Duration.ofSeconds(1));
    }

    assertThat(lossCount).isLessThan(25);
    scenario.finishAndVerify();
  }

  /** All other workers have then sent their sums of {@code round}. */
  private static ExactScenario runUntilSlowWorkerIsAwaited(int groupSize, int round) {
    ExactScenario scenario = createScenario(groupSize);
    scenario.spec.putTuning("reassignment", "false");
    scenario.harness.getProcess(SLOW_WORKER).setSlowdown(10);
    scenario.startAttempt();
    scenario.runUntilRound(round);
    scenario.harness.getSimulator().runFor(Duration.ofMillis(500));
    return scenario;
  }

  private static ExactScenario createScenario(int groupSize) {
    ExactScenario scenario =
        new ExactScenario(
            new StageHarness(1, WORKER_COUNT), WORKER_COUNT, 8, new HashChainJob(LAST_ROUND, true));
    scenario.harness.useGrid(groupSize);
    scenario.useShardedJob(100 << 20, 1);
    return scenario;
  }
}
