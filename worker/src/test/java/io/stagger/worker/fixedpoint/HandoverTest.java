package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.fixedpoint.proto.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions move in the middle of a round, and their new owners complete it. */
class HandoverTest {
  private static final int MEMBER_COUNT = 9;
  private static final int PARTITION_COUNT = 8 * MEMBER_COUNT;
  private static final int PARTITION_VERTEX_COUNT = 10;
  private static final int SLOW_MEMBER = 4;

  private static TestGraph generateGraph(long seed) {
    return TestGraph.generateWeb(seed, PARTITION_COUNT * PARTITION_VERTEX_COUNT);
  }

  private static FixedPointFixture createFixture(long seed, TestGraph graph, String topology) {
    FixedPointFixture fixture =
        new FixedPointFixture(seed, MEMBER_COUNT, 1, graph, PARTITION_COUNT);
    fixture.spec.putTuning("topology", topology).putTuning("max-staleness", "0");
    fixture.nanosPerWork = 40_000;
    return fixture;
  }

  /** Slows a member, and returns the first one to which it sends the inputs of a pending sweep. */
  private static int runUntilPendingSweepMoves(FixedPointFixture fixture) {
    AtomicBoolean hasInputs = new AtomicBoolean();
    AtomicInteger newOwner = new AtomicInteger(-1);
    fixture.payloadObserver =
        (envelope, byteCount) ->
            hasInputs.set(
                envelope.hasHandover() && byteCount == 2 * Double.BYTES * PARTITION_VERTEX_COUNT);
    fixture.filter =
        (_, receiver, _) -> {
          if (hasInputs.get()) {
            newOwner.compareAndSet(-1, receiver);
          }
          return true;
        };
    fixture.setSlowdown(SLOW_MEMBER, 12);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> newOwner.get() >= 0);
    return newOwner.get();
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "grid"})
  void slowMemberAddsFewRoundsAndLessTimeThanWithBarrier(String topology) {
    Map<SyncMode, Long> rounds = new EnumMap<>(SyncMode.class);
    Map<SyncMode, Long> nanos = new EnumMap<>(SyncMode.class);
    for (SyncMode mode : List.of(SyncMode.SYNC_MODE_BARRIER, SyncMode.SYNC_MODE_PARTIAL)) {
      FixedPointFixture fixture = createFixture(1, generateGraph(1), topology);
      fixture.spec.setSyncMode(mode).putTuning("checkpoint-interval-millis", "1000000");
      fixture.startAttempt();
      fixture.harness.getSimulator().runFor(Duration.ofSeconds(1));
      fixture.setSlowdown(SLOW_MEMBER, 4);
      rounds.put(mode, fixture.awaitCertifiedRanks().getSummary().getRounds());
      StageStatistics statistics = fixture.harness.getStatistics(0);
      nanos.put(mode, statistics.getComputeNanos() + statistics.getWaitNanos());
    }

    assertThat(rounds.get(SyncMode.SYNC_MODE_PARTIAL))
        .isLessThanOrEqualTo(rounds.get(SyncMode.SYNC_MODE_BARRIER) + 2);
    assertThat(nanos.get(SyncMode.SYNC_MODE_PARTIAL))
        .isLessThan(nanos.get(SyncMode.SYNC_MODE_BARRIER) * 2 / 3);
  }

  @ParameterizedTest
  @CsvSource({"direct, true", "direct, false", "grid, true", "grid, false"})
  void certifiesRanksWhenMemberDiesWhilePendingSweepMoves(
      String topology, boolean killsPreviousOwner) {
    FixedPointFixture fixture = createFixture(2, generateGraph(2), topology);
    int newOwner = runUntilPendingSweepMoves(fixture);
    fixture.harness.killMember(killsPreviousOwner ? SLOW_MEMBER : newOwner);

    fixture.awaitCertifiedRanks();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 6));
  }

  /** A value that is too small once stays too small, and no snapshot can detect it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void minimumsStayExactWhenMemberDiesAfterPolicy(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String algorithm = List.of("sssp", "bfs", "wcc").get((int) (seed % 3));
    TestGraph unweighted = generateGraph(seed).toUndirected(1);
    TestGraph graph = algorithm.equals("sssp") ? unweighted.addWeights(seed) : unweighted;
    FixedPointFixture fixture = createFixture(seed, graph, seed % 2 == 0 ? "grid" : "direct");
    fixture.spec.setAlgorithm(algorithm).putTuning("max-staleness", seed % 5 == 0 ? "4" : "0");
    if (!algorithm.equals("wcc")) {
      fixture.spec.putParameters("source", Long.toString(TestGraph.getId(300)));
    }
    fixture.setSlowdown(random.nextInt(MEMBER_COUNT), random.nextInt(8, 20));
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.policies.isEmpty());
    fixture
        .harness
        .getSimulator()
        .runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(10))));
    fixture.harness.killMember(random.nextInt(MEMBER_COUNT));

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

  @Test
  void everyHandoverForSpeedHasHistory() {
    FixedPointFixture fixture = createFixture(3, generateGraph(3), "direct");
    List<Envelope.BodyCase> bodies = new ArrayList<>();
    fixture.payloadObserver = (envelope, _) -> bodies.add(envelope.getBodyCase());
    fixture.startAttempt();
    fixture.harness.getSimulator().runFor(Duration.ofSeconds(1));
    fixture.setSlowdown(SLOW_MEMBER, 4);
    fixture.awaitCertifiedRanks();

    assertThat(Collections.frequency(bodies, Envelope.BodyCase.HANDOVER_HISTORY))
        .isPositive()
        .isEqualTo(Collections.frequency(bodies, Envelope.BodyCase.HANDOVER));
  }

  @Test
  void keepsBrieflyPausedMemberWhoseValuesHaveNoCopy() {
    FixedPointFixture fixture = createFixture(5, generateGraph(5), "direct");
    fixture.startAttempt();
    fixture.harness.getSimulator().runFor(Duration.ofSeconds(2));
    fixture.harness.getProcess(SLOW_MEMBER).pause();
    fixture.harness.getSimulator().runFor(Duration.ofMillis(700));
    fixture.harness.getProcess(SLOW_MEMBER).resume();
    assertThat(fixture.harness.listCommits()).isEmpty();
    fixture.awaitCertifiedRanks();

    assertThat(fixture.policies.values())
        .noneMatch(policy -> policy.getCapacitiesMap().containsValue(0f));
  }

  @Test
  void followsChangeOfSlowMemberWithoutOscillation() {
    FixedPointFixture fixture = createFixture(4, generateGraph(4), "direct");
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.setSlowdown(SLOW_MEMBER, 4);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.getCapacity(SLOW_MEMBER) < 1);
    fixture.setSlowdown(SLOW_MEMBER, 1);
    fixture.setSlowdown(0, 4);
    fixture.awaitCertifiedRanks();

    assertThat(fixture.policies).hasSizeBetween(2, 3);
    assertThat(fixture.policies.lastEntry().getValue().getCapacitiesMap()).containsKey(0);
  }
}
