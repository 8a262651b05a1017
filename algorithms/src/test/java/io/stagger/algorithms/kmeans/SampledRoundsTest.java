package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.KMeansFixture.getLabels;
import static io.stagger.algorithms.kmeans.KMeansFixture.getMatrix;
import static io.stagger.algorithms.kmeans.KMeansFixture.getPart;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.JobParameters;
import io.stagger.api.result.ResultPart;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LloydReference;
import io.stagger.reference.kmeans.ReferenceMetric;
import io.stagger.reference.kmeans.SampledLloyd;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampledRoundsTest {
  @ParameterizedTest
  @CsvSource({
    "3001, 90, 7, EUCLIDEAN, 9",
    "3001, 90, 33, COSINE, 9",
    "3001, 2, 1, EUCLIDEAN, 9",
    "3001, 90, 7, EUCLIDEAN, 0",
    "500, 90, 7, COSINE, 9"
  })
  void equalsAJobOnTheSampleAndThenLabelsEveryRow(
      int pointCount,
      int clusterCount,
      int samplePerCluster,
      ReferenceMetric metric,
      int maxRounds) {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, pointCount, 21);
    var parameters =
        new JobParameters(
            Map.of(
                "k", "" + clusterCount,
                "seed", "5",
                "max-rounds", "" + maxRounds,
                "metric", metric == ReferenceMetric.COSINE ? "cosine" : "euclidean",
                "sample-per-cluster", "" + samplePerCluster),
            Map.of());

    List<ResultPart> parts =
        new RandomizedRunner(fixture, parameters, new Random(pointCount)).runToCompletion();

    float[][] seeds = getMatrix(parts, "initial-centroids");
    float[][] points = metric.prepareRows(fixture.points());
    int sampleCount = Math.min(pointCount, clusterCount * samplePerCluster);
    assertThat(Arrays.asList(SampledLloyd.selectSample(points, sampleCount, 5))).contains(seeds);
    assertThat(
            getMatrix(fixture.createRunner(parameters, 13).runToCompletion(), "initial-centroids"))
        .isEqualTo(seeds);
    LloydReference.Clustering expected =
        SampledLloyd.computeClustering(
            points, metric.prepareRows(seeds), maxRounds, metric, samplePerCluster, 5);
    assertThat(getMatrix(parts, "centroids")).isEqualTo(expected.centroids());
    assertThat(getLabels(parts)).isEqualTo(expected.labels());
    long[] expectedSizes = new long[clusterCount];
    Arrays.stream(expected.labels()).forEach(label -> expectedSizes[label]++);
    assertThat(getPart(parts, "cluster-sizes").values().toLongArray()).isEqualTo(expectedSizes);
  }
}
