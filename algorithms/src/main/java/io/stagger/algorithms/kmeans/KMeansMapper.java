package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.algorithms.kmeans.search.PartitionSearch;
import io.stagger.algorithms.kmeans.search.PartitionSearch.Pruning;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Labels one partition, and updates the cluster sums from the labels that changed. */
final class KMeansMapper implements PartitionMapper<KMeansModel> {
  /** The key of the sum of squared distances. Other keys are clusters, or rows while seeding. */
  static final long INERTIA_KEY = -1;

  private final PointPartition partition;
  private final JobContext context;
  private final PointRows points;
  private final PartitionSearch search;
  private final int[] combinedLabels;
  private final long[] combinedInertia;
  private long[] inertia;

  /** Set while the last mapped model is one of seeding. */
  private @Nullable SeedSampler seedSampler;

  KMeansMapper(PointPartition partition, JobContext context) {
    this.partition = partition;
    points = new PointRows(partition, context.settings.metric(), "the input");
    this.context = context;
    search = new PartitionSearch(points, context.search);
    combinedLabels = new int[partition.rowCount()];
    Arrays.fill(combinedLabels, ClusterSumUpdater.NO_LABEL);
    combinedInertia = new long[context.inertiaFormat.getRowLength()];
    inertia = new long[combinedInertia.length];
  }

  @Override
  public void map(KMeansModel model) {
    switch (model) {
      case KMeansModel.Seeding seeding -> {
        if (seedSampler == null) {
          seedSampler = new SeedSampler(points, partition.firstRow(), context);
        }
        seedSampler.mapModel(seeding);
      }
      case KMeansModel.Lloyd lloyd -> mapLloyd(lloyd);
      case KMeansModel.Finished _ -> throw new IllegalArgumentException("the job is finished");
    }
  }

  private void mapLloyd(KMeansModel.Lloyd model) {
    seedSampler = null;
    search.updateLabels(model.centroids(), choosePruning(model));
    inertia =
        context.sumDistances(
            model.isLastRound()
                ? model.centroids().computeSquaredDistances(points, search.getLabels())
                : new double[0]);
  }

  /** Labels of round 0 refer to seeds, which are single points. */
  private Pruning choosePruning(KMeansModel.Lloyd model) {
    if (!context.settings.pruning()) {
      return Pruning.OFF;
    }
    return model.updateCount() < 2 ? Pruning.UNSORTED : Pruning.SORTED;
  }

  @Override
  public void combine(RowTable changes) {
    if (seedSampler != null) {
      changes.addAll(seedSampler.getSums(), 1);
      return;
    }

    if (!Arrays.equals(inertia, combinedInertia)) {
      changes.addRow(INERTIA_KEY, combinedInertia, -1);
      changes.addRow(INERTIA_KEY, inertia, 1);
      System.arraycopy(inertia, 0, combinedInertia, 0, inertia.length);
    }
    new ClusterSumUpdater(points, context.clusterFormat, changes)
        .moveRows(combinedLabels, search.getLabels());
  }

  @Override
  public boolean hasCache() {
    return true;
  }

  @Override
  public ByteBuffer encodeCache() {
    WordBuffer buffer = WordBuffer.allocate(combinedLabels.length + 2 * combinedInertia.length);
    buffer.putPackedInts(combinedLabels, getLabelBitCount());
    Arrays.stream(combinedInertia).forEach(buffer::putLong);
    return buffer.toBytes();
  }

  @Override
  public void restoreCache(ByteBuffer encoded) {
    WordBuffer buffer = new WordBuffer(encoded);
    buffer.getPackedInts(combinedLabels, getLabelBitCount());
    Arrays.setAll(combinedInertia, _ -> buffer.getLong());
    search.suggestLabels(combinedLabels);
  }

  /** Includes a sign bit for {@link ClusterSumUpdater#NO_LABEL}. */
  private int getLabelBitCount() {
    return Integer.SIZE + 1 - Integer.numberOfLeadingZeros(context.settings.clusterCount());
  }

  @Override
  public List<ResultPart> listResultParts() {
    return List.of(partition.createResultPart("assignments", search.getLabels()));
  }
}
