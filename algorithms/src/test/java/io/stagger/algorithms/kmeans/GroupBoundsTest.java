package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.search.CacheBudget;
import io.stagger.algorithms.kmeans.search.PartitionSearch;
import io.stagger.algorithms.kmeans.search.PartitionSearch.Pruning;
import io.stagger.algorithms.kmeans.search.SearchContext;
import io.stagger.api.points.ExponentRange;
import io.stagger.reference.kmeans.LloydReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds of wide groups, as they age and move between workers with other origins and kernels. */
class GroupBoundsTest {
  /** The counts give groups of 32, 64 and 128 rows. */
  private static final int[] CENTROID_COUNTS = {301, 2051, 4099};

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("kmeans.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesReferenceWhileBoundsMoveBetweenWorkers(int seed) {
    Random random = new Random(17L * seed);
    Distribution distribution = List.of(Distribution.values()).get(seed % 8);
    int dimensionCount = random.nextInt(7, seed % 5 == 0 ? 70 : 20);
    float[][] points = sampleRows(distribution, random.nextInt(1, 1400), dimensionCount, random);
    float[][] model = sampleRows(distribution, CENTROID_COUNTS[seed % 3], dimensionCount, random);

    assertLabelsMatch(points, model, 12, random);
  }

  @Test
  void matchesReferenceWithTheWidestGroups() {
    Random random = new Random(3);
    float[][] points = sampleRows(Distribution.GAUSSIAN, 300, 8, random);

    assertLabelsMatch(points, sampleRows(Distribution.GAUSSIAN, 100_003, 8, random), 5, random);
  }

  /** Few dimensions have most of the variance, so prefixes are multiplied first. */
  @ParameterizedTest
  @EnumSource
  void matchesReferenceWithPrefixes(Distribution distribution) {
    Random random = new Random(distribution.name().hashCode());
    int dimensionCount = random.nextInt(192, 210);
    float[][] rows = sampleRows(distribution, 4400, dimensionCount, random);
    for (float[] row : rows) {
      for (int index = 0; index < dimensionCount; index++) {
        row[index] *= index % 7 == 0 ? 1 : 0.125f;
      }
    }

    assertLabelsMatch(Arrays.copyOf(rows, 150), Arrays.copyOfRange(rows, 140, 4400), 6, random);
  }

  /**
   * With only AVX2, each panel has its own bounds, and these rows take two blocks of groups. With
   * the larger tails, some searches give up the prefixes, and so those bounds, after the first
   * block.
   */
  @ParameterizedTest
  @ValueSource(floats = {0.1f, 0.25f})
  void matchesReferenceWithSeveralBlocks(float tailFactor) {
    Random random = new Random(8);
    float[][] rows = sampleRows(Distribution.GAUSSIAN, 4800, 192, random);
    for (float[] row : rows) {
      for (int index = 24; index < row.length; index++) {
        row[index] *= tailFactor;
      }
    }

    assertLabelsMatch(Arrays.copyOf(rows, 690), Arrays.copyOfRange(rows, 680, 4800), 7, random);
  }

  private static void assertLabelsMatch(
      float[][] points, float[][] initial, int roundCount, Random random) {
    float[][] model = initial;
    List<Worker> workers =
        List.of(new Worker(points, model, false), new Worker(points, model, true));
    int owner = 0;
    PartitionSearch search = workers.get(owner).createSearch();
    if (points[0].length % 2 == 0) {
      workers.get(owner).samplePoints(model);
      search.cachePanels();
    }

    for (int round = 0; round < roundCount; round++) {
      if (random.nextInt(3) == 0) {
        owner ^= 1;
        search = workers.get(owner).takeOver(search);
      }
      if (random.nextInt(5) > 0) {
        workers.get(owner ^ 1).observeModel(round, model);
      }
      var centroids = KMeansFixture.createCentroids(model);
      if (round % 2 == 0) {
        workers.get(owner).context.prepareIndex(round, centroids);
      }
      search.updateLabels(round, centroids, round < 2 ? Pruning.PRESORTED : Pruning.SORTED);
      if (round % 3 > 0) {
        search.renewExpiringBounds(round, centroids);
      }

      assertThat(search.getLabels()).isEqualTo(computeExpectedLabels(points, model));
      model = moveCentroids(model, points, random);
    }
    // Without bounds, the survivors of prefixes are deferred.
    for (Worker worker : workers) {
      PartitionSearch unpruned = worker.createSearch();
      unpruned.updateLabels(roundCount, KMeansFixture.createCentroids(model), Pruning.OFF);
      assertThat(unpruned.getLabels()).isEqualTo(computeExpectedLabels(points, model));
    }
  }

