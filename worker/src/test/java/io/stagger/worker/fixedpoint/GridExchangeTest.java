package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.transport.proto.JobSummary;
import io.stagger.worker.fixedpoint.proto.Coverage;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The routes and the sizes of what workers send. */
class GridExchangeTest {
  @Test
  void workersSendOnlyAlongTheirRowAndColumn() {
    FixedPointFixture fixture = new FixedPointFixture(1, 25);
    Set<Integer> relays = new HashSet<>();
    fixture.filter =
        (sender, receiver, message) -> {
          if (sender / 5 != receiver / 5) {
            assertThat(sender % 5).isEqualTo(receiver % 5);
            if (message.hasFrame()) {
              relays.add(sender);
            }
          }
          return true;
        };
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
    assertThat(relays).hasSize(25);
  }

  /** A relay that combined nothing would send one coverage for each worker of its group. */
  @Test
  void totalsCrossOnceForEachGroup() {
    FixedPointFixture fixture = new FixedPointFixture(1, 9);
    List<Integer> coveredCounts = new ArrayList<>();
    fixture.filter =
        (sender, receiver, message) -> {
          if (sender / 3 != receiver / 3) {
            message
                .getFrame()
                .getCoveragesList()
                .forEach(coverage -> coveredCounts.add(coverage.getUnitCount()));
          }
          return true;
        };
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
    assertThat(coveredCounts).containsOnly(18);
  }

  @Test
  void directRoutesSendTotalsFromEachWorkerToEachOwner() {
    FixedPointFixture fixture = new FixedPointFixture(1, 9);
    fixture.spec.putTuning("direct-routes", "true");
    Set<List<Integer>> links = new HashSet<>();
    fixture.filter =
        (sender, receiver, message) -> {
          for (Coverage coverage : message.getFrame().getCoveragesList()) {
            assertThat(coverage.getUnitCount()).isEqualTo(6);
            links.add(List.of(sender, receiver));
          }
          return true;
        };
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
    assertThat(links).hasSize(9 * 9);
  }

  /** A congested worker also tells the peers that get no regular status when it has space again. */
  @Test
  void directRoutesResumeAfterCongestion() {
    TestGraph graph = TestGraph.generateWeb(1, 2000);
    FixedPointFixture fixture = new FixedPointFixture(1, 9, 1, graph, 54, 1000);
    fixture.spec.putTuning("direct-routes", "true");
    Set<List<Integer>> blockedLinks = new HashSet<>();
    Set<List<Integer>> resumedLinks = new HashSet<>();
    fixture.filter =
        (sender, receiver, message) -> {
          List<Integer> link = List.of(sender, receiver);
          if (sender / 3 != receiver / 3 && sender % 3 != receiver % 3) {
            if (message.getWorkerStatus().getIsCongested()) {
              blockedLinks.add(link);
            } else if (message.getBodyCase() == Message.BodyCase.BODY_NOT_SET) {
              resumedLinks.add(link);
            }
          }
          return true;
        };
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
    // A checkpoint would also end a stall.
    assertThat(fixture.epochs.values())
        .noneMatch(epoch -> epoch.getSnapshot() == Epoch.Snapshot.CHECKPOINT);
    assertThat(resumedLinks).isNotEmpty().isSubsetOf(blockedLinks);
  }

  @Test
  void tasksStartBeforeOneWorkerHasOpenedItsUnits() {
    FixedPointFixture fixture = new FixedPointFixture(1, 9);
    fixture.spec.putTuning("reassignment", "false");
    Set<Integer> frameSenders = new HashSet<>();
    fixture.filter =
        (sender, _, message) -> {
          if (message.hasFrame()) {
            frameSenders.add(sender);
          }
          return true;
        };
    fixture.spec.putTuning("direct-routes", "true");
    fixture.setSlowdown(4, 100);

    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() >= 1);

