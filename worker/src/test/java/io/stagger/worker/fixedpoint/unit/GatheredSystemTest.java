package io.stagger.worker.fixedpoint.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatheredSystemTest {
  private static final double DAMPING = 0.995;

  /** Vertex i has one edge, to vertex {@code targets[i]} of {@code targetUnit}, and the value 1. */
  private static ByteBuffer encodePart(int targetUnit, int[] targets, double[] residuals) {
    int count = targets.length;
    return new GatheredPart(
            IntStream.range(0, count).toArray(),
            IntStream.rangeClosed(0, count).toArray(),
            IntStream.generate(() -> targetUnit).limit(count).toArray(),
            targets,
            IntStream.range(0, count).mapToDouble(_ -> 1).toArray(),
            residuals,
            IntStream.range(0, count).mapToDouble(_ -> DAMPING).toArray())
        .encode();
  }

  private static List<Correction> solveParts(ByteBuffer... parts) {
    return GatheredSystem.computeCorrections(value -> value >= 0, List.of(parts)).stream()
        .map(Correction::decode)
        .toList();
  }

  /** The last cycle is too long for elimination. */
  @ParameterizedTest
  @CsvSource({"1, 1e-10", "25, 1e-10", "200, 1e-3"})
  void solvesCycleThatAlternatesBetweenUnits(int vertexCount, double maxError) {
    double[] residuals = new double[vertexCount];
    residuals[0] = 1;

    List<Correction> corrections =
        solveParts(
            encodePart(1, IntStream.range(0, vertexCount).toArray(), residuals),
            encodePart(
                0,
                IntStream.rangeClosed(1, vertexCount).map(next -> next % vertexCount).toArray(),
                new double[vertexCount]));

    double expected = 1 / (1 - Math.pow(DAMPING, 2 * vertexCount));
    assertThat(corrections.get(0).valueChanges()[0]).isCloseTo(expected, within(maxError));
    assertThat(corrections.get(1).valueChanges()[0])
        .isCloseTo(DAMPING * expected, within(maxError));
    assertThat(corrections.get(1).inboundChanges())
        .containsExactly(
            Arrays.stream(corrections.get(0).valueChanges()).map(c -> DAMPING * c).toArray());
  }

  /** Vertex 2 leads to vertex 0, and that to the self-loop of vertex 1. */
  @Test
  void solvesComponentsInTopologicalOrderAndReturnsNoNearChanges() {
    Correction correction =
        solveParts(encodePart(GatheredPart.NEAR, new int[] {1, 1, 0}, new double[] {0, 0, 1}))
            .getFirst();

    assertThat(correction.valueChanges())
        .containsExactly(
            new double[] {DAMPING, DAMPING * DAMPING / (1 - DAMPING), 1}, within(1e-10));
    assertThat(correction.targets()).isEmpty();
  }

  @Test
  void returnsWhatLeavesTheSystem() {
    List<Correction> corrections =
        solveParts(
            encodePart(1, new int[] {7}, new double[] {2}),
            encodePart(0, new int[0], new double[0]));

    assertThat(corrections.get(1).targets()).containsExactly(7);
    assertThat(corrections.get(1).inboundChanges()).containsExactly(2 * DAMPING);
  }

  @Test
  void keepsValueWhoseSolutionIsInvalid() {
    Correction correction =
        solveParts(encodePart(0, new int[] {0}, new double[] {-0.1})).getFirst();

    assertThat(correction.valueChanges()).containsExactly(0);
    assertThat(correction.inboundChanges()).containsExactly(0);
  }
}
