package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.transport.proto.JobSummary;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams keep their state across moves, and start again after a takeover. */
class StreamContinuityTest {
  private static final int WORKER_COUNT = 9;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 16));
  }

  /** A distance that is too small once stays too small, and no snapshot can detect it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void shortestPathsStayExactWhilePlansChange(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = TestGraph.generateWeb(seed, 600).toUndirected(1).addWeights(seed);
    FixedPointFixture fixture =
        new FixedPointFixture(seed, WORKER_COUNT, seed % 3 == 0 ? 16 : 1, graph, 6 * WORKER_COUNT);
    fixture.nanosPerWork = 100_000;
    fixture
        .spec
        .setAlgorithm("sssp")
        .putParameters("source", Long.toString(TestGraph.getId(300)))
        .putTuning("group-rounds", seed % 2 == 0 ? "2" : "1");
    fixture.setSlowdown(random.nextInt(WORKER_COUNT), 8);
    fixture.startAttempt();
    for (int step = 0; step < 4; step++) {
      fixture.harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(600)));
      SimulatedProcess process = fixture.harness.getProcess(random.nextInt(WORKER_COUNT));
      process.pause();
      fixture
          .harness
          .getSimulator()
          .schedule(Duration.ofMillis(random.nextInt(1500, 3000)), process::resume);
    }

    assertThat(fixture.readDoubles(fixture.harness.awaitFinalCommit()))
        .containsExactly(graph.computeDistances(300));
    assertThat(fixture.getPlan().getMovesMap()).isNotEmpty();
  }

  /** Resending every stream would cost more than a snapshot's exact contributions. */
  @ParameterizedTest
  @ValueSource(strings = {"1", "2"})
  void reassignmentSendsFewerBytesThanOneSnapshot(String groupRounds) {
    TestGraph graph = TestGraph.generateWeb(1, 60_000);
    FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT, 1, graph, 6 * WORKER_COUNT);
    fixture.spec.putTuning("group-rounds", groupRounds);
    fixture.nanosPerWork = 300;
    LongAdder restartBytes = new LongAdder();
    fixture.filter =
        (_, _, message) -> {
          if (message.versions().getStep() > 0) {
            message.versions().getSectionsList().stream()
                .filter(section -> section.getTargetBytes() > 0)
                .forEach(section -> restartBytes.add(section.getByteCount()));
          }
          return true;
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
