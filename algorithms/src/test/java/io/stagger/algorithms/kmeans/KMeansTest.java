package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.KMeansFixture.createParameters;
import static io.stagger.algorithms.kmeans.KMeansFixture.createSeededParameters;
import static io.stagger.algorithms.kmeans.KMeansFixture.getLabels;
import static io.stagger.algorithms.kmeans.KMeansFixture.getMatrix;
import static io.stagger.algorithms.kmeans.KMeansFixture.getPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.SequentialRunner;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.result.ResultPart;
import io.stagger.generator.points.PointShape;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KMeansTest {
  private static final KMeansFixture LINE = new KMeansFixture(new float[][] {{0}, {2}, {5}, {9}});

  @Test
  void seedingTakesFewRoundsBesideAHugeValue() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.UNSTRUCTURED, 3000, 8);
    fixture.points()[1234][0] = -3.4e38f;

    assertThat(countSeedingRounds(fixture, 500)).isLessThan(8);
    assertThat(drawSeeds(fixture, 50, 1, 500)).isEqualTo(drawSeeds(fixture, 50, 1, 3000));
  }

  @Test
  void reportsSizesInertiaAndRoundsAndKeepsEmptyCluster() {
    SequentialRunner<?> runner =
        LINE.createRunner(createParameters(new float[][] {{0}, {9}, {100}}, 30), 3);
    List<ResultPart> parts = runner.runToCompletion();

    assertThat(getLabels(parts)).containsExactly(0, 0, 1, 1);
    assertThat(getMatrix(parts, "centroids")).isEqualTo(new float[][] {{1}, {7}, {100}});
    assertThat(getPart(parts, "cluster-sizes").values().toLongArray()).containsExactly(2, 2, 0);
    assertThat(runner.getStatus().metrics()).containsEntry("inertia", 10.0);
    assertThat(runner.getStatus().completedRounds()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 | seed | 1 | k is 5, but the input has only 4 points
          0 | seed | 1 | k must be from 1 to 4194304
          2 | max-rounds | -1 | max-rounds must not be negative
          2 | metric | dot | metric must be euclidean or cosine, but is dot
          2 | sample-per-cluster | 0 | sample-per-cluster must be positive, but is 0
          2 | pruning | yes | pruning must be true or false
          """)
  void rejectsInvalidParameter(String clusterCount, String name, String value, String message) {
    var parameters = new JobParameters(Map.of("k", clusterCount, name, value), Map.of());
    assertThatThrownBy(() -> LINE.createRunner(parameters, 4))
        .isInstanceOf(StaggerException.class)
        .hasMessageContaining(message);
  }

  @Test
  void estimatesDocumentedModelMemory() {
    var dataset = new PointDataset(200_000, 768, new ExponentRange(-60, 0));
    var job = new KMeans().createJob(createSeededParameters(2000, 30, 0), dataset);
    assertThat(Math.ceilDiv(job.estimateModelMemoryBytes(), 1 << 20)).isEqualTo(75);
  }

  /** A worker has 80% of its memory, less 48 MiB, for jobs. */
  @ParameterizedTest
  @CsvSource({"65536, 4096", "262144, 16384"})
  void fitsDocumentedModelsInTheirWorkers(int clusterCount, long workerMebibytes) {
    var dataset = new PointDataset(500_000_000, 768, new ExponentRange(-47, 1));
    var job = new KMeans().createJob(createSeededParameters(clusterCount, 30, 0), dataset);
    assertThat(job.estimateModelMemoryBytes() + 4 * job.estimateThreadMemoryBytes())
        .isLessThan(((workerMebibytes - 48) << 20) / 5 * 4);
  }

  @Test
  void decodesModelOfFormatVersion1() {
    // The version, the kind, the centroids, their order, the initial centroids and the round's
    // scalars.
    ByteBuffer encoded = ByteBuffer.allocate(56).order(ByteOrder.LITTLE_ENDIAN);
    encoded.putInt(1).putInt(1).putInt(2).putFloat(1).putFloat(7).putInt(1).putInt(0);
    encoded.putInt(2).putFloat(0).putFloat(9).putInt(3).putInt(0).putDouble(0.5);
    KMeansJob job =
        (KMeansJob) new KMeans().createJob(createSeededParameters(2, 30, 0), LINE.getDataset());

    KMeansModel.Lloyd model = (KMeansModel.Lloyd) job.decodeModel(encoded.flip());

    assertThat(model.centroids().getValues()).containsExactly(1, 7);
    assertThat(model.initialCentroids().getValues()).containsExactly(0, 9);
    assertThat(model.updateCount()).isEqualTo(3);
    assertThat(model.centroidShift()).isEqualTo(0.5);
  }

  @Test
  void cosineRejectsZeroPoint() {
    var parameters = new JobParameters(Map.of("k", "2", "metric", "cosine"), Map.of());
    assertThatThrownBy(() -> LINE.createRunner(parameters, 4).runToCompletion())
        .isInstanceOf(StaggerException.class)
        .hasMessageContaining("row 0 of the input");
  }

  @Test
  void cosineKeepsCentroidOfClusterWhoseSumIsZero() {
    var parameters =
        new JobParameters(
            Map.of("k", "1", "metric", "cosine"),
            Map.of("init", KMeansFixture.toBytes(new float[][] {{3, 4}})));
    KMeansFixture opposite = new KMeansFixture(new float[][] {{2, 0}, {-7, 0}});
    assertThat(getMatrix(opposite.createRunner(parameters, 2).runToCompletion(), "centroids"))
        .isEqualTo(new float[][] {{0.6f, 0.8f}});
  }

  @Test
  void rejectsInvalidInitialCentroids() {
    assertThatThrownBy(() -> LINE.createRunner(createParameters(new float[][] {{1, 2}}, 1), 4))
        .hasMessageContaining("1 centroids of 1 dimensions");
    float[][] nonFinite = {{1}, {Float.NaN}};
    assertThatThrownBy(() -> LINE.createRunner(createParameters(nonFinite, 1), 4))
        .hasMessageContaining("NaN at row 1, column 0");
  }

  @Test
  void seedsDependOnSeedButNotOnPartitioningOrKernel() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 3000, 5);
    float[][] expected = drawSeeds(fixture, 100, 1, 3000);

    assertThat(drawSeeds(fixture, 100, 1, 77)).isEqualTo(expected);
    assertThat(drawSeeds(fixture, 100, 2, 3000)).isNotEqualTo(expected);
    var runner = new RandomizedRunner(fixture, createSeededParameters(100, 0, 1), new Random(5));
    assertThat(getMatrix(runner.runToCompletion(), "centroids")).isEqualTo(expected);
  }

  @Test
  void seedingRepeatsItsSamplingRoundOnlyIfPartitionsDiffer() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.UNSTRUCTURED, 3000, 64);
    assertThat(countSamplingRounds(fixture, 500)).isEqualTo(2);

    Arrays.stream(fixture.points(), 0, 500).forEach(point -> point[0] += 1.2f);

    assertThat(countSamplingRounds(fixture, 3000)).isEqualTo(2);
    assertThat(countSamplingRounds(fixture, 500)).isEqualTo(3);
    // One more round fetches the coordinates of the accepted candidates.
    assertThat(countSeedingRounds(fixture, 3000)).isEqualTo(3);
    assertThat(countSeedingRounds(fixture, 500)).isEqualTo(4);
    assertThat(drawSeeds(fixture, 50, 1, 500)).isEqualTo(drawSeeds(fixture, 50, 1, 3000));
  }

  @Test
  void seedsFollowKMeansPlusPlusDistribution() {
    int trialCount = 6000;
    Map<List<Float>, Integer> counts = new HashMap<>();
    for (int seed = 0; seed < trialCount; seed++) {
      List<Float> seeds = Arrays.stream(drawSeeds(LINE, 3, seed, 4)).map(row -> row[0]).toList();
      counts.merge(seeds, 1, Integer::sum);
    }

    assertThat(counts).hasSize(24);
    counts.forEach((seeds, count) -> {
      double expected =
          trialCount / 4.0 * computeProbability(seeds, 1) * computeProbability(seeds, 2);
      assertThat((double) count).isCloseTo(expected, within(4 * Math.sqrt(expected)));
    });
  }

  @Test
  void seedingFindsSinglePointFarFromAllOthers() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 5000, 8);
    Arrays.fill(fixture.points()[1234], 1e4f);
    assertThat(Arrays.asList(drawSeeds(fixture, 3, 1, 1000))).contains(fixture.points()[1234]);
  }

  private static int countSeedingRounds(KMeansFixture fixture, int rowsPerPartition) {
    var runner = fixture.createRunner(createSeededParameters(50, 0, 1), rowsPerPartition);
    int roundCount = 0;
    for (; runner.getStatus().phase() == Phase.INITIALIZATION; roundCount++) {
      runner.runRound();
    }
    return roundCount;
  }

  /** Counts the rounds that sample candidates, and the one that fetches the first seed. */
  private static int countSamplingRounds(KMeansFixture fixture, int rowsPerPartition) {
    var job =
        (KMeansJob) new KMeans().createJob(createSeededParameters(50, 0, 1), fixture.getDataset());
    int roundCount = 1;
    for (KMeansModel model = job.createInitialModel(); model instanceof KMeansModel.Seeding; ) {
      roundCount += job.hasSingleShard(model) ? 1 : 0;
      model = fixture.runRound(job, model, rowsPerPartition);
    }
    return roundCount;
  }

  private static double computeProbability(List<Float> seeds, int index) {
    ToDoubleFunction<Float> weight =
        point ->
            seeds.stream()
                .limit(index)
                .mapToDouble(seed -> Math.pow(seed - point, 2))
                .min()
                .orElseThrow();
    return weight.applyAsDouble(seeds.get(index))
        / Arrays.stream(LINE.points()).map(row -> row[0]).mapToDouble(weight).sum();
  }

  private static float[][] drawSeeds(
      KMeansFixture fixture, int clusterCount, long seed, int rowsPerPartition) {
    JobParameters parameters = createSeededParameters(clusterCount, 0, seed);
    return getMatrix(
        fixture.createRunner(parameters, rowsPerPartition).runToCompletion(), "initial-centroids");
  }
}
