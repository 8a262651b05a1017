package io.stagger.worker.fixedpoint.acceleration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatheredSystemTest {
  /** In a closed set, the corrections sum to the residuals' sum over 1 - damping. */
  @ParameterizedTest
  @ValueSource(floats = {0.85f, 0.99f})
  void correctionsOfClosedSetsStayWithinTheExactNorm(float damping) {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int count = random.nextInt(2, 100);
      int[] sources = IntStream.range(0, 2 * count).map(edge -> edge / 2).toArray();
      int[] targets =
          IntStream.of(sources)
              .map(source -> Math.clamp(source + random.nextLong(-4, 5), 0, count - 1))
              .toArray();
      float[] residuals = new float[count];
      float[] factors = new float[count];
      Arrays.fill(residuals, 1);
      Arrays.fill(factors, damping / 2);
      Subgraph subgraph =
          new Subgraph(
              IntStream.range(0, count).toArray(),
              residuals,
              factors,
              sources,
              targets,
              new float[0]);
      ByteBuffer solution =
          GatheredSystem.solveSubgraphs(Map.of(0, subgraph.encode())).get(0).asReadOnlyByteBuffer();
      double norm = IntStream.range(0, count).mapToDouble(_ -> Math.abs(solution.getFloat())).sum();
      assertThat(norm * (1 - damping) / count).as("seed %d", seed).isBetween(0.8, 1.2);
    }
  }
}
