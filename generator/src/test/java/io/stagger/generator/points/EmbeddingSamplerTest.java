package io.stagger.generator.points;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmbeddingSamplerTest {
  private static final int DIMENSION_COUNT = 768;

  private final EmbeddingSampler sampler = new EmbeddingSampler(DIMENSION_COUNT, 5);

  @Test
  void rowsAreUnitVectorsWithCommonDirection() {
    float[][] rows = sampleDistantRows(500);

    for (float[] row : rows) {
      assertThat(computeDot(row, row)).isCloseTo(1, within(1e-3));
    }
    assertThat(
            IntStream.range(1, rows.length)
                .mapToDouble(index -> computeDot(rows[index - 1], rows[index]))
                .average()
                .orElseThrow())
        .isBetween(0.69, 0.76);
  }

  @Test
  void noCoordinatesConcentrateVariance() {
    float[][] rows = sampleDistantRows(2000);
    double[] variances =
        IntStream.range(0, DIMENSION_COUNT)
            .mapToDouble(dimension -> {
              double[] values = Arrays.stream(rows).mapToDouble(row -> row[dimension]).toArray();
              double mean = Arrays.stream(values).average().orElseThrow();
              return Arrays.stream(values).map(value -> (value - mean) * (value - mean)).sum();
            })
            .sorted()
            .toArray();

    // The first 64 principal components have over half of the variance.
    assertThat(Arrays.stream(variances).skip(DIMENSION_COUNT - 64).sum())
        .isLessThan(0.15 * Arrays.stream(variances).sum());
  }

  @Test
  void tenthOfRowsNearlyDuplicateEarlierRows() {
    float[][] rows = LongStream.range(0, 800).mapToObj(sampler::sampleRow).toArray(float[][]::new);

    assertThat(
            IntStream.range(0, rows.length)
                .filter(index ->
                    Arrays.stream(rows, 0, index)
                        .anyMatch(row -> computeDot(row, rows[index]) > 0.97))
                .count())
        .isBetween(55L, 105L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 96})
  void rotationIsOrthogonal(int dimensionCount) {
    RandomRotation rotation = new RandomRotation(dimensionCount, new SplittableRandom(1));
    float[][] axes = new float[dimensionCount][dimensionCount];
    for (int axis = 0; axis < dimensionCount; axis++) {
      axes[axis][axis] = 1;
      axes[axis] = rotation.rotateVector(axes[axis]);
      for (int other = 0; other <= axis; other++) {
        assertThat(computeDot(axes[axis], axes[other]))
            .isCloseTo(axis == other ? 1 : 0, within(1e-5));
      }
    }
  }

  private float[][] sampleDistantRows(int rowCount) {
    return LongStream.range(0, rowCount)
        .mapToObj(index -> sampler.sampleRow(index * 10_000_019))
        .toArray(float[][]::new);
  }

  private static double computeDot(float[] first, float[] second) {
    double sum = 0;
    for (int dimension = 0; dimension < first.length; dimension++) {
      sum += first[dimension] * second[dimension];
    }
    return sum;
  }
}
