package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.KMeansFixture.getLabels;
import static io.stagger.algorithms.kmeans.KMeansFixture.getMatrix;
import static io.stagger.algorithms.kmeans.KMeansFixture.getPart;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LloydReference;
import io.stagger.reference.kmeans.ReferenceMetric;
import io.stagger.reference.kmeans.SampledLloyd;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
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

  /** Admission counts 36 bytes a point, and the encoding of the result needs 8 of them. */
  @Test
  void lastRoundOfACosineSampleKeeps28BytesAPoint() {
    int pointCount = 2_000_000;
    float[] values = new float[pointCount];
    Arrays.fill(values, 1);
    var dataset = new PointDataset(pointCount, 1, ExponentRange.FLOAT32, false);
    var parameters =
        new JobParameters(
            Map.of(
                "k", "1", "metric", "cosine", "distances", "true", "sample-per-cluster", "1999999"),
            Map.of());
    KMeansJob job = KMeansJob.create(KMeansSettings.parse(parameters, dataset), dataset);
    var centroids = new Centroids(new float[] {1}, 1);
    long initialBytes = measureLiveBytes();

    PartitionMapper<KMeansModel> mapper =
        job.createMapper(new PointPartition(0, pointCount, 1, MemorySegment.ofArray(values)));
    mapper.map(new KMeansModel.Lloyd(centroids, centroids, 0, false, 0));
    mapper.map(new KMeansModel.Lloyd(centroids, centroids, 1, true, 0));
    List<ResultPart> parts = mapper.listResultParts();

    assertThat(measureLiveBytes() - initialBytes).isLessThan(33L * pointCount);
    assertThat(getLabels(parts)).isEqualTo(getLabels(mapper.listResultParts())).hasSize(pointCount);
  }

  private static long measureLiveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
