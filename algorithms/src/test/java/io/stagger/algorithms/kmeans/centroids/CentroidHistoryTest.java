package io.stagger.algorithms.kmeans.centroids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CentroidHistoryTest {
  /** Two centroids then end within the third chunk of the fingerprint. */
  private static final int DIMENSION_COUNT = 4100;

  private static final int VALUE_COUNT = 2 * DIMENSION_COUNT;

  @Test
  void equalVersionsHaveOneFingerprintInDifferentHistories() {
    assertThat(computeFingerprint(7, 0, 1)).isEqualTo(computeFingerprint(7, 0, 1));
  }

  @Test
  void fingerprintDependsOnTheGroupOrder() {
    assertThat(computeFingerprint(7, 0, 1)).isNotEqualTo(computeFingerprint(7, 1, 0));
  }

  @Test
  void fingerprintDependsOnTheLowestBitOfValuesAtChunkBoundaries() {
    assertThat(
            IntStream.of(0, 4095, 4096, 8191, 8192, VALUE_COUNT - 2, VALUE_COUNT - 1)
                .mapToLong(index -> computeFingerprint(index, 0, 1)))
        .doesNotHaveDuplicates();
  }

  private static long computeFingerprint(int nonzeroIndex, int... order) {
    float[] values = new float[VALUE_COUNT];
    values[nonzeroIndex] = Float.MIN_VALUE;
    return new CentroidHistory()
        .addVersion(
            new Centroids(values, DIMENSION_COUNT), new CentroidGroups(order, DIMENSION_COUNT));
  }
}