  @Test
  void prunesAtOnceOnTheWorkerThatReceivesBounds() {
    Random random = new Random(1);
    float[][] points = sampleRows(Distribution.GAUSSIAN, 600, 50, random);
    float[][] model = sampleRows(Distribution.GAUSSIAN, 8200, 50, random);
    Worker victim = new Worker(points, model, false);
    Worker thief = new Worker(points, model, true);
    PartitionSearch search = searchUntilSorted(victim, points, model);
    thief.observeModel(0, model);
    float[][] moved = addNoise(model, 1e-3, random);

    PartitionSearch stolen = thief.takeOver(search);
    double share = stolen.updateLabels(1, KMeansFixture.createCentroids(moved), Pruning.SORTED);

    assertThat(share).isLessThan(0.2);
    assertThat(stolen.getLabels()).isEqualTo(computeExpectedLabels(points, moved));
  }

  @Test
  void renewedBoundsSpareProductsInTheNextSearch() {
    assertThat(measureSharesOfDriftingModels(true))
        .isLessThan(0.8 * measureSharesOfDriftingModels(false));
  }

  private static double measureSharesOfDriftingModels(boolean renewsBounds) {
    Random random = new Random(6);
    float[][] points = sampleRows(Distribution.GAUSSIAN, 64, 50, random);
    float[][] model = sampleRows(Distribution.GAUSSIAN, 4000, 50, random);
    PartitionSearch search = searchUntilSorted(new Worker(points, model, false), points, model);
    double shareSum = 0;
    for (int round = 1; round < 12; round++) {
      model = addNoise(model, 0.02, random);
      var centroids = KMeansFixture.createCentroids(model);
      shareSum += search.updateLabels(round, centroids, Pruning.SORTED);
      assertThat(search.getLabels()).isEqualTo(computeExpectedLabels(points, model));
      if (renewsBounds) {
        search.renewExpiringBounds(round, centroids);
      }
    }
    return shareSum;
  }

  @Test
  void keepsBoundsOfCentroidsThatReturn() {
    Random random = new Random(2);
    float[][] points = sampleRows(Distribution.GAUSSIAN, 64, 50, random);
    float[][] model = sampleRows(Distribution.GAUSSIAN, 1500, 50, random);
    Worker worker = new Worker(points, model, false);
    PartitionSearch search = searchUntilSorted(worker, points, model);
    worker.observeModel(1, addNoise(model, 1, random));

    // The length of each centroid's path would fail every bound.
    double share = search.updateLabels(2, KMeansFixture.createCentroids(model), Pruning.SORTED);

    assertThat(share).isLessThan(0.2);
  }

  @Test
  void evictsPanelsToKeepBounds() {
    Random random = new Random(4);
    float[][] points = sampleRows(Distribution.GAUSSIAN, 640, 50, random);
    var centroids =
        KMeansFixture.createCentroids(sampleRows(Distribution.GAUSSIAN, 1000, 50, random));
    // The panels of this multiplier take 143,360 bytes, and the bounds 54,481.
    var context =
        new SearchContext(
            1000,
            new DistanceEstimator(50, 1),
            Multiplier.createFloat(50),
            new CacheBudget(150_000, 0));
    PartitionSearch search = new PartitionSearch(wrapRows(points), context);
    search.updateLabels(0, centroids, Pruning.OFF);
    search.updateLabels(0, centroids, Pruning.UNSORTED);

    assertThat(search.updateLabels(0, centroids, Pruning.UNSORTED)).isLessThan(0.2);
  }

