package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Workers die, join, leave and return while one attempt runs. */
class MembershipTest {
  private static final int WORKER_COUNT = 9;
  private static final int UNITS_PER_WORKER = 6;

  private static FixedPointFixture createFixture(long seed, int groupSize, SyncMode mode) {
    FixedPointFixture fixture = new FixedPointFixture(seed, WORKER_COUNT);
    fixture.harness.useGrid(groupSize);
    fixture.spec.setSyncMode(mode).putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    return fixture;
  }

  private static void runRounds(FixedPointFixture fixture, int roundCount) {
    int endRound = fixture.countRounds() + roundCount;
    fixture.harness.runUntil(
        () -> fixture.countRounds() >= endRound || fixture.harness.isFinished());
  }

  @ParameterizedTest
  @CsvSource({"3, 0, SYNC_MODE_PARTIAL", "9, 4, SYNC_MODE_PARTIAL", "3, 4, SYNC_MODE_BARRIER"})
  void joinerTakesOverTheUnitsOfItsSlot(int groupSize, int slot, SyncMode mode) {
    FixedPointFixture fixture = createFixture(1, groupSize, mode);
    fixture.startAttempt();
    runRounds(fixture, 2);
    fixture.harness.killWorker(slot);
    runRounds(fixture, 2);
    assertThat(fixture.countUnits(slot)).isZero();
    fixture.harness.bindWorker(slot);

    fixture.awaitCertifiedRanks();
    assertThat(fixture.countUnits(slot)).isGreaterThanOrEqualTo(UNITS_PER_WORKER - 1);
    assertThat(fixture.listRecoveries()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"3, 0, SYNC_MODE_PARTIAL", "9, 4, SYNC_MODE_PARTIAL", "3, 4, SYNC_MODE_BARRIER"})
  void leavingWorkerSendsAllUnitsBeforeItExits(int groupSize, int slot, SyncMode mode) {
    FixedPointFixture fixture = createFixture(2, groupSize, mode);
    fixture.startAttempt();
    runRounds(fixture, 10);
    fixture.harness.markLeaving(slot);
    fixture.harness.runUntil(() -> !fixture.harness.getPlacement().isLive(slot));

    assertThat(fixture.harness.isFinished()).isFalse();
    assertThat(fixture.handovers)
        .filteredOn(handover -> handover.sender() == slot)
        .hasSize(UNITS_PER_WORKER);
    fixture.awaitCertifiedRanks();
  }

  @ParameterizedTest
  @EnumSource(names = {"SYNC_MODE_PARTIAL", "SYNC_MODE_BARRIER"})
  void nextGridContinuesFromRequestedCheckpoint(SyncMode mode) {
    FixedPointFixture fixture = createFixture(3, 3, mode);
    fixture.startAttempt();
    runRounds(fixture, 10);
    fixture.harness.requestHandover();
    Manifest checkpoint = fixture.harness.awaitHandover();
    assertThat(checkpoint.getSummary().getRounds()).isGreaterThanOrEqualTo(9);

    fixture.harness.addWorkers(3);
    fixture.assignment.setCheckpoint(checkpoint);
    fixture.spec.putParameters(
        "tolerance", Double.toString(2 * FixedPointFixture.getErrorBound(checkpoint)));
    fixture.startAttempt();

    assertThat(fixture.awaitCertifiedRanks().getSummary().getRounds())
        .isLessThanOrEqualTo(checkpoint.getSummary().getRounds() + 1);
  }

  @Test
  void fixedRoundCountContinuesFromCheckpointForLeavingWorker() {
    FixedPointFixture fixture = new FixedPointFixture(4, WORKER_COUNT);
    fixture.spec.putParameters("rounds", "9");
    fixture.startAttempt();
    runRounds(fixture, 3);
    fixture.harness.markLeaving(4);
    fixture.assignment.setCheckpoint(fixture.harness.awaitHandover());
    fixture.harness.getProcess(4).kill();

    Manifest result = fixture.runToCompletion();

    double[] expected = fixture.graph.computeRanks(fixture.graph.createUniformVector(), 9);
    assertThat(FixedPointFixture.computeDistance(fixture.readDoubles(result), expected))
        .isLessThan(1e-14);
    assertThat(result.getSummary().getRounds()).isEqualTo(9);
    assertThat(fixture.countRounds()).isLessThan(9 + 3);
  }

