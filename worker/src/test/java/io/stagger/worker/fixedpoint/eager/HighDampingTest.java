package io.stagger.worker.fixedpoint.eager;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Manifest;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In a closed set, an error is amplified by 1 / (1 - damping), so an inexact solve can diverge. */
class HighDampingTest {
  private static final double DAMPING = 0.99;
  private static final int CLOSED_SET_COUNT = 8;
  private static final int WEB_VERTEX_COUNT = 4000;

  /** The rounds after which a synchronous run's error is below 1e-6. */
  private static final int SYNCHRONOUS_ROUND_COUNT = 1444;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void certifiesRanksOfGraphWithClosedSets(long seed) {
    TestGraph graph = generateGraph(seed);
    FixedPointFixture fixture = new FixedPointFixture(seed, 4, 1, graph, 16);
    fixture.spec.putParameters("damping", Double.toString(DAMPING));

    Manifest result = fixture.runToCompletion();

    double[] expected =
        graph.computeRanks(graph.createUniformVector(), DAMPING, 2 * SYNCHRONOUS_ROUND_COUNT);
    assertThat(FixedPointFixture.getErrorBound(result))
        .isBetween(FixedPointFixture.computeDistance(fixture.readDoubles(result), expected), 1e-6);
    assertThat(result.getSummary().getRounds()).isLessThan(SYNCHRONOUS_ROUND_COUNT);
  }

  /** Appends closed sets to a web graph, in which each vertex links to two nearby ones. */
  private static TestGraph generateGraph(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph web = TestGraph.generateWeb(seed, WEB_VERTEX_COUNT);
    IntStream.Builder sources = IntStream.builder();
    IntStream.Builder targets = IntStream.builder();
    IntStream.of(web.sources()).forEach(sources);
    IntStream.of(web.targets()).forEach(targets);
    int firstVertex = WEB_VERTEX_COUNT;
    for (int set = 0; set < CLOSED_SET_COUNT; set++) {
      int size = random.nextInt(2, 100);
      sources.add(random.nextInt(WEB_VERTEX_COUNT));
      targets.add(firstVertex);
      for (int edge = 0; edge < 2 * size; edge++) {
        int source = edge / 2;
        sources.add(firstVertex + source);
        targets.add(firstVertex + Math.clamp(source + random.nextLong(-4, 5), 0, size - 1));
      }
      firstVertex += size;
    }
    return new TestGraph(
        firstVertex, sources.build().toArray(), targets.build().toArray(), null, false);
  }
}
