package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.search.CacheBudget;
import io.stagger.algorithms.kmeans.search.PartitionSearch;
import io.stagger.algorithms.kmeans.search.PartitionSearch.Pruning;
import io.stagger.api.points.PointPartition;
import io.stagger.generator.points.PointShape;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Caches beyond the budget fill a worker's heap, which then mostly collects garbage. */
class CacheBudgetTest {
  private static final int POINT_COUNT = 20_000;
  private static final int DIMENSION_COUNT = 2;

  private final Multiplier multiplier = Multiplier.createPortable(DIMENSION_COUNT);

  /** Keeps the state of the points reachable. */
  private final List<KMeansMapper> mappers = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"16, false", "32, true"})
  void cachesGetOnlyWhatTheStateOfThePointsLeaves(long budgetBytesPerPoint, boolean keepsBounds) {
    KMeansFixture fixture = KMeansFixture.generate(PointShape.TOPICS, POINT_COUNT, DIMENSION_COUNT);
    float[][] centroids = Arrays.copyOf(fixture.points(), 200);
    var context =
        new JobContext(
            KMeansSettings.parse(
                KMeansFixture.createParameters(centroids, 5), fixture.getDataset()),
            fixture.getDataset(),
            multiplier,
            _ -> new CacheBudget(budgetBytesPerPoint * POINT_COUNT, 0));
    List<PointPartition> partitions = fixture.splitPoints(POINT_COUNT / 20);
    partitions.forEach(partition -> mappers.add(new KMeansMapper(partition, context)));
    var search =
        new PartitionSearch(
            new PointRows(partitions.getFirst(), Metric.EUCLIDEAN, "the input"), context.search);

    search.updateLabels(1, KMeansFixture.createCentroids(centroids), Pruning.SORTED);

    ByteBuffer bounds = ByteBuffer.allocate((int) search.computeBoundBytes());
    search.writeBounds(bounds);
    assertThat(bounds.position() > 0).isEqualTo(keepsBounds);
  }

  @Test
  void estimateOfAPanelIncludesItsObjects() {
    Panel[] panels = new Panel[1000];
    Arrays.setAll(panels, _ -> new Panel(multiplier, false));
    long startBytes = getAllocatedBytes();

    Arrays.setAll(panels, _ -> new Panel(multiplier, false));

    assertThat(getAllocatedBytes() - startBytes)
        .isLessThanOrEqualTo(panels.length * Panel.estimateBytes(multiplier, false, null));
  }

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