  @Test
  void pausedWorkerLosesItsUnitsAndGetsThemBackEachTime() {
    FixedPointFixture fixture = createFixture(5, WORKER_COUNT, SyncMode.SYNC_MODE_PARTIAL);
    fixture.startAttempt();
    for (int worker : new int[] {0, 4, 0}) {
      runRounds(fixture, 1);
      fixture.harness.getProcess(worker).pause();
      fixture.harness.runUntil(() -> fixture.countUnits(worker) == 0);
      fixture.harness.getProcess(worker).resume();
      fixture.harness.runUntil(() -> fixture.countUnits(worker) >= UNITS_PER_WORKER - 1);
    }

    fixture.awaitCertifiedRanks();
    assertThat(fixture.listRecoveries()).hasSize(3);
  }

  /** Without a backup, the first certificate would be that of a ninth of the initial values. */
  @Test
  void takeoverStartsFromRecentValues() {
    FixedPointFixture fixture = createFixture(6, WORKER_COUNT, SyncMode.SYNC_MODE_PARTIAL);
    fixture.startAttempt();
    runRounds(fixture, 16);
    List<Double> bounds = new ArrayList<>();
    fixture.filter =
        (_, _, message) ->
            !message.getDirective().hasProgress()
                || bounds.add(message.getDirective().getProgress().getErrorBound());
    fixture.harness.killWorker(4);

    fixture.awaitCertifiedRanks();
    assertThat(bounds.getFirst()).isLessThan(0.02);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 18));
  }

  /** One slot of a group is vacant at a time, because the leader ends the attempt otherwise. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void resultIsRightUnderRandomMembershipChanges(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean isPageRank = seed % 3 != 0;
    TestGraph web = TestGraph.generateWeb(seed, 900);
    TestGraph graph = isPageRank ? web : web.toUndirected(1).addWeights(seed);
    FixedPointFixture fixture =
        new FixedPointFixture(seed, WORKER_COUNT, 1 + random.nextInt(3), graph, 54);
    StageHarness harness = fixture.harness;
    harness.useGrid(random.nextBoolean() ? 3 : WORKER_COUNT);
    fixture.nanosPerWork = isPageRank ? 40_000 : 100_000;
    fixture
        .spec
        .setSyncMode(seed % 4 == 3 ? SyncMode.SYNC_MODE_BARRIER : SyncMode.SYNC_MODE_PARTIAL)
        .putTuning("checkpoint-interval-millis", Integer.toString(random.nextInt(3000)));
    if (!isPageRank) {
      fixture
          .spec
          .setAlgorithm("sssp")
          .putParameters("source", Long.toString(TestGraph.getId(300)));
    }
    fixture.startAttempt();
    boolean hasJoiner = false;
    for (int step = 0; step < 6 && !harness.isFinished(); step++) {
      runRandomTime(harness, random);
      int slot = random.nextInt(WORKER_COUNT);
      switch (random.nextInt(4)) {
        case 0 -> fixture.setSlowdown(slot, random.nextInt(1, 6));
        case 1 -> {
          SimulatedProcess process = harness.getProcess(slot);
          process.pause();
          harness.getSimulator().schedule(Duration.ofMillis(random.nextInt(2500)), process::resume);
        }
        default -> {
          if (hasJoiner) {
            // The last joiner must have copied its blocks, or one could lose both holders.
            harness.runUntil(() ->
                IntStream.range(0, WORKER_COUNT)
                    .noneMatch(worker -> harness.getProcess(worker).isPaused()));
            // A copy from a paused worker is retried after 500 ms.
            harness.getSimulator().runFor(Duration.ofMillis(700));
          }
          replaceWorker(harness, random, slot);
          hasJoiner = true;
        }
      }
    }

    if (isPageRank) {
      fixture.awaitCertifiedRanks();
    } else {
      assertThat(fixture.readDoubles(harness.awaitFinalCommit()))
          .containsExactly(graph.computeDistances(300));
    }
  }

  private static void runRandomTime(StageHarness harness, SplittableRandom random) {
    harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(10))));
  }

  private static void replaceWorker(StageHarness harness, SplittableRandom random, int slot) {
    if (random.nextBoolean()) {
      harness.markLeaving(slot);
      runRandomTime(harness, random);
    }
    if (harness.getPlacement().isLive(slot)) {
      harness.killWorker(slot);
    }
    runRandomTime(harness, random);
    harness.bindWorker(slot);
  }
}
