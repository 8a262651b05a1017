package io.stagger.worker.pipeline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All-to-all phases whose messages pass through the grid's relays. Durations are simulated. */
class RelayedPipelineTest {
  private static PipelineScenario createScenario(long seed, int workerCount, int groupSize) {
    PipelineScenario scenario =
        new PipelineScenario(seed, workerCount, 1, workerCount > 100 ? 2 : 4, workerCount);
    scenario.harness.useGrid(groupSize);
    scenario.usesRelays = true;
    return scenario;
  }

  private static void cutLink(StageHarness harness, int source, int target) {
    harness
        .getNetwork()
        .cutLink(harness.getWorker(source).getHost(), harness.getWorker(target).getHost());
  }

  @Test
  void aWorkerSendsOnlyToItsRowAndColumn() {
    int workerCount = 304;
    PipelineScenario scenario = createScenario(1, workerCount, 27);
    scenario.startPipeline();

    Duration duration = scenario.verifyResult();

    double messageCount =
        IntStream.range(0, workerCount)
            .mapToLong(slot -> scenario.harness.getStatistics(slot).getMessageCount())
            .average()
            .orElseThrow();
    assertThat(scenario.harness.getNetwork().countUsedLinks() / workerCount).isLessThan(40);
    assertThat(messageCount).isLessThan(workerCount);
    assertThat(duration).isLessThan(Duration.ofSeconds(1));
  }

  /** No leader records a cut here, so direct routes would never end. Slot 0 is the scheduler. */
  @Test
  void bypassesTheSilentLinksOfAFewWorkers() {
    int workerCount = 100;
    PipelineScenario scenario = createScenario(1, workerCount, 16);
    SplittableRandom random = new SplittableRandom(1);
    for (int slot : new int[] {0, 17, 60}) {
      for (int peer : random.ints(workerCount / 5, 0, workerCount).toArray()) {
        cutLink(scenario.harness, slot, peer);
        cutLink(scenario.harness, peer, slot);
      }
    }
    scenario.startPipeline();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(scenario.harness.isFinished()).isTrue();
    scenario.verifyResult();
  }

  /** The scheduler reaches most of the victim's row or column through it. */
  @ParameterizedTest
  @ValueSource(strings = {"pause", "kill", "slow link"})
  void aFailedRelayRepeatsOnlyItsOwnTasks(String fault) {
    int workerCount = 48;
    int victim = 8;
    PipelineScenario scenario = createScenario(1, workerCount, 8);
    scenario.startPipeline();
    scenario.runUntilPhase(1);
    switch (fault) {
      case "pause" -> scenario.harness.getProcess(victim).pause();
      case "kill" -> scenario.harness.killWorker(victim);
      default ->
          scenario
              .harness
              .getNetwork()
              .setLinkNanosPerByte(scenario.harness.getWorker(victim).getHost(), 1_000_000);
    }

    assertThat(scenario.verifyResult()).isLessThan(Duration.ofSeconds(8));
    assertThat(scenario.runs.stream().filter(run -> run.phase() == 0)).hasSize(workerCount + 1);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.pipelineSeedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomFaultsChangeNoByte(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PipelineScenario scenario = createScenario(seed, random.nextInt(6, 20), random.nextInt(2, 6));
    scenario.harness.getNetwork().setLossProbability(0.01);
    scenario.harness.getNetwork().setDuplicationProbability(0.01);
    scenario.startPipeline();
    scenario.runUntilPhase(0);
    for (int count = 0; count < 25 && !scenario.harness.isFinished(); count++) {
      PipelineRuntimeTest.injectFault(scenario.harness, random);
      scenario.runFor(Duration.ofMillis(random.nextInt(400)));
    }
    scenario.verifyResult();
  }
}
