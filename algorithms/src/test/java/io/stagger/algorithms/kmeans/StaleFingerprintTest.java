package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.centroids.CentroidHistory;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.generator.points.PointShape;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class StaleFingerprintTest {
  private static final int POINT_COUNT = 2000;

  @Test
  void minimalCacheInvalidatesBoundsWhoseCentroidsReenterTheHistory() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.UNSTRUCTURED, POINT_COUNT, 3);
    JobParameters parameters =
        KMeansFixture.createParameters(Arrays.copyOf(fixture.points(), 64), 30);
    assertLabelsSurviveReentry(
        new KMeans().createJob(parameters, fixture.getDataset()),
        fixture.splitPoints(POINT_COUNT).getFirst());
  }

  private static <M> void assertLabelsSurviveReentry(ExactRoundJob<M> job, PointPartition points) {
    M firstModel = job.createInitialModel();
    PartitionMapper<M> staleMapper = job.createMapper(points);
    staleMapper.map(firstModel);
    int[] expectedLabels = KMeansFixture.getLabels(staleMapper.listResultParts());

    // These rounds evict the first model from the history, and change many labels.
    PartitionMapper<M> currentMapper = job.createMapper(points);
    RowTable sums = new RowTable();
    M model = firstModel;
    for (int round = 0; round < CentroidHistory.CAPACITY; round++) {
      currentMapper.map(model);
      currentMapper.combine(sums);
      model = job.reduceGlobal(model, sums);
    }
    staleMapper.restoreCache(currentMapper.encodeMinimalCache());
    staleMapper.map(job.decodeModel(job.encodeModel(firstModel)));

    assertThat(KMeansFixture.getLabels(staleMapper.listResultParts())).isEqualTo(expectedLabels);
  }
}
