package io.stagger.worker.pipeline.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.transport.proto.FailureKind;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.pipeline.spill.OutputStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations are simulated time. */
class PipelineRuntimeTest {
  private static final int WORKER_COUNT = 24;
  private static final int PHASE_COUNT = 5;
  private static final int TASK_COUNT = 8 * WORKER_COUNT;
  private static final Duration IDEAL_DURATION =
      PipelineScenario.TASK_DURATION.multipliedBy(PHASE_COUNT * TASK_COUNT / WORKER_COUNT);

  @TempDir Path directory;

  private final PipelineScenario scenario =
      new PipelineScenario(1, WORKER_COUNT, 1, PHASE_COUNT, TASK_COUNT);

  @Test
  void runsEachTaskOnceWhereItsInputIs() {
    scenario.startPipeline();

    assertThat(computeRatio(scenario.verifyResult())).isLessThan(1.05);
    assertThat(scenario.runs)
        .hasSize(PHASE_COUNT * TASK_COUNT)
        .allMatch(run -> run.slot() == run.task() * WORKER_COUNT / TASK_COUNT);
  }

  /** Each task of the second phase reads over 4,000 bytes, and each worker has 8 on 4 threads. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 1 << 20})
  void aTaskWithAnOversizedInputRunsAlone(int bufferBytes) {
    PipelineScenario threaded = new PipelineScenario(1, 2, 4, 2, 16);
    threaded.bufferBytes = bufferBytes;
    threaded.startPipeline();

    long taskDurationCount = threaded.verifyResult().dividedBy(PipelineScenario.TASK_DURATION);

    assertThat(taskDurationCount >= 2 + 8).isEqualTo(bufferBytes == 2000);
  }

  @Test
  void messagesDoNotGrowWithTasksTimesWorkers() {
    int workerCount = 40;
    int tasksPerWorker = 16;
    PipelineScenario large =
        new PipelineScenario(1, workerCount, 2, 2, tasksPerWorker * workerCount);
    large.startPipeline();
    large.verifyResult();

    // One request and one reply for each peer, a few reports for each task, and acknowledgements.
    assertThat(large.harness.getStatistics(workerCount - 1).getMessageCount())
        .isLessThan(4 * workerCount + 4 * tasksPerWorker);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7})
  void aDeathInTheLastPhaseRepeatsOnlyTheTasksOfThatWorker(int victim) {
    scenario.startPipeline();
    scenario.runUntilPhase(PHASE_COUNT - 1);
    scenario.harness.killWorker(victim);

    // In each phase, a repeated task may wait for one that is running.
    assertThat(scenario.verifyResult())
        .isLessThan(
            IDEAL_DURATION.plus(PipelineScenario.TASK_DURATION.multipliedBy(2 * PHASE_COUNT)));
    assertThat(scenario.runs.size() - PHASE_COUNT * TASK_COUNT)
        .isBetween(1, PHASE_COUNT * TASK_COUNT / WORKER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void theTasksOfASlowWorkerRunElsewhere(int slowWorker) {
    scenario.harness.getProcess(slowWorker).setSlowdown(3);
    scenario.startPipeline();

    assertThat(computeRatio(scenario.verifyResult())).isLessThan(1.2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7})
  void endsWhileTwoAdjacentWorkersArePaused(int firstPaused) {
    scenario.startPipeline();
    scenario.runUntilPhase(2);
    scenario.harness.getProcess(firstPaused).pause();
    scenario.harness.getProcess(firstPaused + 1).pause();

    assertThat(scenario.verifyResult()).isLessThan(IDEAL_DURATION.plusSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsAlthoughWorkersDieFasterThanTheirOutputsAreRecomputed(boolean killsScheduler) {
    int workerCount = 7;
    PipelineScenario churn = new PipelineScenario(1, workerCount, 1, 30, 4 * workerCount);
    churn.startPipeline();

    // Without a death, the pipeline takes 12 s, and repeating a task of each phase takes 3 s.
    for (int count = 0; count < 25 && !churn.harness.isFinished(); count++) {
      int slot = killsScheduler ? count % workerCount : 1 + count % (workerCount - 1);
      churn.runFor(Duration.ofSeconds(1));
      churn.harness.killWorker(slot);
      churn.harness.bindWorker(slot);
    }

    assertThat(churn.harness.isFinished()).isTrue();
    churn.verifyResult();
  }

  /** A round trip for each copy would take longer than the time between two deaths. */
  @Test
  void endsAlthoughDeathsAreCloserThanTheRoundTripsOfAllCopies() {
    int workerCount = 7;
    PipelineScenario churn = new PipelineScenario(1, workerCount, 1, 16, 40 * workerCount);
    churn.harness.setTaskDuration(_ -> Duration.ofMillis(10));
    churn.harness.getNetwork().setDelay(Duration.ofMillis(20), Duration.ofMillis(40));
    churn.startPipeline();

    for (int count = 0; count < 20 && !churn.harness.isFinished(); count++) {
      churn.runFor(Duration.ofMillis(1500));
      churn.harness.killWorker(count % workerCount);
      churn.harness.bindWorker(count % workerCount);
    }

    assertThat(churn.harness.isFinished()).isTrue();
    churn.verifyResult();
  }

