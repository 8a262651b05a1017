package io.stagger.worker.exact;

import static io.stagger.worker.exact.ExactScenario.MODEL_PREPARATION_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs that prepare each model before its maps. All durations are virtual. */
class ModelPreparationTest {
  private static final int WORKER_COUNT = 12;
  private static final int LAST_ROUND = 12;

  @Test
  void preparesEachModelOnceOnEachWorker() {
    ExactScenario scenario = startScenario(1, 1);
    scenario.finishAndVerify();

    assertThat(scenario.taskCounts).containsEntry("prepare model", WORKER_COUNT * (LAST_ROUND + 1));
  }

  @Test
  void roundsEndBeforeSlowWorkerHasPreparedItsModel() {
    int slowdown = 6;
    ExactScenario scenario = startScenario(2, 1);
    scenario.runUntilRound(3);
    scenario.harness.getProcess(5).setSlowdown(slowdown);
    scenario.runUntilRound(6);
    long startNanos = scenario.harness.getSimulator().nanoTime();
    scenario.runUntilRound(10);

    Duration roundTime =
        Duration.ofNanos(scenario.harness.getSimulator().nanoTime() - startNanos).dividedBy(4);
    assertThat(roundTime).isLessThan(MODEL_PREPARATION_TIME.multipliedBy(slowdown * 3 / 4));
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "4,true", "4,false"})
  void survivesPauseOrLossDuringPreparation(int threadCount, boolean isLost) {
    ExactScenario scenario = startScenario(3, threadCount);
    scenario.runUntilRound(4);
    int taskCount = scenario.taskCounts.getOrDefault("prepare model", 0);
    scenario.harness.runUntil(() ->
        scenario.taskCounts.getOrDefault("prepare model", 0)
            >= taskCount + WORKER_COUNT * threadCount);
    if (isLost) {
      scenario.harness.killWorker(7);
    } else {
      scenario.harness.getProcess(7).pause();
      scenario.runUntilRound(9);
      scenario.harness.getProcess(7).resume();
    }
    scenario.finishAndVerify();
  }

  private static ExactScenario startScenario(long seed, int threadCount) {
    ExactScenario scenario =
        new ExactScenario(
            new StageHarness(seed, WORKER_COUNT, threadCount, 1),
            WORKER_COUNT,
            16,
            new HashChainJob(LAST_ROUND, true));
    scenario.useShardedJob(0, 1).preparesModels = true;
    scenario.startAttempt();
    return scenario;
  }
}
