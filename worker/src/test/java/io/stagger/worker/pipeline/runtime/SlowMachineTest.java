package io.stagger.worker.pipeline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An import of local shards, with the task and transfer times that rented machines of 4 cores have
 * for 512 million edges each. A machine's link slows down with its processor. Time is simulated.
 */
class SlowMachineTest {
  private static final int SPLITS_PER_WORKER = 32;
  private static final int[] TASK_MILLIS_BY_PHASE = {830, 95, 60, 70, 250};
  private static final Duration BLOCK_SEND_DURATION = Duration.ofMillis(140);
  private static final Duration PAGE_SEND_DURATION = Duration.ofMillis(500);
  private static final int WORKER_COUNT = 12;
  private static final int SLOW_WORKER = 5;

  @Test
  void aHealthyClusterRepeatsNoSplit() {
    PipelineScenario scenario = startImport(1, WORKER_COUNT, SPLITS_PER_WORKER, true);
    scenario.verifyResult();

    assertThat(scenario.runs.stream().filter(run -> run.phase() == 0))
        .hasSize(WORKER_COUNT * SPLITS_PER_WORKER);
  }

  /** The other machines need 9.6 s, and the slow one would need that times its slowdown. */
  @ParameterizedTest
  @CsvSource({"3, true, 16", "5, true, 19", "3, false, 14"})
  void otherMachinesRebuildTheUnitsOfAMachineThatSlowsDown(
      int slowdown, boolean hasLocalShards, int maxSeconds) {
    PipelineScenario scenario = startImport(1, WORKER_COUNT, SPLITS_PER_WORKER, hasLocalShards);
    scenario.runUntilPhase(ShardPhase.BUILD_INDEX);
    Duration buildStart = scenario.getAge();
    slowMachine(scenario, SLOW_WORKER, slowdown);

    assertThat(scenario.verifyResult().minus(buildStart))
        .isLessThan(Duration.ofSeconds(maxSeconds));
  }

  /** Its first transfer delays its reports, so that it is suspected and loses its queue. */
  @Test
  void aHolderWithASlowLinkGetsItsTasksBackAfterASuspicion() {
    PipelineScenario scenario = startImport(1, WORKER_COUNT, SPLITS_PER_WORKER, true);
    scenario.runUntilPhase(1);
    Duration collectStart = scenario.getAge();
    slowMachine(scenario, SLOW_WORKER, 3);
    scenario.runUntilPhase(2);

    assertThat(scenario.getAge().minus(collectStart)).isLessThan(Duration.ofSeconds(8));
  }

  /** A single neighbor would take 16 of the slow machine's splits. */
  @Test
  void theNeighborOfASlowMachinePassesItsOwnSplitsOn() {
    PipelineScenario scenario = startImport(1, WORKER_COUNT, SPLITS_PER_WORKER, true);
    slowMachine(scenario, SLOW_WORKER, 3);
    scenario.runUntilPhase(1);

    assertThat(
            scenario.runs.stream().filter(run -> run.phase() == 0 && run.slot() == SLOW_WORKER - 1))
        .hasSizeLessThan(SPLITS_PER_WORKER + 13);
  }

  /** With seed 116, the only lost input of a batch is that of a task that has left it. */
  static LongStream listSeeds() {
    return LongStream.concat(
        LongStream.of(116), LongStream.range(0, Long.getLong("stagger.pipelineSeedCount", 20)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void faultsDuringRecomputationChangeNoByte(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PipelineScenario scenario = startImport(seed, random.nextInt(4, 8), 12, false);
    scenario.runUntilPhase(ShardPhase.BUILD_INDEX);
    slowMachine(scenario, 1, 10);
    scenario.harness.runUntil(() -> scenario.runs.getLast().phase() == 0);
    for (int count = random.nextInt(1, 12); count > 0; count--) {
      scenario.runFor(Duration.ofMillis(random.nextInt(1500)));
      if (!scenario.harness.isFinished()) {
        PipelineRuntimeTest.injectFault(scenario.harness, random);
      }
    }
    scenario.verifyResult();
  }

  /** With {@code hasLocalShards}, only a split's own machine and the next one can read it. */
  private static PipelineScenario startImport(
      long seed, int workerCount, int splitsPerWorker, boolean hasLocalShards) {
    PipelineScenario scenario =
        new PipelineScenario(
            seed, workerCount, 4, new ShardPhase(0, workerCount * splitsPerWorker));
    SplittableRandom random = new SplittableRandom(seed);
    scenario.harness.setTaskDuration(name ->
        name.startsWith("phase")
            ? Duration.ofNanos(
                TASK_MILLIS_BY_PHASE[PipelineScenario.parsePhaseIndex(name)]
                    * random.nextLong(900_000, 1_100_000))
            : Duration.ofMillis(1));
    scenario.bufferBytes = 64 << 20;
    scenario.blockSendDuration = BLOCK_SEND_DURATION;
    scenario.preferredReader = split -> findSlot(split / splitsPerWorker, workerCount);
    scenario.readers =
        split -> {
          BitSet readers = new BitSet();
          readers.set(0, hasLocalShards ? 0 : workerCount);
          readers.set(findSlot(split / splitsPerWorker, workerCount));
          readers.set(findSlot(split / splitsPerWorker + 1, workerCount));
          return readers;
        };
    scenario.harness.getNetwork().setSendNanosPerByte(computeSendNanosPerByte(1));
    scenario.startPipeline();
    return scenario;
  }

  /** The order of the slots is not that of the shards. */
  private static int findSlot(int machine, int workerCount) {
    return Math.floorMod(-machine, workerCount);
  }

  private static void slowMachine(PipelineScenario scenario, int slot, int slowdown) {
    scenario.harness.getProcess(slot).setSlowdown(slowdown);
    scenario.linkSlowdowns.put(slot, slowdown);
    scenario
        .harness
        .getNetwork()
        .setSendNanosPerByte(
            scenario.harness.getWorker(slot).getHost(), computeSendNanosPerByte(slowdown));
  }

  private static long computeSendNanosPerByte(int slowdown) {
    return slowdown * PAGE_SEND_DURATION.toNanos() / ShardPhase.PAGE_BYTES;
  }
}
