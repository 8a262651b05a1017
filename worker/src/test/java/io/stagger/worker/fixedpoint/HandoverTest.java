package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.dataset.IterationMemory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Units move for speed between two of their tasks, with their values. */
class HandoverTest {
  private static final int WORKER_COUNT = 9;
  private static final int PARTITION_COUNT = 8 * WORKER_COUNT;
  private static final int PARTITION_VERTEX_COUNT = 10;
  private static final int SLOW_WORKER = 4;

  private static TestGraph generateGraph(long seed) {
    return TestGraph.generateWeb(seed, PARTITION_COUNT * PARTITION_VERTEX_COUNT);
  }

  private static FixedPointFixture createFixture(long seed, TestGraph graph, int groupSize) {
    FixedPointFixture fixture =
        new FixedPointFixture(seed, WORKER_COUNT, 1, graph, PARTITION_COUNT);
    fixture.harness.useGrid(groupSize);
    fixture.nanosPerWork = 40_000;
    return fixture;
  }

  /** Slows a worker, and returns the first one to which it sends a partition's values. */
  private static int runUntilPartitionMoves(FixedPointFixture fixture) {
    AtomicInteger newOwner = new AtomicInteger(-1);
    fixture.filter =
        (_, receiver, message) -> {
          if (message.hasUnitState()) {
            newOwner.compareAndSet(-1, receiver);
          }
          return true;
        };
    fixture.setSlowdown(SLOW_WORKER, 12);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> newOwner.get() >= 0);
    return newOwner.get();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, WORKER_COUNT})
  void slowWorkerAddsFewExchangesAndLessTimeThanWithBarrier(int groupSize) {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), groupSize);
    FixedPointFixture barrier = createFixture(1, generateGraph(1), groupSize);
    // With this tolerance, both jobs are still running when the worker slows down.
    fixture.spec.putParameters("tolerance", "1e-10");
    barrier.spec.putParameters("tolerance", "1e-10");

    long exchangeCount = runWithSlowWorker(fixture, SyncMode.SYNC_MODE_PARTIAL);

    assertThat(exchangeCount)
        .isLessThanOrEqualTo(45)
        .isLessThanOrEqualTo(runWithSlowWorker(barrier, SyncMode.SYNC_MODE_BARRIER) + 2);
    assertThat(getDuration(fixture)).isLessThan(getDuration(barrier).multipliedBy(2).dividedBy(3));
  }

  /** The limits are two thirds of the times of a barrier with Anderson mixing and a solve. */
  @ParameterizedTest
  @CsvSource({"3, 1e-10, 3579", "9, 1e-10, 3579", "9, 1e-6, 1349"})
  void jobTakesTwoThirdsOfAcceleratedBarrierTime(
      int groupSize, String tolerance, long barrierMillis) {
    assertTakesTwoThirdsOf(barrierMillis, groupSize, tolerance);
  }

  @Test
  @ExpectedToFail("the job takes 941 ms, and the limit is 899 ms")
  void jobInThreeGroupsTakesTwoThirdsOfAcceleratedBarrierTimeAtDefaultTolerance() {
    assertTakesTwoThirdsOf(1349, 3, "1e-6");
  }

  private static void assertTakesTwoThirdsOf(long barrierMillis, int groupSize, String tolerance) {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), groupSize);
    fixture.spec.putParameters("tolerance", tolerance);
    fixture.spec.putTuning("checkpoint-interval-millis", "1000000");
    fixture.startAttempt();
    fixture
        .harness
        .getSimulator()
        .schedule(Duration.ofSeconds(1), () -> fixture.setSlowdown(SLOW_WORKER, 4));

    fixture.awaitCertifiedRanks();

    assertThat(getDuration(fixture)).isLessThan(Duration.ofMillis(barrierMillis * 2 / 3));
  }

  /** The limit is two thirds of 3,430 ms, which a barrier takes without a solve in every step. */
  @ParameterizedTest
  @ValueSource(ints = {3, WORKER_COUNT})
  void jobWithSlowWorkerMeetsTimeLimitAtDefaultTolerance(int groupSize) {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), groupSize);
    FixedPointFixture barrier = createFixture(1, generateGraph(1), groupSize);

    long exchangeCount = runWithSlowWorker(fixture, SyncMode.SYNC_MODE_PARTIAL);

    assertThat(exchangeCount)
        .isLessThanOrEqualTo(runWithSlowWorker(barrier, SyncMode.SYNC_MODE_BARRIER) + 2);
    assertThat(getDuration(fixture)).isLessThan(Duration.ofMillis(3430 * 2 / 3));
  }

  @Test
  void jobInOneGroupTakesTwoThirdsOfBarrierTimeAtDefaultTolerance() {
    assertTakesTwoThirdsOfBarrierTime(WORKER_COUNT);
  }

  @Test
  void jobInThreeGroupsTakesTwoThirdsOfBarrierTimeAtDefaultTolerance() {
    assertTakesTwoThirdsOfBarrierTime(3);
  }

  private static void assertTakesTwoThirdsOfBarrierTime(int groupSize) {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), groupSize);
    FixedPointFixture barrier = createFixture(1, generateGraph(1), groupSize);

    runWithSlowWorker(fixture, SyncMode.SYNC_MODE_PARTIAL);
    runWithSlowWorker(barrier, SyncMode.SYNC_MODE_BARRIER);

    assertThat(getDuration(fixture)).isLessThan(getDuration(barrier).multipliedBy(2).dividedBy(3));
  }

  /** At the default tolerance, a job of either mode can end before a slowdown after one second. */
  @ParameterizedTest
  @CsvSource({"3, 100", "3, 300", "3, 500", "9, 100", "9, 300", "9, 500"})
  void jobMeetsTheSameLimitsIfWorkerSlowsDownEarlier(int groupSize, long delayMillis) {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), groupSize);
    FixedPointFixture barrier = createFixture(1, generateGraph(1), groupSize);
    startAndSlowWorker(fixture, SyncMode.SYNC_MODE_PARTIAL, Duration.ofMillis(delayMillis));
    startAndSlowWorker(barrier, SyncMode.SYNC_MODE_BARRIER, Duration.ofMillis(delayMillis));
    assertThat(fixture.harness.isFinished()).isFalse();

    assertThat(awaitExchangeCount(fixture)).isLessThanOrEqualTo(awaitExchangeCount(barrier) + 2);
    assertThat(getDuration(fixture))
        .isLessThan(Duration.ofMillis(3430 * 2 / 3))
        .isLessThan(getDuration(barrier).multipliedBy(2).dividedBy(3));
  }

  /** A healthy step takes less than 50 ms, and the delay is too short for a restart. */
  @Test
  void otherWorkersContinueWhileWorkerIsDelayed() {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), WORKER_COUNT);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() == 3);
    fixture.harness.getProcess(SLOW_WORKER).pause();
    fixture.harness.getSimulator().runFor(Duration.ofMillis(250));

    assertThat(fixture.countRounds()).isGreaterThan(4);
  }

  @Test
  void jobWithEarlySlowWorkerTakesTwoThirdsOfBarrierTimeAtDefaultTolerance() {
    assertThat(runWithEarlySlowWorker(SyncMode.SYNC_MODE_PARTIAL))
        .isLessThan(
            runWithEarlySlowWorker(SyncMode.SYNC_MODE_BARRIER).multipliedBy(2).dividedBy(3));
  }

  /** Slows a worker in the second step, and returns the duration of the certified job. */
  private static Duration runWithEarlySlowWorker(SyncMode mode) {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), 3);
    fixture.spec.setSyncMode(mode).putTuning("checkpoint-interval-millis", "1000000");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() >= 1);
    fixture.setSlowdown(SLOW_WORKER, 4);
    fixture.awaitCertifiedRanks();
    return getDuration(fixture);
  }

  /** Slows a worker after one second, and returns the number of exchanges of the certified job. */
  private static long runWithSlowWorker(FixedPointFixture fixture, SyncMode mode) {
    startAndSlowWorker(fixture, mode, Duration.ofSeconds(1));
    return awaitExchangeCount(fixture);
  }

  private static void startAndSlowWorker(FixedPointFixture fixture, SyncMode mode, Duration delay) {
    fixture.spec.setSyncMode(mode).putTuning("checkpoint-interval-millis", "1000000");
    fixture.startAttempt();
    fixture.harness.getSimulator().runFor(delay);
    fixture.setSlowdown(SLOW_WORKER, 4);
  }

  private static long awaitExchangeCount(FixedPointFixture fixture) {
    return (long)
        fixture.awaitCertifiedRanks().getSummary().getMetricsOrThrow("crossGroupExchanges");
  }

  private static Duration getDuration(FixedPointFixture fixture) {
    StageStatistics statistics = fixture.harness.getStatistics(0);
    return Duration.ofNanos(statistics.getComputeNanos() + statistics.getWaitNanos());
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "9, true", "9, false"})
  void certifiesRanksWhenWorkerDiesWhilePartitionMoves(int groupSize, boolean killsPreviousOwner) {
    FixedPointFixture fixture = createFixture(2, generateGraph(2), groupSize);
    int newOwner = runUntilPartitionMoves(fixture);
    fixture.harness.killWorker(killsPreviousOwner ? SLOW_WORKER : newOwner);

    fixture.awaitCertifiedRanks();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 6));
  }

  /** A value that is too small once stays too small, and no snapshot can detect it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void minimumsStayExactWhenWorkerDiesAfterPlanChanges(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String algorithm = List.of("sssp", "bfs", "wcc").get((int) (seed % 3));
    TestGraph unweighted = generateGraph(seed).toUndirected(1);
    TestGraph graph = algorithm.equals("sssp") ? unweighted.addWeights(seed) : unweighted;
    FixedPointFixture fixture = createFixture(seed, graph, seed % 2 == 0 ? 3 : WORKER_COUNT);
    fixture.spec.setAlgorithm(algorithm);
    if (!algorithm.equals("wcc")) {
      fixture.spec.putParameters("source", Long.toString(TestGraph.getId(300)));
    }
    fixture.setSlowdown(random.nextInt(WORKER_COUNT), random.nextInt(8, 20));
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.slowWorkers.isEmpty());
    fixture
        .harness
        .getSimulator()
        .runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(10))));
    fixture.harness.killWorker(random.nextInt(WORKER_COUNT));

    Manifest result = fixture.harness.awaitFinalCommit();
    double[] distances = graph.computeDistances(300);
    switch (algorithm) {
      case "sssp" -> assertThat(fixture.readDoubles(result)).containsExactly(distances);
      case "bfs" ->
          assertThat(fixture.readLongs(result))
              .containsExactly(Arrays.stream(distances).mapToLong(depth -> (long) depth).toArray());
      default -> assertThat(fixture.readLongs(result)).containsExactly(graph.computeComponents());
    }
  }

  /** Its units would otherwise get the fewest tasks, and so decide when the job ends. */
  @Test
  void slightlySlowWorkerGivesUnitsAwayInLongJob() {
    FixedPointFixture fixture = createFixture(1, generateGraph(1), WORKER_COUNT);
    fixture.nanosPerWork = 0;
    fixture.harness.setTaskDuration(name -> Duration.ofMillis(name.equals("sweep") ? 100 : 1));
    fixture.harness.getProcess(SLOW_WORKER).setSlowdown(1.6);
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();

    assertThat(fixture.slowWorkers).containsExactly(SLOW_WORKER);
    assertThat(fixture.countUnits(SLOW_WORKER)).isBetween(4L, 6L);
  }

  @Test
  void movesNoPartitionToWorkerWithoutMemoryForIt() {
    FixedPointFixture fixture = createFixtureWithFullMemory();
    fixture.setSlowdown(SLOW_WORKER, 4);
    fixture.startAttempt();
    fixture.awaitCertifiedRanks();
    assertThat(fixture.slowWorkers).containsExactly(SLOW_WORKER);
    assertThat(fixture.listHandovers()).isEmpty();
  }

  @Test
  void recoversBeyondMemoryBudget() {
    FixedPointFixture fixture = createFixtureWithFullMemory();
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() == 2);
    fixture.harness.killWorker(SLOW_WORKER);
    fixture.awaitCertifiedRanks();
    assertThat(fixture.countUnits(SLOW_WORKER)).isZero();
  }

  /** All partitions of this graph are alike, and a worker has memory for half of a further one. */
  private static FixedPointFixture createFixtureWithFullMemory() {
    int vertexCount = PARTITION_COUNT * PARTITION_VERTEX_COUNT;
    int[] sources = IntStream.range(0, vertexCount).toArray();
    int[] targets =
        IntStream.of(sources)
            .map(source -> source == 0 ? 1 : (source + 97) % vertexCount)
            .toArray();
    TestGraph graph = new TestGraph(vertexCount, sources, targets, null, false);
    long memoryBytes =
        IterationMemory.estimateBytes(vertexCount, vertexCount, 0, false)
            * 17
            / (2 * PARTITION_COUNT);
    FixedPointFixture fixture =
        new FixedPointFixture(3, WORKER_COUNT, 1, graph, PARTITION_COUNT, memoryBytes);
    fixture.nanosPerWork = 40_000;
    return fixture;
  }

  @Test
  void keepsBrieflyPausedWorkerWhoseValuesHaveNoCopy() {
    FixedPointFixture fixture = createFixture(5, generateGraph(5), WORKER_COUNT);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() == 7);
    fixture.harness.getProcess(SLOW_WORKER).pause();
    fixture.harness.getSimulator().runFor(Duration.ofMillis(700));
    fixture.harness.getProcess(SLOW_WORKER).resume();
    assertThat(fixture.harness.listCommits()).isEmpty();
    fixture.awaitCertifiedRanks();

    assertThat(fixture.listRecoveries()).isEmpty();
  }

  @Test
  void followsChangeOfSlowWorkerWithoutOscillation() {
    FixedPointFixture fixture = createFixture(4, generateGraph(4), WORKER_COUNT);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.setSlowdown(SLOW_WORKER, 4);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.listHandovers().isEmpty());
    fixture.setSlowdown(SLOW_WORKER, 1);
    fixture.setSlowdown(0, 4);
    fixture.awaitCertifiedRanks();

    List<Integer> handovers = fixture.listHandovers();
    assertThat(handovers).allMatch(partition -> Collections.frequency(handovers, partition) <= 2);
    assertThat(fixture.slowWorkers).containsExactly(0);
    assertThat(fixture.countUnits(0)).isLessThan(8);
  }
}
