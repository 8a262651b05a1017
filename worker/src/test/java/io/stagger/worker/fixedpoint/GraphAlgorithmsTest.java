package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.SyncMode;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GraphAlgorithmsTest {
  private static final TestGraph GRAPH = TestGraph.generateWeb(1, 600);

  private static FixedPointFixture createFixture(TestGraph graph, String algorithm) {
    FixedPointFixture fixture = new FixedPointFixture(1, 4, 2, graph, 12);
    fixture.spec.setAlgorithm(algorithm);
    return fixture;
  }

  @ParameterizedTest
  @CsvSource({
    "SYNC_MODE_PARTIAL, 7, 7, 1, 2000, 40",
    "SYNC_MODE_PARTIAL, 3, 11, 1, 2000, 40",
    "SYNC_MODE_BARRIER, 2, 2, 4, 20000, 3",
    "SYNC_MODE_BARRIER, 3, 11, 2, 2000, 40",
    "SYNC_MODE_PARTIAL, 3, 11, 1, 3, 3",
    "SYNC_MODE_PARTIAL, 3, 3, 1, 2, 1"
  })
  void certifiesRanksWithoutReassignment(
      SyncMode mode,
      int groupSize,
      int workerCount,
      int threadCount,
      int vertexCount,
      int partitionCount) {
    TestGraph graph = TestGraph.generateWeb(2, vertexCount);
    FixedPointFixture fixture =
        new FixedPointFixture(2, workerCount, threadCount, graph, partitionCount);
    fixture.harness.useGrid(groupSize);
    fixture.spec.setSyncMode(mode);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.startAttempt();

    assertThat(fixture.awaitCertifiedRanks().getSummary().getGlobalRounds()).isBetween(1L, 10L);
    assertThat(fixture.handovers).isEmpty();
    assertThat(fixture.slowWorkers).isEmpty();
    assertThat(fixture.listRecoveries()).isEmpty();
  }

  @Test
  void followsWeightsAndTeleportVector() {
    FixedPointFixture fixture = createFixture(GRAPH.addWeights(3), "pagerank");
    double[] rows = new double[GRAPH.vertexCount()];
    Arrays.setAll(rows, vertex -> vertex % 100 == 7 ? 5 : Double.NaN);
    fixture.addVertexValues("teleport", rows);
    fixture.startAttempt();

    fixture.awaitCertifiedRanks(Arrays.stream(rows).map(row -> row == 5 ? 1.0 / 6 : 0).toArray());
  }

  /** Each source has its own scale: subnormal, beyond float32, or with an infinite sum. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ranksDoNotDependOnTheScaleOfOutWeights(boolean hasMappedEdges) {
    int[] exponents = {-1074, -830, -200, 0, 200, 830, 1021};
    int[] sources = GRAPH.sources();
    double[] weights = new double[sources.length];
    Arrays.setAll(weights, edge -> 1 + edge % 7);
    double[] scaledWeights = new double[sources.length];
    Arrays.setAll(
        scaledWeights,
        edge -> Math.scalb(weights[edge], exponents[sources[edge] % exponents.length]));
    long memoryBytes = hasMappedEdges ? 1 : 3L << 30;
    FixedPointFixture unscaled = startWithLostWorker(weights, memoryBytes);
    Manifest expected = unscaled.awaitCertifiedRanks();

    FixedPointFixture scaled = startWithLostWorker(scaledWeights, memoryBytes);
    Manifest actual = scaled.harness.awaitFinalCommit();

    assertThat(scaled.readDoubles(actual)).containsExactly(unscaled.readDoubles(expected));
    assertThat(FixedPointFixture.getErrorBound(actual))
        .isEqualTo(FixedPointFixture.getErrorBound(expected));
  }

  private static FixedPointFixture startWithLostWorker(double[] weights, long memoryBytes) {
    var graph =
        new TestGraph(GRAPH.vertexCount(), GRAPH.sources(), GRAPH.targets(), weights, false);
    var fixture = new FixedPointFixture(1, 4, 2, graph, 12, memoryBytes);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() > 0);
    fixture.harness.killWorker(2);
    return fixture;
  }

  /** Power iteration needs about 110 rounds. */
  @Test
  void quantizationDoesNotSustainOscillation() {
    TestGraph cycle = new TestGraph(2, new int[] {0, 1}, new int[] {1, 0}, null, false);
    FixedPointFixture fixture = new FixedPointFixture(1, 2, 1, cycle, 2);
    fixture.spec.setSyncMode(SyncMode.SYNC_MODE_BARRIER);
    fixture.addVertexValues("warm-start", new double[] {0.9, 0.1});
    fixture.startAttempt();
    assertThat(fixture.awaitCertifiedRanks().getSummary().getRounds()).isLessThan(120);
  }

  @Test
  void limitsSnapshotBlockSizeByWorkerMemory() {
    FixedPointFixture fixture =
        new FixedPointFixture(1, 2, 1, GRAPH, 12, 200L * GRAPH.vertexCount());
    fixture.spec.putTuning("checkpoint-interval-millis", "1");
    fixture.startAttempt();

    assertThat(fixture.awaitCertifiedRanks().getEntriesCount()).isGreaterThanOrEqualTo(6);
  }

  @Test
  void warmStartOfAnyScaleSavesRounds() {
    long coldRounds = createFixture(GRAPH, "pagerank").runToCompletion().getSummary().getRounds();
    FixedPointFixture fixture = createFixture(GRAPH, "pagerank");
    double[] ranks = GRAPH.computeRanks(GRAPH.createUniformVector(), 80);
    fixture.addVertexValues("warm-start", Arrays.stream(ranks).map(rank -> 600 * rank).toArray());
    fixture.startAttempt();

    assertThat(fixture.awaitCertifiedRanks().getSummary().getRounds()).isLessThan(coldRounds / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void fixedRoundCountMatchesPowerIteration(int groupSize) {
    FixedPointFixture fixture = createFixture(GRAPH, "pagerank");
    fixture.harness.useGrid(groupSize);
    fixture.spec.putParameters("rounds", "5");
    Manifest result = fixture.runToCompletion();

    double[] expected = GRAPH.computeRanks(GRAPH.createUniformVector(), 5);
    assertThat(FixedPointFixture.computeDistance(fixture.readDoubles(result), expected))
        .isLessThan(1e-14);
    assertThat(result.getSummary().getRounds()).isEqualTo(5);
  }

  @Test
  void shortestPathsMatchBellmanFord() {
    TestGraph graph = GRAPH.addWeights(4);
    FixedPointFixture fixture = createFixture(graph, "sssp");
    int source = graph.sources()[900];
    fixture.spec.putParameters("source", Long.toString(TestGraph.getId(source)));

    assertThat(fixture.readDoubles(fixture.runToCompletion()))
        .containsExactly(graph.computeDistances(source));
  }

  @Test
  void breadthFirstSearchIgnoresWeights() {
    FixedPointFixture fixture = createFixture(GRAPH.addWeights(4), "bfs");
    int source = GRAPH.sources()[900];
    fixture.spec.putParameters("source", Long.toString(TestGraph.getId(source)));

    long[] expected =
        Arrays.stream(GRAPH.computeDistances(source)).mapToLong(depth -> (long) depth).toArray();
    assertThat(fixture.readLongs(fixture.runToCompletion())).containsExactly(expected);
    assertThat(expected).contains(5, Long.MAX_VALUE);
  }

  /** No edge enters the first partition of a path from another partition. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void partitionWithoutInboundContributionsGetsIdentity(int partitionCount) {
    TestGraph path =
        new TestGraph(6, new int[] {0, 1, 2, 3, 4}, new int[] {1, 2, 3, 4, 5}, null, false);
    FixedPointFixture fixture = new FixedPointFixture(1, 3, 1, path, partitionCount);
    fixture.spec.setAlgorithm("bfs").putParameters("source", Long.toString(TestGraph.getId(1)));
    assertThat(fixture.readLongs(fixture.runToCompletion()))
        .containsExactly(Long.MAX_VALUE, 0, 1, 2, 3, 4);
  }

  @Test
  void componentsGetTheirLeastId() {
    TestGraph graph = GRAPH.toUndirected(4);
    FixedPointFixture fixture = createFixture(graph, "wcc");

    assertThat(fixture.readLongs(fixture.runToCompletion()))
        .containsExactly(graph.computeComponents());
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank, damping, 1, damping must be",
    "pagerank, tolerance, NaN, tolerance must be",
    "pagerank, tolerance, 1e-15, float64 can certify only",
    "pagerank, rounds, 0, rounds must be",
    "sssp, source, 12, sssp needs edge weights",
    "bfs, source, 12, not a vertex of the graph",
    "bfs, , , source is required",
    "wcc, , , undirected"
  })
  void rejectsInvalidParameter(String algorithm, String name, String value, String message) {
    FixedPointFixture fixture = createFixture(GRAPH, algorithm);
    if (name != null) {
      fixture.spec.putParameters(name, value);
    }
    assertInvalidInput(fixture, message);
  }

  @Test
  void rejectsNegativeWeight() {
    TestGraph graph = GRAPH.addWeights(5);
    graph.weights()[0] = -2;
    assertInvalidInput(createFixture(graph, "pagerank"), TestGraph.getId(0) + " has weight -2.0");
  }

  @Test
  void rejectsTeleportVectorThatMatchesNoVertex() {
    FixedPointFixture fixture = createFixture(GRAPH, "pagerank");
    double[] rows = new double[GRAPH.vertexCount()];
    Arrays.fill(rows, Double.NaN);
    fixture.addVertexValues("teleport", rows);
    assertInvalidInput(fixture, "teleport values");
  }

  private static void assertInvalidInput(FixedPointFixture fixture, String message) {
    fixture.startAttempt();
    Failure failure = fixture.harness.awaitFailure();
    assertThat(failure.getMessage()).contains(message);
    assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_INVALID_INPUT);
  }
}
