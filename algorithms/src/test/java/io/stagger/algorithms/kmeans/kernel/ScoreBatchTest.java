package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScoreBatchTest {
  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void usesInt8OnSupportedPlatform() {
    assertThat(Multiplier.createFastest(128)).isInstanceOf(VectorInt8Multiplier.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 8, 9, 37, 64, 127, 128, 129, 768, 16_383})
  void boundsEncloseEveryScoreAndStayNarrowWithHeavyDimensions(int dimensionCount) {
    Random random = new Random(dimensionCount);
    float[] points = sampleRows(dimensionCount, random);
    float[] centroids = sampleRows(dimensionCount, random);
    // Parallel and opposite vectors have the extreme products.
    for (int index = 0; index < 8 * dimensionCount; index++) {
      centroids[index] = index < 4 * dimensionCount ? points[index] : -points[index];
    }
    List<Multiplier> multipliers =
        new ArrayList<>(
            List.of(
                Multiplier.createFloat(dimensionCount),
                new VectorPackedMultiplier(dimensionCount)));
    for (int maxDigit = Int8SelfTest.MAX_ROW_DIGIT; maxDigit >= 63; maxDigit /= 2) {
      multipliers.add(new VectorInt8Multiplier(dimensionCount, maxDigit));
    }

    for (Multiplier multiplier : multipliers) {
      Panel panel = new Panel(multiplier, false);
      ScoreBatch batch = screenAllPairs(points, centroids, multiplier, panel);
      for (int column = 0; column < WIDTH; column++) {
        double minScore = Double.POSITIVE_INFINITY;
        for (int centroid = 0; centroid < WIDTH; centroid++) {
          double score = computeScore(points, column, centroids, centroid);
          double maxError = 0.15 * panel.maxNorm * panel.maxNorm;
          assertThat((double) batch.candidateScores[centroid * WIDTH + column])
              .isBetween(score - maxError, score);
          minScore = Math.min(minScore, score);
        }
        assertThat((double) batch.thresholds[column]).isGreaterThan(minScore);
      }
    }
  }

  /** Thresholds start infinite, so each centroid of one batch is a candidate. */
  private static ScoreBatch screenAllPairs(
      float[] points, float[] centroids, Multiplier multiplier, Panel panel) {
    int dimensionCount = points.length / WIDTH;
    PanelEncoder encoder = new PanelEncoder(1, new float[dimensionCount]);
    for (int column = 0; column < WIDTH; column++) {
      encoder.setColumn(column, points, column * dimensionCount);
    }
    encoder.encodePanel(multiplier, false, panel);
    var encoding = new EncodedCentroids(new boolean[WIDTH], dimensionCount, multiplier, false);
    encoding.encodeRange(centroids, 0, WIDTH, encoder);
    GroupScreen screen = new GroupScreen(WIDTH, dimensionCount);
    screen.loadGroup(new Panel[] {panel}, multiplier);
    screen.screenRange(encoding, 0, WIDTH);
    return screen.getBatch(0);
  }

  private static float[] sampleRows(int dimensionCount, Random random) {
    float[] values = new float[WIDTH * dimensionCount];
    for (int index = 0; index < values.length; index++) {
      double deviation = index % dimensionCount == 0 ? Math.sqrt(dimensionCount) : 1;
      values[index] = (float) random.nextGaussian(0, deviation);
    }
    return values;
  }

  private static double computeScore(float[] points, int row, float[] centroids, int centroid) {
    int length = points.length / WIDTH;
    double score = 0;
    for (int dimension = 0; dimension < length; dimension++) {
      double value = centroids[centroid * length + dimension];
      score += value * (value - 2.0 * points[row * length + dimension]);
    }
    return score;
  }
}
