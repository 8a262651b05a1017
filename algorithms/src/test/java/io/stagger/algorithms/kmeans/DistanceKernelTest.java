package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.points.PointPartition;
import io.stagger.generator.points.PointShape;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistanceKernelTest {
  private static final int COUNT = 32;

  /** The margin must also be small, or data far from the origin would fall back to float64. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 15, 16, 17, 127, 128, 769})
  void scoresEncloseReferenceDistanceTightly(int dimensionCount) {
    KMeansFixture fixture =
        KMeansFixture.generate(PointShape.FAR_FROM_ORIGIN, COUNT, dimensionCount);
    for (DistanceKernel kernel :
        List.of(DistanceKernel.createPreferred(), new ScalarDistanceKernel())) {
      CentroidIndex index = createIndex(fixture.points(), kernel);
      PointTile tile = new PointTile(dimensionCount);
      ScoreBatch batch = new ScoreBatch();
      batch.setColumnRange(0, COUNT);
      for (int row = 0; row < COUNT; row++) {
        tile.loadRow(0, fixture.splitPoints(COUNT).getFirst(), row, index);
        kernel.computeScores(tile, new int[ScoreBatch.ROW_CAPACITY], 0, 1, index, batch);
        for (int column = 0; column < COUNT; column++) {
          int centroid = index.groups.getCentroid(column);
          double distance = index.centroids.computeSquaredDistance(centroid, fixture.points()[row]);
          double margin = tile.margins[0] + index.margins[column];
          assertThat(distance - batch.scores[column]).isStrictlyBetween(0.0, 2 * margin);
          assertThat(margin).isLessThan(1e-3);
        }
      }
    }
  }

  @Test
  void transferredBoundsPruneNearlyAllGroupsWhenNoCentroidMoved() {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, 3000, 64);
    PointPartition partition = fixture.splitPoints(3000).getFirst();
    CentroidIndex index =
        createIndex(Arrays.copyOf(fixture.points(), 512), DistanceKernel.createPreferred());
    PartitionBounds bounds = new PartitionBounds(partition, index.groups.getCount());
    TileSearch search = new TileSearch(partition.dimensionCount());
    int[] labels = new int[partition.rowCount()];
    assertThat(bounds.updateLabels(index, labels, search)).isEqualTo(1);

    WordBuffer buffer = WordBuffer.allocate(bounds.getEncodedLength());
    bounds.writeTo(buffer);
    PartitionBounds received = new PartitionBounds(partition, index.groups.getCount());
    received.readFrom(new WordBuffer(buffer.toBytes()));
    assertThat(received.updateLabels(index, labels, search)).isLessThan(0.03);
  }

  private static CentroidIndex createIndex(float[][] rows, DistanceKernel kernel) {
    float[] values = new float[rows.length * rows[0].length];
    KMeansFixture.toBytes(rows).asFloatBuffer().get(values);
    Centroids centroids = new Centroids(values, rows[0].length);
    return new CentroidIndex(centroids, CentroidBisection.groupCentroids(centroids), 1, kernel);
  }
}
