package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.centroids.CentroidDrift;
import io.stagger.algorithms.kmeans.centroids.CentroidGroups;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.algorithms.kmeans.kernel.ScalarDistanceKernel;
import io.stagger.algorithms.kmeans.search.PanelBounds;
import io.stagger.algorithms.kmeans.search.PartitionBounds;
import io.stagger.algorithms.kmeans.search.RowBounds;
import io.stagger.algorithms.kmeans.search.SearchScratch;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LloydReference;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class PartitionBoundsTest {
  private static final DistanceKernel KERNEL = DistanceKernel.createPreferred();

  /** Unlike Lloyd's updates, these make centroids jump, merge and separate in any round. */
  @ParameterizedTest
  @MethodSource("io.stagger.algorithms.kmeans.KMeansExactnessTest#listSeeds")
  void labelsAreExactAfterArbitraryCentroidUpdates(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<Distribution> distributions = List.of(Distribution.values());
    Distribution distribution = distributions.get(seed % distributions.size());
    int dimensionCount = 1 + random.nextInt(random.nextBoolean() ? 4 : 70);
    float[][] points = new float[1 + random.nextInt(300)][];
    Arrays.setAll(points, _ -> distribution.samplePoint(dimensionCount, random));
    float[][] rows = new float[1 + random.nextInt(random.nextBoolean() ? 20 : 250)][];
    Arrays.setAll(rows, _ -> points[random.nextInt(points.length)].clone());
    KMeansFixture fixture = new KMeansFixture(points);
    PointPartition partition = fixture.splitPoints(points.length).getFirst();
    DistanceKernel kernel = random.nextInt(4) == 0 ? new ScalarDistanceKernel() : KERNEL;
    float scale =
        new JobContext(
                new KMeansSettings(1, 1, 0, true, Metric.EUCLIDEAN, null),
                fixture.getDataset(),
                kernel)
            .scale;
    Centroids previous = KMeansFixture.createCentroids(rows);
    CentroidGroups groups = CentroidGroups.groupInIndexOrder(previous);
    PartitionBounds bounds = createBounds(random.nextInt(4) > 0, partition, groups, kernel);
    SearchScratch scratch = SearchScratch.create(kernel, dimensionCount);
    int[] labels = new int[points.length];

    for (int round = 0; round < 20; round++) {
      if (round == 0 || random.nextInt(4) > 0) {
        bounds.updateLabels(new CentroidIndex(previous, groups, scale, kernel), labels, scratch);
        assertThat(labels)
            .as("round %d", round)
            .isEqualTo(LloydReference.computeClustering(points, rows, 0).labels());
      }
      moveCentroids(rows, points, random);
      Centroids next = KMeansFixture.createCentroids(rows);
      bounds.loosenBounds(CentroidDrift.measure(previous, next, groups, scale), labels);
      previous = next;
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 2"})
  void transferredBoundsPruneNearlyEverythingWhenNoCentroidMoved(
      boolean usesPanels, int searchCount) {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 3000, 64);
    PointPartition partition = fixture.splitPoints(3000).getFirst();
    CentroidIndex index = KMeansFixture.createIndex(Arrays.copyOf(fixture.points(), 512), KERNEL);
    PartitionBounds bounds = createBounds(usesPanels, partition, index.groups, KERNEL);
    SearchScratch scratch = SearchScratch.create(KERNEL, partition.dimensionCount());
    int[] labels = new int[partition.rowCount()];
    assertThat(bounds.updateLabels(index, labels, scratch)).isEqualTo(1);
    for (int search = 1; search < searchCount; search++) {
      bounds.updateLabels(index, labels, scratch);
    }

    WordBuffer buffer = WordBuffer.allocate(bounds.getEncodedLength());
    bounds.writeTo(buffer);
    PartitionBounds received = createBounds(usesPanels, partition, index.groups, KERNEL);
    received.readFrom(new WordBuffer(buffer.toBytes()));
    assertThat(received.updateLabels(index, labels, scratch)).isLessThan(0.03);
  }

  @Test
  void rowSearchFollowsPanelSearchWithMoreCentroidsThanTileRows() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 1200, 128);
    PointPartition partition = fixture.splitPoints(1200).getFirst();
    float[][] centroids = Arrays.copyOf(fixture.points(), 600);
    CentroidIndex index = KMeansFixture.createIndex(centroids, KERNEL);
    SearchScratch scratch = SearchScratch.create(KERNEL, partition.dimensionCount());
    int[] panelLabels = new int[partition.rowCount()];
    int[] rowLabels = new int[partition.rowCount()];

    createBounds(true, partition, index.groups, KERNEL).updateLabels(index, panelLabels, scratch);
    scratch.rowSearch().labelRows(partition, index, rowLabels);

    assertThat(rowLabels)
        .isEqualTo(panelLabels)
        .isEqualTo(LloydReference.computeClustering(fixture.points(), centroids, 0).labels());
  }

  @Test
  void seededRunSelectsPanelBoundsAndWarmStartKeepsGroups() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 4000, 64);
    JobParameters seeded = KMeansFixture.createSeededParameters(256, 6, 1);
    float[][] centroids =
        KMeansFixture.getMatrix(fixture.createRunner(seeded, 4000).runToCompletion(), "centroids");
    JobParameters warmStart = KMeansFixture.createParameters(centroids, 6);

    assertThat(computeGroupsAfterTwoUpdates(fixture, seeded).isInIndexOrder()).isTrue();
    assertThat(computeGroupsAfterTwoUpdates(fixture, warmStart).isInIndexOrder()).isFalse();
  }

  private static CentroidGroups computeGroupsAfterTwoUpdates(
      KMeansFixture fixture, JobParameters parameters) {
    PointDataset dataset = fixture.getDataset();
    KMeansJob job = new KMeansJob(KMeansSettings.parse(parameters, dataset), dataset, KERNEL);
    PointPartition partition = fixture.splitPoints(fixture.points().length).getFirst();
    KMeansModel model = job.createInitialModel();
    while (!(model instanceof KMeansModel.Lloyd round && round.updateCount() == 2)) {
      PartitionMapper<KMeansModel> mapper = job.createMapper(partition);
      RowTable sums = new RowTable();
      mapper.map(model);
      mapper.combine(sums);
      model = job.reduceGlobal(model, sums);
    }
    return round.index().groups;
  }

  private static PartitionBounds createBounds(
      boolean usesPanels, PointPartition partition, CentroidGroups groups, DistanceKernel kernel) {
    return usesPanels
        ? new PanelBounds(partition, groups.getOrder().length, kernel)
        : new RowBounds(partition, groups.getCount());
  }

  private static void moveCentroids(float[][] rows, float[][] points, Random random) {
    double maxWeight = Math.pow(10, -random.nextInt(4));
    double jumpProbability = random.nextInt(3) * 0.05;
    for (float[] row : rows) {
      boolean jumps = random.nextDouble() < jumpProbability;
      float[][] targets = random.nextBoolean() ? rows : points;
      float[] target = targets[random.nextInt(targets.length)];
      double weight = jumps ? 1 : random.nextInt(2) * random.nextDouble(maxWeight);
      for (int dimension = 0; dimension < row.length; dimension++) {
        row[dimension] = (float) ((1 - weight) * row[dimension] + weight * target[dimension]);
      }
    }
  }
}
