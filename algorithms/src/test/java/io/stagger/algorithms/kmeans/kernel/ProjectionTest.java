package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProjectionTest {
  private static final int CENTROID_COUNT = 1001;
  private static final int AXIS_COUNT = 63;

  /**
   * A point's nearest centroid is the last one that is parallel to it, for which the bound is
   * tight. An earlier one has already set a threshold that is barely higher.
   */
  @ParameterizedTest
  @CsvSource({"192, 0, true", "193, 0, true", "771, 0, true", "200, 0.3, false", "200, 9, false"})
  void keepsTheNearestCentroidWhateverTheAxesAre(
      int dimensionCount, double axisNoise, boolean excludesMost) {
    Random random = new Random(dimensionCount);
    float[][] axes = new float[AXIS_COUNT][dimensionCount];
    for (int axis = 0; axis < AXIS_COUNT; axis++) {
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        axes[axis][dimension] = (float) (axisNoise * random.nextGaussian());
      }
      axes[axis][axis]++;
    }
    float[] points = sampleRows(WIDTH, dimensionCount, random);
    float[] centroids = sampleRows(CENTROID_COUNT, dimensionCount, random);
    for (int index = 0; index < points.length; index++) {
      centroids[index] = 0.99f * points[index];
      centroids[centroids.length - points.length + index] = points[index];
    }

    for (Multiplier multiplier :
        List.of(
            Multiplier.createFastest(dimensionCount),
            Multiplier.createPortable(dimensionCount),
            Multiplier.createFloat(dimensionCount))) {
      Projection projection = new Projection(axes, multiplier);
      PanelEncoder encoder = new PanelEncoder(1, new float[dimensionCount]);
      Panel panel = new Panel(multiplier, false, projection);
      encoder.setColumns(points, 0, WIDTH);
      encoder.encodePanel(multiplier, false, panel);
      var encoding =
          new EncodedCentroids(
              new boolean[CENTROID_COUNT], dimensionCount, multiplier, false, projection, null);
      encoding.encodeRange(centroids, 0, CENTROID_COUNT, encoder);
      GroupScreen screen = new GroupScreen(CENTROID_COUNT, dimensionCount);
      screen.loadGroup(new Panel[] {panel}, multiplier);
      screen.loadPrefixes(projection);

      screen.screenRange(encoding, 0, CENTROID_COUNT);

      ScoreBatch batch = screen.getBatch(0);
      for (int column = 0; column < WIDTH; column++) {
        assertThat(Arrays.copyOf(batch.candidates, batch.candidateCount))
            .contains(CENTROID_COUNT - WIDTH + column);
      }
      if (excludesMost) {
        assertThat(screen.getSurvivorCount()).isLessThan(CENTROID_COUNT / 10);
      }
    }
  }

  private static float[] sampleRows(int rowCount, int dimensionCount, Random random) {
    float[] values = new float[rowCount * dimensionCount];
    for (int index = 0; index < values.length; index++) {
      values[index] = (float) random.nextGaussian(0, index % dimensionCount < AXIS_COUNT ? 1 : 0.2);
    }
    return values;
  }
}