    assertThat(frameSenders).hasSize(8).doesNotContain(4);
    fixture.setSlowdown(4, 1);
    fixture.awaitCertifiedRanks();
    assertThat(fixture.listRecoveries()).isEmpty();
  }

  @Test
  void tasksStartWithoutTheFirstFramesOfOneWorker() {
    FixedPointFixture fixture = new FixedPointFixture(1, 9);
    fixture.harness.useGrid(9);
    fixture.filter = (sender, _, message) -> sender != 4 || !message.hasFrame();
    fixture.startAttempt();

    fixture.harness.runUntil(() -> fixture.countRounds() >= 3);

    assertThat(fixture.epochs).hasSize(1);
  }

  /** An index for each unit would multiply the worker's sections by the count of those units. */
  @Test
  void unitsThatLeftBeforeTheirFirstTaskReturnWithOneIndex() {
    FixedPointFixture fixture = new FixedPointFixture(1, 4, 1, TestGraph.generateWeb(1, 2000), 400);
    fixture.harness.useGrid(4);
    fixture.spec.putParameters("tolerance", "1e-10");
    int[] indexTaskCount = {0};
    fixture.harness.setTaskDuration(name -> {
      indexTaskCount[0] += name.equals("index") ? 1 : 0;
      return Duration.ofMillis(2);
    });
    fixture.setSlowdown(0, 4);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() >= 1);
    long movedCount = 100 - fixture.countUnits(0);
    assertThat(movedCount).isGreaterThan(30);
    indexTaskCount[0] = 0;
    fixture.setSlowdown(0, 1);

    fixture.awaitCertifiedRanks();

    assertThat(fixture.countUnits(0)).isGreaterThan(90);
    assertThat(indexTaskCount[0]).isBetween(1, 10);
  }

  @Test
  void jobOfFewLongStepsHasOnlyItsFinalGlobalRound() {
    FixedPointFixture fixture = new FixedPointFixture(1, 4);
    fixture.nanosPerWork = 1_000_000;
    fixture.startAttempt();

    assertThat(fixture.awaitCertifiedRanks().getSummary().getGlobalRounds()).isOne();
    assertThat(fixture.harness.getSimulator().nanoTime())
        .isGreaterThan(Duration.ofSeconds(30).toNanos());
  }

  /** An exchange multiplies the error of this cycle by only 0.85. */
  @Test
  void hopsRemoveCycleThatCrossesGroupsAtEveryEdge() {
    int[] sources = IntStream.range(0, 30).map(index -> index % 3 * 3000 + index).toArray();
    int[] targets =
        IntStream.range(0, 30).map(index -> sources[index == 29 ? 3 : index + 1]).toArray();
    FixedPointFixture fixture =
        new FixedPointFixture(1, 9, 1, new TestGraph(9000, sources, targets, null, false), 18);
    fixture.spec.putParameters("tolerance", "1e-8");
    fixture.startAttempt();

    JobSummary summary = fixture.awaitCertifiedRanks().getSummary();
    assertThat(summary.getRounds()).isLessThan(40);
    assertThat(summary.getMetricsOrThrow("crossGroupExchanges")).isLessThan(40);
  }

  @Test
  void checkpointsAfterOneRoundThatOutlastsTheInterval() {
    FixedPointFixture fixture = new FixedPointFixture(1, 4);
    fixture.spec.putTuning("checkpoint-interval-millis", "3000");
    fixture.nanosPerWork = 1_000_000;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.harness.listCommits().isEmpty());

    assertThat(fixture.harness.listCommits().getFirst().manifest().getSummary().getRounds())
        .isBetween(1L, 2L);
  }

  @Test
  void groupBypassesSlowRelay() {
    FixedPointFixture fixture = new FixedPointFixture(1, 9);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    // The rates of a large graph give enough frames to count.
    fixture.spec.putTuning("flushes-per-step", "2").putTuning("hops-per-step", "8");
    fixture.setSlowdown(1, 3);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.slowWorkers.contains(1));
    fixture.harness.getSimulator().runFor(Duration.ofMillis(200));
    int[] frameCounts = new int[3];
    fixture.filter =
        (sender, receiver, message) -> {
          if (message.hasFrame() && sender < 3 && (receiver == 4 || receiver == 7)) {
            frameCounts[sender]++;
          }
          return true;
        };

    fixture.awaitCertifiedRanks();
    // The slow relay still sends the remainders that it has.
    assertThat(10 * frameCounts[1]).isLessThan(Math.min(frameCounts[0], frameCounts[2]));
  }

  /** Resending every list would cost more than a snapshot's exact contributions. */
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void movesResendFewerListBytesThanHalfOfOneSnapshot(int groupSize) {
    TestGraph graph = TestGraph.generateWeb(1, 60_000);
    FixedPointFixture fixture = new FixedPointFixture(1, 9, 1, graph, 54);
    fixture.harness.useGrid(groupSize);
    fixture.nanosPerWork = 300;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() > 0);
    long initialListBytes = fixture.listBytes;
    fixture.setSlowdown(4, 4);

    JobSummary summary = fixture.harness.awaitFinalCommit().getSummary();

    assertThat(fixture.handovers).isNotEmpty();
    long snapshotBytes =
        (long) summary.getMetricsOrThrow("certificateBytes") / summary.getGlobalRounds();
    assertThat(fixture.listBytes - initialListBytes).isPositive().isLessThan(snapshotBytes / 2);
  }

  @Test
  void senderQueuesFewFramesForPausedWorker() {
    FixedPointFixture fixture = new FixedPointFixture(1, 9);
    fixture.harness.useGrid(9);
    fixture.spec.putParameters("tolerance", "1e-10").putTuning("reassignment", "false");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() > 0);
    fixture.harness.getProcess(4).pause();
    fixture.harness.getSimulator().runFor(Duration.ofSeconds(2));
    int[] frameCounts = new int[9];
    fixture.filter =
        (sender, receiver, message) -> {
          frameCounts[sender] += receiver == 4 && sender != 4 && message.hasFrame() ? 1 : 0;
          return true;
        };

    fixture.harness.getProcess(4).resume();
    fixture.harness.getSimulator().runFor(Duration.ofNanos(50_000));

    assertThat(IntStream.of(frameCounts).max().orElseThrow()).isBetween(1, 32);
    fixture.awaitCertifiedRanks();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 16));
  }

  /** A distance that is too small once stays too small, and no snapshot can detect it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void shortestPathsStayExactWhileRoutesChange(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = TestGraph.generateWeb(seed, 600).toUndirected(1).addWeights(seed);
    FixedPointFixture fixture = new FixedPointFixture(seed, 9, seed % 3 == 0 ? 16 : 1, graph, 54);
    fixture.harness.useGrid(seed % 2 == 0 ? 3 : 9);
    fixture.nanosPerWork = 100_000;
    fixture.spec.setAlgorithm("sssp").putParameters("source", Long.toString(TestGraph.getId(300)));
    fixture.setSlowdown(random.nextInt(9), 8);
    fixture.startAttempt();
    for (int step = 0; step < 4; step++) {
      fixture.harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(600)));
      SimulatedProcess process = fixture.harness.getProcess(random.nextInt(9));
      process.pause();
      fixture
          .harness
          .getSimulator()
          .schedule(Duration.ofMillis(random.nextInt(1500, 3000)), process::resume);
    }

    assertThat(fixture.readDoubles(fixture.harness.awaitFinalCommit()))
        .containsExactly(graph.computeDistances(300));
    assertThat(fixture.epochs.values()).anyMatch(epoch -> epoch.getMovedUnitsCount() > 0);
  }
}
