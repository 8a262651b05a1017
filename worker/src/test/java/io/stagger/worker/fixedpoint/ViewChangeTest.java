package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.transport.proto.JobSummary;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams keep their state across views. */
class ViewChangeTest {
  private static final int MEMBER_COUNT = 9;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 16));
  }

  /** A distance that is too small once stays too small, and no snapshot can detect it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void shortestPathsStayExactWhileViewsChange(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = TestGraph.generateWeb(seed, 600).toUndirected(1).addWeights(seed);
    FixedPointFixture fixture =
        new FixedPointFixture(seed, MEMBER_COUNT, seed % 3 == 0 ? 16 : 1, graph, 6 * MEMBER_COUNT);
    fixture.nanosPerWork = 100_000;
    fixture
        .spec
        .setAlgorithm("sssp")
        .putTuning("max-staleness", "4")
        .putParameters("source", Long.toString(TestGraph.getId(300)))
        .putTuning("topology", seed % 2 == 0 ? "grid" : "direct");
    fixture.setSlowdown(random.nextInt(MEMBER_COUNT), 8);
    fixture.startAttempt();
    for (int step = 0; step < 4; step++) {
      fixture.harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(600)));
      SimulatedProcess process = fixture.harness.getProcess(random.nextInt(MEMBER_COUNT));
      process.pause();
      fixture
          .harness
          .getSimulator()
          .schedule(Duration.ofMillis(random.nextInt(1500, 3000)), process::resume);
    }

    assertThat(fixture.readDoubles(fixture.harness.awaitFinalCommit()))
        .containsExactly(graph.computeDistances(300));
    assertThat(fixture.policies).isNotEmpty();
  }

  /** Resending every stream would cost more than a snapshot's exact contributions. */
  @ParameterizedTest
  @ValueSource(strings = {"direct", "grid"})
  void reassignmentSendsFewerBytesThanOneSnapshot(String topology) {
    TestGraph graph = TestGraph.generateWeb(1, 60_000);
    FixedPointFixture fixture = new FixedPointFixture(1, MEMBER_COUNT, 1, graph, 6 * MEMBER_COUNT);
    fixture.spec.putTuning("topology", topology).putTuning("max-staleness", "4");
    fixture.nanosPerWork = 300;
    LongAdder restartBytes = new LongAdder();
    fixture.payloadObserver =
        (envelope, byteCount) -> {
          StreamVersion version = envelope.getVersion();
          if (envelope.hasVersion()
              && envelope.getPolicyNumber() > 0
              && !version.getFrozen()
              && version.getRound() <= 0) {
            restartBytes.add(byteCount);
          }
        };
    fixture.setSlowdown(4, 4);

    JobSummary summary = fixture.runToCompletion().getSummary();

    long snapshotBytes =
        (long) summary.getMetricsOrThrow("certificateBytes") / summary.getGlobalRounds();
    assertThat(restartBytes.sum()).isPositive().isLessThan(snapshotBytes / 2);
    assertThat(summary.getMetricsOrThrow("exchangeBytes"))
        .isGreaterThan(restartBytes.doubleValue());
  }
}
