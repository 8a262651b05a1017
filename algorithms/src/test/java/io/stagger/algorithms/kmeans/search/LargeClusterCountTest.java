package io.stagger.algorithms.kmeans.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.points.PointPartition;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A model may have more rows than a partition. */
class LargeClusterCountTest {
  private static final int COUNT = PointPartition.MAX_ROW_COUNT + 1;

  @Test
  void normalizesEveryCentroid() {
    float[] values = new float[COUNT];
    Arrays.fill(values, 3);
    values[COUNT - 1] = -5;
    var centroids = new Centroids(values, 1);

    float[] normalized = centroids.applyMetric(Metric.COSINE, "--init").getValues();

    assertThat(Arrays.copyOfRange(normalized, COUNT - 3, COUNT)).containsExactly(1, 1, -1);
    values[COUNT - 1] = 0;
    assertThatThrownBy(() -> centroids.applyMetric(Metric.COSINE, "--init"))
        .hasMessageContaining("row 2000000 of --init");
  }

  @Test
  void encodesTheFirstBatchOfSeeds() {
    var context =
        new SearchContext(
            COUNT, new DistanceEstimator(1, 1), Multiplier.createFloat(1), new CacheBudget(0, 0));
    var search = new SeedSearch(context, COUNT);
    search.addSeeds(new float[SeedSearch.BATCH_SIZE], 0, SeedSearch.BATCH_SIZE);

    assertThat(search.encodeBatches(ParallelLoop.SEQUENTIAL)).isEqualTo(SeedSearch.BATCH_SIZE);
  }
}