  @Test
  void theSchedulerOfManyWorkersRunsOnlyTheSplitsThatNoOtherCanRead() {
    int workerCount = 102;
    PipelineScenario large = new PipelineScenario(1, workerCount, 1, 1, workerCount);
    large.readers = task -> BitSet.valueOf(new long[] {task == 5 ? 1 : -1});
    large.startPipeline();
    large.verifyResult();

    assertThat(large.runs.stream().filter(run -> run.slot() == 0))
        .extracting(PipelineScenario.Run::task)
        .containsExactly(5);
  }

  /** On overloaded cores, many workers at a time are silent for longer than the first timeout. */
  @Test
  void lateAnswersOfManyWorkersStopCausingRecomputation() {
    scenario.startPipeline();
    scenario.runUntilPhase(1);
    pauseWorkers(4, 14);
    scenario.runUntilPhase(3);
    int runCount = scenario.runs.size();
    pauseWorkers(14, WORKER_COUNT);
    scenario.verifyResult();

    assertThat(scenario.runs.subList(runCount, scenario.runs.size()))
        .allMatch(run -> run.phase() >= 3);
  }

  private void pauseWorkers(int firstSlot, int endSlot) {
    IntStream.range(firstSlot, endSlot).forEach(slot -> scenario.harness.getProcess(slot).pause());
    scenario.runFor(Duration.ofSeconds(4));
    IntStream.range(firstSlot, endSlot).forEach(slot -> scenario.harness.getProcess(slot).resume());
  }

