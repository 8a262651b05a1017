package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.search.CacheBudget;
import io.stagger.algorithms.kmeans.search.PartitionSearch;
import io.stagger.algorithms.kmeans.search.PartitionSearch.Pruning;
import io.stagger.algorithms.kmeans.search.SearchContext;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LloydReference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionSearchTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("kmeans.seedCount", 48));
  }

  /** A centroid that moves straight at a point uses up all that a bound allows for its drift. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesReferenceWhileCentroidsMoveTowardPointsAndBack(int seed) {
    Random random = new Random(31L * seed);
    List<Distribution> distributions =
        List.of(
            Distribution.GAUSSIAN,
            Distribution.LATTICE_WITH_TIES,
            Distribution.FAR_APART_CLUMPS,
            Distribution.HEAVY_TAILED_NORMS,
            Distribution.ADJACENT_FLOATS);
    int dimensionCount = 1 + random.nextInt(seed % 3 == 0 ? 9 : 150);
    float[][] points = new float[1 + random.nextInt(300)][];
    Arrays.setAll(
        points,
        _ -> distributions.get(seed % distributions.size()).samplePoint(dimensionCount, random));
    float[][] initial = new float[2 + random.nextInt(400)][];
    Arrays.setAll(
        initial,
        _ -> distributions.get(seed % distributions.size()).samplePoint(dimensionCount, random));
    List<float[][]> models = new ArrayList<>(List.<float[][]>of(initial));
    PartitionSearch search = createSearch(points, initial.length, seed % 2 == 0, Long.MAX_VALUE);

    for (int round = 0; round < 25; round++) {
      int modelId = Math.max(0, models.size() - 1 - random.nextInt(3));
      float[][] model = models.get(modelId);
      search.updateLabels(modelId, KMeansFixture.createCentroids(model), Pruning.SORTED);

      assertThat(search.getLabels()).isEqualTo(computeExpectedLabels(points, model));
      models.add(moveCentroids(model, points, random));
      if (random.nextInt(6) == 0) {
        search.suggestLabels(random.ints(points.length, -1, initial.length).toArray());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunesRepeatedModelOnlyIfBoundsFitTheBudget(boolean isPortable) {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 3000, 70);
    float[][] points = Arrays.copyOf(fixture.points(), 2000);
    float[][] model = Arrays.copyOfRange(fixture.points(), 2000, 3000);
    for (long maxBytes : new long[] {0, 1 << 20}) {
      PartitionSearch search = createSearch(points, model.length, isPortable, maxBytes);
      search.suggestLabels(computeExpectedLabels(points, model));
      search.updateLabels(0, KMeansFixture.createCentroids(model), Pruning.SORTED);

      double share = search.updateLabels(0, KMeansFixture.createCentroids(model), Pruning.SORTED);

      assertThat(share < 0.1).isEqualTo(maxBytes > 0);
      assertThat(search.getLabels()).isEqualTo(computeExpectedLabels(points, model));
    }
  }

  @Test
  void searchWithoutBoundsReleasesEarlierModels() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 500, 6);
    float[][] model = Arrays.copyOf(fixture.points(), 300);
    PartitionSearch search = createSearch(fixture.points(), model.length, true, 0);
    List<WeakReference<Centroids>> models = new ArrayList<>();
    for (int modelId = 0; modelId < 10; modelId++) {
      Centroids centroids = KMeansFixture.createCentroids(model);
      models.add(new WeakReference<>(centroids));
      search.updateLabels(modelId, centroids, Pruning.SORTED);
    }

    System.gc();

    assertThat(models.stream().filter(reference -> !reference.refersTo(null)).count())
        .isEqualTo(SearchContext.MAX_INDEX_COUNT);
    assertThat(search.getLabels()).isEqualTo(computeExpectedLabels(fixture.points(), model));
  }

  private static float[][] moveCentroids(float[][] model, float[][] points, Random random) {
    double maxFraction = Math.pow(0.3, random.nextInt(6));
    float[][] moved = model.clone();
    for (int centroid = random.nextInt(3);
        centroid < model.length;
        centroid += 1 + random.nextInt(3)) {
      float[] target = points[random.nextInt(points.length)];
      float fraction = (float) random.nextDouble(maxFraction);
      float[] row =
          model[random.nextInt(200) == 0 ? random.nextInt(model.length) : centroid].clone();
      for (int dimension = 0; dimension < row.length; dimension++) {
        row[dimension] += fraction * (target[dimension] - row[dimension]);
      }
      moved[centroid] = random.nextInt(100) == 0 ? moved[random.nextInt(model.length)] : row;
    }
    return moved;
  }

  private static int[] computeExpectedLabels(float[][] points, float[][] centroids) {
    return LloydReference.computeClustering(points, centroids, 0).labels();
  }

  private static PartitionSearch createSearch(
      float[][] points, int centroidCount, boolean isPortable, long maxBytes) {
    int length = points[0].length;
    return new PartitionSearch(
        PointRows.of(
            KMeansFixture.createCentroids(points).getValues(),
            length,
            Metric.EUCLIDEAN,
            "the input"),
        new SearchContext(
            centroidCount,
            new DistanceEstimator(length, 1),
            isPortable ? Multiplier.createPortable(length) : Multiplier.createFastest(length),
            new CacheBudget(maxBytes, 0)));
  }
}
