package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixedPointFaultTest {
  private static final int WORKER_COUNT = 9;

  /** Returns a job that takes several virtual seconds. */
  private static FixedPointFixture createFixture(long seed, int groupSize) {
    FixedPointFixture fixture = new FixedPointFixture(seed, WORKER_COUNT);
    fixture.harness.useGrid(groupSize);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    return fixture;
  }

  @Test
  void recoversWhenOwnerDiesAfterPartialPublish() {
    FixedPointFixture fixture = createFixture(1, 3);
    int owner = 4;
    Set<Integer> suppliedWorkers = new HashSet<>();
    fixture.filter =
        (sender, receiver, message) ->
            sender != owner
                || !message.hasFrame()
                || fixture.countRounds() < 6
                || receiver == owner
                || (suppliedWorkers.size() < 3 && suppliedWorkers.add(receiver));
    fixture.startAttempt();
    fixture.harness.runUntil(() -> suppliedWorkers.size() == 3);
    fixture.harness.getProcess(owner).kill();
    // Three of its four receivers have a version that the fourth never gets.
    fixture.harness.getSimulator().runFor(Duration.ofMillis(300));
    fixture.harness.declareLost(owner);

    fixture.awaitCertifiedRanks();
  }

  /** In a grid of 25 workers, each publishes to eight others. */
  @ParameterizedTest
  @CsvSource({"5, 0", "5, 12", "25, 0", "25, 12"})
  void recoversWhenOwnerDiesAfterFeedingFiveOthers(int groupSize, int owner) {
    FixedPointFixture fixture = new FixedPointFixture(1, 25);
    fixture.harness.useGrid(groupSize);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    Set<Integer> fedWorkers = new HashSet<>();
    Set<Integer> unfedWorkers = new HashSet<>();
    fixture.filter =
        (sender, receiver, message) -> {
          if (sender != owner
              || receiver == owner
              || !message.hasFrame()
              || fixture.countRounds() < 6) {
            return true;
          }
          boolean isFed = fedWorkers.size() < 5 || fedWorkers.contains(receiver);
          (isFed ? fedWorkers : unfedWorkers).add(receiver);
          return isFed;
        };
    fixture.startAttempt();
    fixture.harness.runUntil(() -> unfedWorkers.size() >= 2);
    fixture.harness.getProcess(owner).kill();
    fixture.harness.getSimulator().runFor(Duration.ofMillis(300));
    fixture.harness.declareLost(owner);

    assertThat(fixture.harness.isFinished()).isFalse();
    fixture.awaitCertifiedRanks();
    assertThat(fedWorkers).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "9, true", "9, false"})
  void recoversWhenWorkerDiesDuringHandover(int groupSize, boolean killsPreviousOwner) {
    FixedPointFixture fixture = createFixture(2, groupSize);
    AtomicInteger killedWorker = new AtomicInteger(-1);
    fixture.filter =
        (sender, receiver, message) ->
            !message.hasUnitState()
                || killedWorker.compareAndSet(-1, killsPreviousOwner ? sender : receiver)
                || sender != killedWorker.get();
    fixture.setSlowdown(3, 3);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> killedWorker.get() >= 0);
    fixture.harness.killWorker(killedWorker.get());

    fixture.awaitCertifiedRanks();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void repeatsGlobalRoundWhenWorkerDiesDuringIt(int worker) {
    FixedPointFixture fixture = new FixedPointFixture(3, WORKER_COUNT);

    Set<Integer> frozenWorkers = new HashSet<>();
    fixture.filter =
        (sender, _, message) -> {
          if (message.hasFrame()
              && fixture.getEpoch(message).getSnapshot() != Epoch.Snapshot.NONE) {
            frozenWorkers.add(sender);
          }
          return true;
        };
    fixture.startAttempt();
    fixture.harness.runUntil(() -> frozenWorkers.contains(worker));
    fixture.harness.killWorker(worker);

    assertThat(fixture.awaitCertifiedRanks().getSummary().getGlobalRounds()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void movesPartitionsFromSlowWorkerAndBackOnce(int groupSize) {
    FixedPointFixture fixture = createFixture(4, groupSize);
    fixture.setSlowdown(0, 3);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countUnits(0) < 3);
    fixture.setSlowdown(0, 1);
    fixture.harness.runUntil(() -> fixture.harness.getStatistics(0).getReassignedPartitions() > 3);

    fixture.awaitCertifiedRanks();
    List<Integer> handovers = fixture.listHandovers();
    assertThat(handovers).allMatch(partition -> Collections.frequency(handovers, partition) == 2);
  }

  @Test
  void movesEachPartitionOnceWhileWorkerStaysSlow() {
    FixedPointFixture fixture = createFixture(5, 3);
    fixture.setSlowdown(5, 3);
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
    assertThat(fixture.listHandovers())
        .isNotEmpty()
        .doesNotHaveDuplicates()
        .allMatch(partition -> partition / 6 == 5);
    assertThat(fixture.slowWorkers).containsExactly(5);
  }

  /** Workers 0, 3 and 6 are reducers, every worker is a relay, and any can become the root. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void finishesWithoutSilentWorkerThatIsNeverDeclaredLost(int worker) {
    FixedPointFixture fixture = createFixture(6, 3);
    fixture.startAttempt();
    fixture.harness.getSimulator().runFor(Duration.ofMillis(700));
    fixture.harness.getProcess(worker).kill();

    fixture.awaitCertifiedRanks();
    assertThat(fixture.countUnits(worker)).isZero();
  }

  @Test
  void restartsFromCheckpointWithFewerWorkers() {
    FixedPointFixture fixture = createFixture(7, 3);
    fixture.spec.putTuning("checkpoint-interval-millis", "1000");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.harness.listCommits().isEmpty());
    Manifest checkpoint = fixture.harness.listCommits().getFirst().manifest();
    fixture.harness.getProcess(2).kill();
    fixture.assignment.setCheckpoint(checkpoint);
    // The checkpoint meets this tolerance, so only a start from the initial values takes long.
    fixture.spec.putParameters(
        "tolerance", Double.toString(2 * FixedPointFixture.getErrorBound(checkpoint)));
    fixture.startAttempt();

    long checkpointRounds = checkpoint.getSummary().getRounds();
    assertThat(fixture.awaitCertifiedRanks().getSummary().getRounds())
        .isBetween(checkpointRounds, checkpointRounds + 4);
  }

  /** The first sweep sets the only vertex with a warm start to 0, since it has no in-edge. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void keepsRankOfSparseWarmStartWhenWorkerDiesInFirstStep(int worker) {
    TestGraph star = new TestGraph(4, new int[] {0, 1, 2}, new int[] {3, 3, 3}, null, false);
    FixedPointFixture fixture = new FixedPointFixture(1, 4, 1, star, 4);
    double[] teleport = {0, 0, 0, 1};
    fixture.addVertexValues("teleport", teleport);
    fixture.addVertexValues("warm-start", new double[] {1, Double.NaN, Double.NaN, Double.NaN});
    fixture.filter = (_, _, message) -> !message.hasReport();
    fixture.startAttempt();
    fixture.harness.getSimulator().runFor(Duration.ofMillis(300));
    fixture.harness.killWorker(worker);
    fixture.filter = (_, _, _) -> true;

    fixture.awaitCertifiedRanks(teleport);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void certifiesRanksUnderRandomFaults(long seed) {
    runWithRandomFaults(seed, false);
  }

  static LongStream listDirectSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listDirectSeeds")
  void certifiesRanksUnderRandomFaultsOnDirectRoutes(long seed) {
    runWithRandomFaults(seed, true);
  }

  private static void runWithRandomFaults(long seed, boolean hasDirectRoutes) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean hasManyRounds = random.nextBoolean();
    FixedPointFixture fixture = createFixture(seed, seed % 4 == 3 ? WORKER_COUNT : 3);
    fixture
        .spec
        .setSyncMode(seed % 5 == 0 ? SyncMode.SYNC_MODE_BARRIER : SyncMode.SYNC_MODE_PARTIAL)
        .putTuning(
            "group-rounds", Integer.toString(1 + random.nextInt(5) % (hasManyRounds ? 5 : 2)))
        .putTuning("direct-routes", Boolean.toString(hasDirectRoutes))
        .putTuning("checkpoint-interval-millis", Integer.toString(random.nextInt(1000)));
    StageHarness harness = fixture.harness;
    fixture.startAttempt();
    int crashStep = random.nextInt(12);
    for (int step = 0; step < 8; step++) {
      harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(700)));
      int worker = random.nextInt(WORKER_COUNT);
      Duration duration = Duration.ofMillis(random.nextInt(3000));
      if (step == crashStep) {
        harness.getProcess(worker).kill();
        harness.getSimulator().schedule(duration, () -> harness.declareLost(worker));
        continue;
      }
      switch (random.nextInt(3)) {
        case 0 -> fixture.setSlowdown(worker, random.nextInt(1, 11));
        case 1 -> {
          harness.getProcess(worker).pause();
          harness.getSimulator().schedule(duration, harness.getProcess(worker)::resume);
        }
        default -> cutOutboundLinks(harness, worker, duration);
      }
    }

    fixture.awaitCertifiedRanks();
  }

  private static void cutOutboundLinks(StageHarness harness, int worker, Duration duration) {
    for (int target = 0; target < WORKER_COUNT; target++) {
      harness
          .getNetwork()
          .cutLink(harness.getWorker(worker).getHost(), harness.getWorker(target).getHost());
    }
    harness.getSimulator().schedule(duration, harness.getNetwork()::healLinks);
  }
}