  @Test
  void aJoinerGetsTasks() {
    scenario.startPipeline();
    scenario.runUntilPhase(1);
    scenario.harness.killWorker(3);
    scenario.runUntilPhase(2);
    scenario.harness.bindWorker(3);
    scenario.verifyResult();

    assertThat(scenario.runs.stream().filter(run -> run.slot() == 3 && run.phase() >= 3))
        .hasSizeGreaterThan(TASK_COUNT / WORKER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void aDeathAfterANoticeRepeatsNothing(int victim) {
    scenario.startPipeline();
    scenario.runUntilPhase(1);
    scenario.harness.markLeaving(victim);
    scenario.runUntilPhase(3);
    scenario.harness.killWorker(victim);
    scenario.verifyResult();

    assertThat(scenario.runs).noneMatch(run -> run.slot() == victim && run.phase() > 1);
    assertThat(scenario.runs.stream().filter(run -> run.phase() == 0)).hasSize(TASK_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void aDeathInThePhaseOfItsNoticeRepeatsNoEarlierPhase(int victim) {
    scenario.startPipeline();
    scenario.runUntilPhase(3);
    scenario.harness.markLeaving(victim);
    scenario.runFor(PipelineScenario.TASK_DURATION.multipliedBy(3));
    assertThat(scenario.runs).noneMatch(run -> run.phase() > 3);
    scenario.harness.killWorker(victim);
    scenario.verifyResult();

    assertThat(scenario.runs.stream().filter(run -> run.phase() < 3)).hasSize(3 * TASK_COUNT);
  }

  @Test
  void aSplitRunsOnlyWhereItCanBeRead() {
    scenario.readers = task -> BitSet.valueOf(new long[] {3L << (2 * (task % 3))});
    scenario.startPipeline();
    scenario.runUntilPhase(1);
    scenario.harness.killWorker(2);
    scenario.verifyResult();

    assertThat(scenario.runs.stream().filter(run -> run.phase() == 0))
        .allMatch(run -> run.slot() / 2 == run.task() % 3);
  }

  @Test
  void theNeighborsOfASlowWorkerReadItsLocalShards() {
    scenario.readers =
        task -> {
          BitSet readers = new BitSet();
          readers.set(Math.min(task / 8, WORKER_COUNT - 2) + (task % 8 < 4 ? 0 : 1));
          readers.set(task / 8);
          readers.set(Math.max(0, task / 8 - (task % 8 < 4 ? 1 : 0)));
          return readers;
        };
    scenario.harness.getProcess(7).setSlowdown(5);
    scenario.startPipeline();

    scenario.verifyResult();

    assertThat(scenario.runs.stream().filter(run -> run.phase() == 0 && run.slot() == 7))
        .hasSizeLessThanOrEqualTo(3);
    assertThat(scenario.runs.stream().filter(run -> run.phase() == 0))
        .allMatch(run -> scenario.readers.apply(run.task()).get(run.slot()));
  }

  @Test
  void restartsWhenNoWorkerCanReadALostSplit() {
    scenario.readers = task -> BitSet.valueOf(new long[] {1L << (task % WORKER_COUNT)});
    scenario.startPipeline();
    scenario.runUntilPhase(1);
    scenario.harness.killWorker(2);

    assertThatThrownBy(scenario::verifyResult).hasMessageContaining("no worker can read a split");
  }

  @Test
  void deletedOutputsAreRecomputed() throws Exception {
    try (scenario) {
      scenario.storeFactory = _ -> new OutputStore(directory, 20_000);
      scenario.startPipeline();
      scenario.runUntilPhase(2);
      scenario.storesBySlot.get(5).releaseOutput(1, 0).close();
      scenario.storesBySlot.get(5).releaseOutput(1, 1).close();
      scenario.verifyResult();

      assertThat(scenario.storesBySlot.get(1).getSpilledBytes()).isPositive();
      assertThat(scenario.runs.stream().filter(run -> run.phase() == 1))
          .hasSizeGreaterThan(TASK_COUNT);
    }
  }

  @Test
  void continuesWithoutAWorkerThatCannotSpill() {
    scenario.storeFactory =
        slot -> new OutputStore(directory.resolve("missing"), slot == 4 ? 50_000 : Long.MAX_VALUE);
    scenario.startPipeline();
    scenario.verifyResult();

    assertThat(scenario.runs).noneMatch(run -> run.slot() == 4 && run.phase() == PHASE_COUNT - 1);
  }

  @Test
  void isRefusedIfNoWorkerCanSpill() {
    scenario.storeFactory = _ -> new OutputStore(directory.resolve("missing"), 50_000);
    scenario.startPipeline();

    var failure = scenario.harness.awaitFailure();
    assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(failure.getMessage()).contains("temporary files", "missing", "add workers");
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.pipelineSeedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomFaultsChangeNoByte(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int workerCount = random.nextInt(4, 10);
    try (PipelineScenario churn =
        new PipelineScenario(
            seed, workerCount, random.nextInt(1, 4), random.nextInt(2, 7), random.nextInt(1, 50))) {
      churn.storeFactory = _ -> new OutputStore(directory, 100_000);
      churn.startPipeline();
      churn.runUntilPhase(0);
      for (int count = 0; count < 25 && !churn.harness.isFinished(); count++) {
        injectFault(churn.harness, random);
        churn.runFor(Duration.ofMillis(random.nextInt(400)));
      }
      churn.verifyResult();
    }
  }

  /** The last slot stays, so that one worker always has the setup. */
  static void injectFault(StageHarness harness, SplittableRandom random) {
    int slotCount = harness.getPlacement().getSlotCount();
    int slot = random.nextInt(slotCount - 1);
    var process = harness.getProcess(slot);
    long liveCount = IntStream.range(0, slotCount).filter(harness.getPlacement()::isLive).count();
    int fault = random.nextInt(5);
    if (!harness.getPlacement().isLive(slot)) {
      harness.bindWorker(slot, random.nextInt(1, 4));
    } else if (fault < 2 && liveCount > 2) {
      harness.killWorker(slot);
    } else if (fault == 2 && !process.isPaused()) {
      process.pause();
      harness.getSimulator().schedule(Duration.ofMillis(random.nextInt(3000)), process::resume);
    } else if (fault == 3 && !harness.getPlacement().isLeaving(slot)) {
      harness.markLeaving(slot);
    } else {
      process.setSlowdown(random.nextInt(1, 5));
    }
  }

  private static double computeRatio(Duration duration) {
    return (double) duration.toNanos() / IDEAL_DURATION.toNanos();
  }
}
