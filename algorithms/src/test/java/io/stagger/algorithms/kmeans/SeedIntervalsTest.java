package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.KMeansFixture.createSeededParameters;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import io.stagger.api.JobParameters;
import io.stagger.generator.points.PointShape;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedIntervalsTest {
  private static final int CLUSTER_COUNT = 900;
  private static final int DIMENSION_COUNT = 12;
  private static final SeedIntervals UNDIVIDED = new SeedIntervals(Integer.MAX_VALUE, 0);

  private int roundCount;

  /** Tight clusters need several horizons, and reject most candidates many times. */
  @ParameterizedTest
  @CsvSource({
    "1.0,euclidean,70,0",
    "1.0,cosine,500,0",
    "0.01,euclidean,300,0",
    "0.01,cosine,150,0",
    "1.0,euclidean,5000,600",
    "1.0,cosine,5000,1",
    "0.01,euclidean,5000,400"
  })
  void seedsDoNotDependOnTheIntervals(
      double spread, String metric, int maxEventCount, int pilotEventCount) {
    Random random = new Random(1);
    float[][] points = new float[6000][DIMENSION_COUNT];
    for (int row = 0; row < points.length; row++) {
      for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
        points[row][dimension] =
            (float)
                (row < 600
                    ? random.nextGaussian()
                    : points[row % 600][dimension] + spread * random.nextGaussian());
      }
    }
    KMeansFixture fixture = new KMeansFixture(points);
    float[] expected = drawSeeds(fixture, CLUSTER_COUNT, metric, UNDIVIDED);
    int undividedRoundCount = roundCount;

    SeedIntervals intervals = new SeedIntervals(maxEventCount, pilotEventCount);
    assertThat(drawSeeds(fixture, CLUSTER_COUNT, metric, intervals)).isEqualTo(expected);
    assertThat(roundCount).isGreaterThan(undividedRoundCount + 1);
  }

  /** Only the undivided replay has enough seeds to filter its events. */
  @Test
  void seedsDoNotDependOnTheFilterOfALongReplay() {
    KMeansFixture fixture =
        KMeansFixture.generate(PointShape.UNSTRUCTURED, 60_000, DIMENSION_COUNT);

    assertThat(drawSeeds(fixture, 10_000, "euclidean", UNDIVIDED))
        .isEqualTo(drawSeeds(fixture, 10_000, "euclidean", new SeedIntervals(6000, 0)));
  }

  /** Each round has new mappers, and a model that has been encoded. */
  private float[] drawSeeds(
      KMeansFixture fixture, int clusterCount, String metric, SeedIntervals intervals) {
    Map<String, String> values = new HashMap<>(createSeededParameters(clusterCount, 0, 3).values());
    values.put("metric", metric);
    var job =
        (KMeansJob)
            new KMeans().createJob(new JobParameters(values, Map.of()), fixture.getDataset());
    KMeansModel model = job.createSeedingModel(intervals);
    for (roundCount = 0; model instanceof Seeding; roundCount++) {
      model = job.decodeModel(job.encodeModel(fixture.runRound(job, model, 700)));
    }
    return ((Lloyd) model).initialCentroids().getValues();
  }
}
