package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.KMeansFixture.createParameters;
import static io.stagger.algorithms.kmeans.KMeansFixture.createSeededParameters;
import static io.stagger.algorithms.kmeans.KMeansFixture.getLabels;
import static io.stagger.algorithms.kmeans.KMeansFixture.getMatrix;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.JobParameters;
import io.stagger.api.result.ResultPart;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LloydReference;
import io.stagger.reference.kmeans.ReferenceMetric;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Results equal the reference bit for bit, under speculation, handover and loss of caches. */
class KMeansExactnessTest {
  @ParameterizedTest
  @CsvSource({
    "TOPICS, 4000, 128, 200",
    "TOPICS, 4000, 65, 257",
    "TOPICS, 1200, 768, 50",
    "EMBEDDINGS, 2000, 96, 80",
    "TOPICS, 6000, 3, 600",
    "UNSTRUCTURED, 8000, 37, 64",
    "DUPLICATES, 4000, 50, 150",
    "FAR_FROM_ORIGIN, 4000, 33, 100"
  })
  void matchesReferenceOnGeneratedShapes(
      PointShape shape, int pointCount, int dimensionCount, int clusterCount) {
    assertMatchesReference(
        KMeansFixture.generate(shape, pointCount, dimensionCount),
        createSeededParameters(clusterCount, 20, 3),
        new Random(1));
  }

  /** Set the system property {@code kmeans.seedCount} for a longer run. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("kmeans.seedCount", 160));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesReferenceOnExtremeValues(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<Distribution> distributions = List.of(Distribution.values());
    Distribution distribution = distributions.get(seed % distributions.size());
    int dimensionCount = 1 + random.nextInt(random.nextBoolean() ? 4 : 40);
    float[][] points = new float[1 + random.nextInt(random.nextInt(4) == 0 ? 20 : 2500)][];
    Arrays.setAll(points, _ -> distribution.samplePoint(dimensionCount, random));
    float[][] initial = new float[1 + random.nextInt(Math.min(points.length, 120))][];
    Arrays.setAll(initial, _ -> points[random.nextInt(Math.min(points.length, 200))]);
    int maxRounds = random.nextInt(25);
    assertMatchesReference(
        new KMeansFixture(points),
        random.nextBoolean()
            ? createParameters(initial, maxRounds)
            : createSeededParameters(initial.length, maxRounds, seed),
        random);
  }

  @ParameterizedTest
  @EnumSource
  void matchesReferenceOnExtremeValuesWithManyCentroids(Distribution distribution) {
    Random random = new Random(distribution.name().hashCode());
    int dimensionCount = random.nextInt(32, 50);
    float[][] points = new float[1500][];
    Arrays.setAll(points, _ -> distribution.samplePoint(dimensionCount, random));
    assertMatchesReference(
        new KMeansFixture(points), createParameters(Arrays.copyOf(points, 520), 4), random);
  }

  @ParameterizedTest
  @EnumSource
  void matchesReferenceOnExtremeValuesWithSeveralSeedBatches(Distribution distribution) {
    Random random = new Random(distribution.name().hashCode());
    float[][] points = new float[900][];
    Arrays.setAll(points, _ -> distribution.samplePoint(27, random));

    assertMatchesReference(new KMeansFixture(points), createSeededParameters(520, 3, 1), random);
  }

  @ParameterizedTest
  @EnumSource
  void matchesReferenceOnExtremeValuesWithDuplicateCentroids(Distribution distribution) {
    Random random = new Random(distribution.name().hashCode());
    float[][] points = new float[1500][];
    Arrays.setAll(points, _ -> distribution.samplePoint(67, random));
    float[][] initial = new float[260][];
    Arrays.setAll(initial, _ -> points[random.nextInt(200)]);

    assertMatchesReference(new KMeansFixture(points), createParameters(initial, 8), random);
  }

  @Test
  void matchesReferenceOnFloat16ValuesOfEveryExponent() {
    Random random = new Random(16);
    float[][] points = new float[1500][3];
    for (float[] point : points) {
      for (int index = 0; index < point.length; index++) {
        int maxBits = random.nextInt(9) == 0 ? 0x7c00 : 9;
        point[index] = Float.float16ToFloat((short) (random.nextInt(maxBits) | (index << 15)));
      }
    }

    assertMatchesReference(
        new KMeansFixture(points), createParameters(Arrays.copyOf(points, 90), 8), random);
  }

  @Test
  void matchesReferenceWithAlmostAsManyClustersAsPoints() {
    int clusterCount = 4400;
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 6000, 3);

    assertMatchesReference(
        fixture, createParameters(Arrays.copyOf(fixture.points(), clusterCount), 3), new Random(1));
  }

  @ParameterizedTest
  @EnumSource
  void matchesCosineReference(Distribution distribution) {
    Random random = new Random(distribution.name().hashCode());
    float[][] points = new float[1200][];
    Arrays.setAll(points, _ -> distribution.samplePoint(19, random));
    KMeansFixture fixture = new KMeansFixture(points);
    Map<String, String> values = Map.of("k", "70", "max-rounds", "9", "metric", "cosine");

    assertMatchesReference(fixture, new JobParameters(values, Map.of()), random);
    assertMatchesReference(
        fixture,
        new JobParameters(values, Map.of("init", KMeansFixture.toBytes(Arrays.copyOf(points, 70)))),
        random);
  }

  private static void assertMatchesReference(
      KMeansFixture fixture, JobParameters parameters, Random random) {
    List<ResultPart> parts = new RandomizedRunner(fixture, parameters, random).runToCompletion();

    ReferenceMetric metric =
        parameters.findString("metric").isPresent()
            ? ReferenceMetric.COSINE
            : ReferenceMetric.EUCLIDEAN;
    LloydReference.Clustering expected =
        LloydReference.computeClustering(
            metric.prepareRows(fixture.points()),
            metric.prepareRows(getMatrix(parts, "initial-centroids")),
            parameters.getInt("max-rounds", 0),
            metric);
    assertThat(getLabels(parts)).isEqualTo(expected.labels());
    assertThat(getMatrix(parts, "centroids")).isEqualTo(expected.centroids());
  }
}