  private static PartitionSearch searchUntilSorted(
      Worker worker, float[][] points, float[][] model) {
    PartitionSearch search = worker.createSearch();
    search.suggestLabels(computeExpectedLabels(points, model));
    assertThat(search.updateLabels(0, KMeansFixture.createCentroids(model), Pruning.SORTED))
        .isOne();
    return search;
  }

  private static final class Worker {
    private final PointRows rows;
    private final PointRows otherRows;
    private final SearchContext context;

    /** The portable worker takes its origin from a centroid, and the other from the points. */
    Worker(float[][] points, float[][] model, boolean isPortable) {
      int length = points[0].length;
      rows = wrapRows(points);
      otherRows = wrapRows(Arrays.copyOf(isPortable ? model : points, 1));
      int maxExponent =
          new KMeansFixture(points)
              .getDataset()
              .exponentRange()
              .union(new KMeansFixture(model).getDataset().exponentRange())
              .union(new ExponentRange(-149, -70))
              .maxExponent();
      context =
          new SearchContext(
              model.length,
              new DistanceEstimator(length, Math.scalb(1f, 50 - maxExponent)),
              isPortable ? Multiplier.createPortable(length) : Multiplier.createFastest(length),
              new CacheBudget(Long.MAX_VALUE, 0));
      if (isPortable) {
        observeModel(0, model);
      }
    }

    /** Offers enough points for the principal axes. */
    void samplePoints(float[][] model) {
      PointRows sample = wrapRows(model);
      IntStream.range(0, 16).forEach(_ -> context.samplePoints(sample));
    }

    PartitionSearch createSearch() {
      return new PartitionSearch(rows, context);
    }

    /** Searches other rows, which gives this worker the drifts of {@code model}. */
    void observeModel(int modelId, float[][] model) {
      new PartitionSearch(otherRows, context)
          .updateLabels(modelId, KMeansFixture.createCentroids(model), Pruning.UNSORTED);
    }

    PartitionSearch takeOver(PartitionSearch source) {
      ByteBuffer bounds = ByteBuffer.allocate((int) source.computeBoundBytes());
      source.writeBounds(bounds);
      PartitionSearch search = createSearch();
      search.suggestLabels(source.getLabels());
      if (bounds.flip().hasRemaining()) {
        search.readBounds(bounds);
      }
      return search;
    }
  }

  /** A centroid that moves straight at a point uses up all that a bound allows for its drift. */
  private static float[][] moveCentroids(float[][] model, float[][] points, Random random) {
    double maxFraction = Math.pow(0.3, random.nextInt(6));
    float[][] moved = model.clone();
    for (int centroid = 0; centroid < model.length; centroid += 1 + random.nextInt(20)) {
      float[] target = points[centroid % points.length];
      double fraction = random.nextDouble(maxFraction);
      moved[centroid] = new float[target.length];
      for (int index = 0; index < target.length; index++) {
        moved[centroid][index] =
            (float) ((1 - fraction) * model[centroid][index] + fraction * target[index]);
      }
    }
    return moved;
  }

  private static float[][] addNoise(float[][] model, double deviation, Random random) {
    float[][] moved = new float[model.length][model[0].length];
    for (int centroid = 0; centroid < model.length; centroid++) {
      for (int index = 0; index < model[centroid].length; index++) {
        moved[centroid][index] = (float) random.nextGaussian(model[centroid][index], deviation);
      }
    }
    return moved;
  }

  private static float[][] sampleRows(
      Distribution distribution, int rowCount, int dimensionCount, Random random) {
    float[][] rows = new float[rowCount][];
    Arrays.setAll(rows, _ -> distribution.samplePoint(dimensionCount, random));
    return rows;
  }

  private static PointRows wrapRows(float[][] rows) {
    float[] values = KMeansFixture.createCentroids(rows).getValues();
    return PointRows.of(values, rows[0].length, Metric.EUCLIDEAN, "the input");
  }

  private static int[] computeExpectedLabels(float[][] points, float[][] centroids) {
    return LloydReference.computeClustering(points, centroids, 0).labels();
  }
}
