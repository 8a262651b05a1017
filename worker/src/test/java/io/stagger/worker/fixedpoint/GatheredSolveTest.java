package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** At a damping near 1, closed cycles across workers need thousands of hops, or a few solves. */
class GatheredSolveTest {
  private static final double DAMPING = 0.995;
  private static final double TOLERANCE = 1e-9;
  private static final int WORKER_COUNT = 7;
  private static final int WEB_VERTEX_COUNT = 2000;
  private static final int CYCLE_COUNT = 20;

  /** A synchronous run's error is then below 1e-15. */
  private static final int REFERENCE_ROUNDS = 7000;

  private static FixedPointFixture createFixture(long seed) {
    FixedPointFixture fixture =
        new FixedPointFixture(seed, WORKER_COUNT, 1, generateGraph(seed), 6 * WORKER_COUNT);
    fixture.harness.useGrid(seed % 2 == 0 ? WORKER_COUNT : 3);
    fixture.spec.putParameters("damping", Double.toString(DAMPING));
    fixture.spec.putParameters("tolerance", Double.toString(TOLERANCE));
    fixture.nanosPerWork = 10_000;
    return fixture;
  }

  /** Replaces the out-edges of some random vertices of a web graph by closed cycles. */
  private static TestGraph generateGraph(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph web = TestGraph.generateWeb(seed, WEB_VERTEX_COUNT);
    int[] members = random.ints(0, WEB_VERTEX_COUNT).distinct().limit(10 * CYCLE_COUNT).toArray();
    boolean[] isMember = new boolean[WEB_VERTEX_COUNT];
    IntStream.Builder sources = IntStream.builder();
    IntStream.Builder targets = IntStream.builder();
    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      int length = random.nextInt(2, 11);
      for (int index = 0; index < length; index++) {
        isMember[members[10 * cycle + index]] = true;
        sources.add(members[10 * cycle + index]);
        targets.add(members[10 * cycle + (index + 1) % length]);
      }
    }
    for (int edge = 0; edge < web.sources().length; edge++) {
      if (!isMember[web.sources()[edge]]) {
        sources.add(web.sources()[edge]);
        targets.add(web.targets()[edge]);
      }
    }
    TestGraph graph =
        new TestGraph(
            WEB_VERTEX_COUNT, sources.build().toArray(), targets.build().toArray(), null, false);
    return seed % 4 == 1 ? graph.addWeights(seed) : graph;
  }

  private static Manifest awaitCertifiedRanks(FixedPointFixture fixture) {
    Manifest result = fixture.harness.awaitFinalCommit();
    double[] expected =
        fixture.graph.computeRanks(fixture.graph.createUniformVector(), DAMPING, REFERENCE_ROUNDS);
    assertThat(FixedPointFixture.getErrorBound(result))
        .isBetween(
            FixedPointFixture.computeDistance(fixture.readDoubles(result), expected), TOLERANCE);
    return result;
  }

  private static long countSolves(FixedPointFixture fixture) {
    return fixture.epochs.values().stream().filter(epoch -> epoch.getSolvedShare() > 0).count();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesInFewRounds(long seed) {
    FixedPointFixture fixture = createFixture(seed);

    fixture.startAttempt();

    awaitCertifiedRanks(fixture);
    assertThat(fixture.countRounds()).isLessThan(60);
  }

  @Test
  void defaultDampingNeedsNoSolve() {
    FixedPointFixture fixture = createFixture(0);
    fixture.spec.removeParameters("damping");

    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
    assertThat(countSolves(fixture)).isZero();
  }

  /** Worker 0 is the root. After its first correction, only some units have applied theirs. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "4, false", "4, true"})
  void recoversWhenWorkerDiesDuringSolve(int worker, boolean isAfterCorrection) {
    FixedPointFixture fixture = createFixture(0);
    Predicate<Message> isCounted =
        isAfterCorrection ? Message::hasCorrectedUnit : Message::hasGatheredUnit;
    AtomicInteger messageCount = new AtomicInteger();
    fixture.filter =
        (_, _, message) ->
            !isCounted.test(message)
                || !fixture.listRecoveries().isEmpty()
                || messageCount.incrementAndGet() <= 3 * WORKER_COUNT;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> messageCount.get() > 3 * WORKER_COUNT);

    fixture.harness.killWorker(worker);

    awaitCertifiedRanks(fixture);
    assertThat(fixture.epochs.values())
        .extracting(Epoch::getSchedule)
        .containsOnly(Epoch.Schedule.EAGER);
  }

  /** Units move and workers are excluded at any point of the solves. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesWhileWorkersSlowDownAndPause(long seed) {
    FixedPointFixture fixture = createFixture(seed);
    StageHarness harness = fixture.harness;
    SplittableRandom random = new SplittableRandom(seed);
    fixture.startAttempt();

    for (int faultCount = 0; faultCount < 12 && !harness.isFinished(); faultCount++) {
      fixture.setSlowdown(random.nextInt(WORKER_COUNT), random.nextInt(1, 6));
      harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(1000)));
      SimulatedProcess process = harness.getProcess(random.nextInt(WORKER_COUNT));
      process.pause();
      harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(12))));
      process.resume();
    }

    awaitCertifiedRanks(fixture);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void checkpointsHaveSolvesWhileWorkerLeaves(long seed) {
    FixedPointFixture fixture = createFixture(seed);
    fixture.spec.putTuning("checkpoint-interval-millis", "0");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> countSolves(fixture) > 0);

    fixture.harness.markLeaving((int) (seed % WORKER_COUNT));

    awaitCertifiedRanks(fixture);
    assertThat(fixture.listRecoveries()).isEmpty();
    assertThat(fixture.epochs.values())
        .anyMatch(
            epoch -> Solver.hasSolve(epoch) && epoch.getSnapshot() == Epoch.Snapshot.CHECKPOINT);
  }

  /** Two rounds are too few to notice a slow convergence, so the recoveries must have solves. */
  @ParameterizedTest
  @CsvSource({"0, 4", "1, 4", "0, 2", "1, 2"})
  void convergesWhileWorkersAreReplacedInTurn(long seed, int roundsPerLoss) {
    FixedPointFixture fixture = createFixture(seed);
    StageHarness harness = fixture.harness;
    fixture.startAttempt();

    for (int lossCount = 0; !harness.isFinished(); lossCount++) {
      assertThat(lossCount).isLessThan(25);
      int endRound = fixture.countRounds() + roundsPerLoss;
      harness.runUntil(() -> fixture.countRounds() >= endRound || harness.isFinished());
      if (!harness.isFinished()) {
        harness.killWorker(lossCount % WORKER_COUNT);
        harness.bindWorker(lossCount % WORKER_COUNT);
      }
    }

    awaitCertifiedRanks(fixture);
  }
}
