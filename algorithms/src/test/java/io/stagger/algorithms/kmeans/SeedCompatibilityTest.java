package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job draws the seeds that release 9d369297 drew. The hashes are from that release. */
class SeedCompatibilityTest {
  /** Each has more events than one window of the replay. */
  @ParameterizedTest
  @CsvSource({
    "GAUSSIAN, 67, -264426163",
    "GAUSSIAN, 3, 636037135",
    "LATTICE_WITH_TIES, 12, 2068372865",
    "FAR_APART_CLUMPS, 9, 856843586",
    "HEAVY_TAILED_NORMS, 33, 2036194742",
    "ADJACENT_FLOATS, 20, -931874682"
  })
  void drawsTheSeedsOfTheRelease(Distribution distribution, int dimensionCount, int expectedHash) {
    Random random = new Random(dimensionCount);
    float[][] points = new float[9000][];
    Arrays.setAll(points, _ -> distribution.samplePoint(dimensionCount, random));

    var runner =
        new KMeansFixture(points)
            .createRunner(KMeansFixture.createSeededParameters(2600, 0, 11), 4000);

    float[][] seeds = KMeansFixture.getMatrix(runner.runToCompletion(), "initial-centroids");
    assertThat(Arrays.deepHashCode(seeds)).isEqualTo(expectedHash);
  }
}
