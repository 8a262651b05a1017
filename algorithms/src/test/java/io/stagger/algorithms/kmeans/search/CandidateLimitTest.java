package io.stagger.algorithms.kmeans.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.search.PartitionSearch.Pruning;
import io.stagger.reference.kmeans.LloydReference;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two groups of rows are so far apart that the products cannot tell the centroids of one apart. */
class CandidateLimitTest {
  private static final int CENTROID_COUNT = 48 * SeedSearch.BATCH_SIZE;
  private static final int POINT_COUNT = 100;
  private static final int MAX_CANDIDATE_COUNT = 2560;

  private final Random random = new Random(1);

  /** At a gap of 100, the second int8 digit resolves what the first does not. */
  @ParameterizedTest
  @CsvSource({
    "16, 9999, false",
    "16, 9999, true",
    "16, 100, false",
    "3, 1e6, false",
    "64, 3e38, true",
    "200, 300, false"
  })
  void labelsAreExact(int dimensionCount, float gap, boolean isPortable) {
    float[][] points = generateRows(POINT_COUNT, dimensionCount, gap);
    float[][] model = generateRows(CENTROID_COUNT, dimensionCount, gap);
    SearchContext context = createContext(dimensionCount, gap, isPortable);
    PointRows rows = createRows(points);
    var search = new PartitionSearch(rows, context);

    for (int modelId = 0; modelId < 3; modelId++) {
      search.updateLabels(
          modelId, createCentroids(model), modelId == 0 ? Pruning.OFF : Pruning.SORTED);

      assertThat(search.getLabels())
          .isEqualTo(LloydReference.computeClustering(points, model, 0).labels());
      model[random.nextInt(CENTROID_COUNT)] = points[random.nextInt(POINT_COUNT)];
    }
    assertCandidatesAreBounded(context, rows);
  }

  @Test
  void seedDistanceIsTheLeastOfAllBatches() {
    float[][] seeds = generateRows(CENTROID_COUNT, 16, 9999);
    PointRows rows = createRows(generateRows(POINT_COUNT, 16, 9999));
    double[] expected = new double[POINT_COUNT];
    Arrays.fill(expected, 1e9);
    double[] distances = expected.clone();
    for (int first = 0; first < CENTROID_COUNT; first += SeedSearch.BATCH_SIZE) {
      Centroids batch =
          createCentroids(Arrays.copyOfRange(seeds, first, first + SeedSearch.BATCH_SIZE));
      SeedSearch.wrapBatches(createContext(16, 9999, false), batch)
          .lowerDistances(rows, expected, SeedSearch.BATCH_SIZE);
    }
    SearchContext context = createContext(16, 9999, false);

    SeedSearch.wrapBatches(context, createCentroids(seeds))
        .lowerDistances(rows, distances, CENTROID_COUNT);

    assertThat(distances).isEqualTo(expected);
    assertCandidatesAreBounded(context, rows);
  }

  private static void assertCandidatesAreBounded(SearchContext context, PointRows rows) {
    assertThat(context.acquireScratch(rows).screen().getBatch(0).candidates.length)
        .isBetween(1, MAX_CANDIDATE_COUNT);
  }

  /** Multiples of a quarter give ties and duplicates. */
  private float[][] generateRows(int rowCount, int dimensionCount, float gap) {
    float[][] rows = new float[rowCount][dimensionCount];
    for (float[] row : rows) {
      IntStream.range(0, dimensionCount)
          .forEach(index -> row[index] = Math.round(16 * random.nextGaussian()) / 4f);
      row[0] -= random.nextBoolean() ? gap : 0;
    }
    return rows;
  }

  private static SearchContext createContext(int dimensionCount, float gap, boolean isPortable) {
    return new SearchContext(
        CENTROID_COUNT,
        new DistanceEstimator(dimensionCount, Math.scalb(1f, 48 - Math.getExponent(gap))),
        isPortable
            ? Multiplier.createPortable(dimensionCount)
            : Multiplier.createFastest(dimensionCount),
        new CacheBudget(Long.MAX_VALUE, 0));
  }

  private static PointRows createRows(float[][] rows) {
    return PointRows.of(
        createCentroids(rows).getValues(), rows[0].length, Metric.EUCLIDEAN, "the input");
  }

  private static Centroids createCentroids(float[][] rows) {
    FloatBuffer values = FloatBuffer.allocate(rows.length * rows[0].length);
    Arrays.stream(rows).forEach(values::put);
    return new Centroids(values.array(), rows[0].length);
  }
}
