package io.stagger.worker.fixedpoint.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stagger.algorithms.graph.BreadthFirstSearch;
import io.stagger.algorithms.graph.ConnectedComponents;
import io.stagger.algorithms.graph.PageRank;
import io.stagger.algorithms.graph.ShortestPaths;
import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphPartition;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole jobs under random cuts, schedules, moves and losses, against plain references. */
class UnitPropertyTest {
  private static final double REFERENCE_ERROR = 1e-13;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 6));
  }

  private static EdgeList generateGraph(SplittableRandom random, boolean weighted) {
    return EdgeList.generateWeb(random, random.nextInt(30, 4000), weighted);
  }

  private static double computeDistance(double[] values, double scale, double[] expected) {
    return IntStream.range(0, expected.length)
        .mapToDouble(vertex -> Math.abs(scale * values[vertex] - expected[vertex]))
        .sum();
  }

  private static void assertCertifiesRanks(UnitGrid grid, EdgeList edges) {
    Certificate certificate = grid.runToCompletion();
    double distance =
        computeDistance(
            grid.readValues(), certificate.resultScale(), edges.computeRanks(0.85, 250));
    assertThat(certificate.errorBound())
        .isBetween(distance - REFERENCE_ERROR, grid.job.getJob().getTolerance());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void changesAloneReachTheToleranceOfPageRank(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = generateGraph(random, seed % 2 == 1);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of("tolerance", "1e-10"));

    assertCertifiesRanks(grid, edges);

    assertThat(grid.globalRoundCount).as("no change was lost or rounded away").isEqualTo(1);
  }

  @Test
  void certifiesUnitsWithFarRowsIntoThemselves() {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = EdgeList.generateWeb(random, 150_000, false);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of());
    assertThat(grid.units).anyMatch(unit -> unit.getVertexCount() > Short.MAX_VALUE + 1000);

    assertCertifiesRanks(grid, edges);
  }

  @Test
  void closedCyclesAcrossUnitsConvergeInSparseTasks() {
    SplittableRandom random = new SplittableRandom(2);
    EdgeList edges = EdgeList.generateWeb(random, 40_000, true);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of("damping", "0.95"));
    grid.moveProbability = 0;

    double errorBound = grid.runToCompletion().errorBound();

    assertThat(errorBound).isLessThan(1e-6);
    long stepWork = grid.units.stream().mapToLong(Unit::getDenseWork).sum();
    // Dense tasks alone need the work of about 140 steps.
    assertThat(grid.totalWork).isLessThan(40 * stepWork);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void slowVerticesStayWithinTheCacheBudget(long maxBytes) {
    SplittableRandom random = new SplittableRandom(2);
    EdgeList edges = EdgeList.generateWeb(random, 40_000, true);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of());
    grid.moveProbability = 0;
    grid.job.getCacheBudget().setMaxBytes(maxBytes);

    assertCertifiesRanks(grid, edges);

    assertThat(sumSlowBytes(grid))
        .isBetween(maxBytes / 4, maxBytes)
        .isEqualTo(grid.job.getCacheBudget().getReservedBytes());
  }

  @Test
  void aLowerCacheBudgetRevokesTheSlowVertices() {
    SplittableRandom random = new SplittableRandom(2);
    EdgeList edges = EdgeList.generateWeb(random, 4000, true);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of());
    grid.moveProbability = 0;
    assertCertifiesRanks(grid, edges);
    assertThat(sumSlowBytes(grid)).isPositive();

    grid.job.getCacheBudget().setMaxBytes(0);

    assertCertifiesRanks(grid, edges);
    assertThat(sumSlowBytes(grid)).isZero();
  }

  private static long sumSlowBytes(UnitGrid grid) {
    return grid.units.stream().mapToLong(Unit::estimateSlowBytes).sum();
  }

  /** Rounding of urgent changes, moves or totals must stay below what such a damping removes. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void highDampingIsCertifiedInOneGlobalRound(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = EdgeList.generateWeb(random, 1500, false);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of("damping", "0.995"));

    assertThat(grid.runToCompletion().errorBound()).isLessThan(1e-6);

    assertThat(grid.globalRoundCount).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lostChangesCostOnlyGlobalRounds(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = generateGraph(random, seed % 2 == 0);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of());
    grid.lossProbability = 0.05;

    assertCertifiesRanks(grid, edges);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void residualOfCompactTotalsIsAtLeastTheExactOne(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    UnitGrid grid = new UnitGrid(random, generateGraph(random, false), new PageRank(), Map.of());
    grid.moveProbability = 0;

    double compactResidual = grid.runGlobalRound().residual();
    grid.moveProbability = 0.5;
    double exactResidual = grid.runGlobalRound().residual();

    assertThat(compactResidual).isBetween(exactResidual - 1e-15, exactResidual + 1e-8);
    assertThat(grid.runGlobalRound().residual()).isCloseTo(exactResidual, within(1e-14));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fixedRoundsEqualPowerIterations(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = generateGraph(random, seed % 2 == 1);
    UnitGrid grid = new UnitGrid(random, edges, new PageRank(), Map.of("rounds", "5"));
    grid.moveProbability = 0.3;

    double scale = grid.runToCompletion().resultScale();

    assertThat(computeDistance(grid.readValues(), scale, edges.computeRanks(0.85, 5)))
        .isLessThan(REFERENCE_ERROR);
  }

  private static void assertFindsMinima(UnitGrid grid, long seed, double[] expected) {
    grid.lossProbability = seed % 2 == 0 ? 0 : 0.2;

    grid.runToCompletion();

    assertThat(grid.job.getMode()).isEqualTo(ExchangeMode.MINIMA);
    assertThat(grid.readValues()).isEqualTo(expected);
    if (seed % 2 == 0) {
      assertThat(grid.globalRoundCount).as("no minimum was lost").isEqualTo(1);
    }
  }

  private static double[] createDistances(EdgeList edges, int source) {
    double[] distances = new double[edges.vertexCount()];
    Arrays.setAll(distances, vertex -> vertex == source ? 0 : Double.POSITIVE_INFINITY);
    return distances;
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void findsComponents(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = generateGraph(random, false).toUndirected(6);
    double[] ids = IntStream.range(0, edges.vertexCount()).asDoubleStream().toArray();
    assertFindsMinima(
        new UnitGrid(random, edges, new ConnectedComponents(), Map.of()),
        seed,
        edges.relaxEdges(ids, (label, _) -> label));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void findsDistancesAndDepths(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = generateGraph(random, true);
    int source = edges.sources()[edges.sources().length / 2];
    Map<String, String> parameters = Map.of("source", Integer.toString(source));
    assertFindsMinima(
        new UnitGrid(random, edges, new ShortestPaths(), parameters),
        seed,
        edges.relaxEdges(createDistances(edges, source), Double::sum));
    assertFindsMinima(
        new UnitGrid(random, edges, new BreadthFirstSearch(), parameters),
        seed,
        edges.relaxEdges(createDistances(edges, source), (depth, _) -> depth + 1));
  }

  /** Solves {@code x = 1 + A x} exactly with the released API. A's columns sum to less than 0.5. */
  static final class ReleasedJob implements FixedPointAlgorithm, FixedPointJob {
    @Override
    public String getName() {
      return "released";
    }

    @Override
    public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
      return this;
    }

    @Override
    public String getResultName() {
      return "values";
    }

    @Override
    public boolean usesWeights() {
      return true;
    }

    @Override
    public double[] transformWeights(GraphPartition partition, double[] weights) {
      int[] sources = partition.sources();
      return IntStream.range(0, weights.length)
          .mapToDouble(edge -> weights[edge] / 20 / partition.outDegrees()[sources[edge]])
          .toArray();
    }

    @Override
    public VertexProgram createProgram(GraphPartition partition, Map<String, double[]> values) {
      return new VertexProgram() {
        @Override
        public double getInitialValue(int vertex) {
          return 1;
        }

        @Override
        public double map(int vertex, double value) {
          return value;
        }

        @Override
        public double update(int vertex, double value, double combined) {
          return 1 + combined;
        }
      };
    }

    @Override
    public double getIdentity() {
      return 0;
    }

    @Override
    public double combine(double left, double right) {
      return left + right;
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void releasedJobReachesAnExactFixedPointWithItsTransformedWeights(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EdgeList edges = generateGraph(random, true);
    UnitGrid grid = new UnitGrid(random, edges, new ReleasedJob(), Map.of());
    grid.moveProbability = 0;
    int[] degrees = new int[edges.vertexCount()];
    Arrays.stream(edges.sources()).forEach(source -> degrees[source]++);
    double[] expected = new double[degrees.length];
    for (int round = 0; round < 60; round++) {
      double[] previous = expected.clone();
      Arrays.fill(expected, 1);
      for (int edge = 0; edge < edges.sources().length; edge++) {
        int source = edges.sources()[edge];
        expected[edges.targets()[edge]] +=
            previous[source] * edges.getWeight(edge) / 20 / degrees[source];
      }
    }

    assertThat(grid.runToCompletion().errorBound()).isZero();

    assertThat(computeDistance(grid.readValues(), 1, expected)).isLessThan(1e-10);
  }
}
