package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.lang.foreign.MemorySegment;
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
  private final PartitionLabels labels;
  private final int[] combinedLabels;
  private final long[] combinedInertia;
  private long[] inertia;
  private @Nullable Long combinedFingerprint;

  /** Set while the last mapped model is one of seeding. */
  private @Nullable SeedSampler seedSampler;

  private final PointPartition points;

  KMeansMapper(PointPartition partition, JobContext context) {
    this.partition = partition;
    points = context.settings.metric() == Metric.COSINE ? normalizeRows(partition) : partition;
    this.context = context;
    labels = new PartitionLabels(points, context);
    combinedLabels = new int[partition.rowCount()];
    Arrays.fill(combinedLabels, ClusterSumUpdater.NO_LABEL);
    combinedInertia = new long[context.inertiaFormat.getRowLength()];
    inertia = new long[combinedInertia.length];
  }

  private static PointPartition normalizeRows(PointPartition partition) {
    PointRows rows = new PointRows(partition, Metric.COSINE, "the input");
    float[] values = new float[partition.rowCount() * partition.dimensionCount()];
    for (int row = 0; row < partition.rowCount(); row++) {
      rows.copyRow(row, values, row * partition.dimensionCount());
    }
    return new PointPartition(
        partition.firstRow(),
        partition.rowCount(),
        partition.dimensionCount(),
        MemorySegment.ofArray(values));
  }

  @Override
  public void map(KMeansModel model) {
    switch (model) {
      case KMeansModel.Seeding seeding -> {
        if (seedSampler == null) {
          seedSampler = new SeedSampler(points, context, labels);
        }
        seedSampler.mapModel(seeding);
      }
      case KMeansModel.Lloyd lloyd -> mapLloyd(lloyd);
      case KMeansModel.Finished _ -> throw new IllegalArgumentException("the job is finished");
    }
  }

  private void mapLloyd(KMeansModel.Lloyd model) {
    seedSampler = null;
    if (model.prunes()) {
      labels.updateWithPruning(model);
    } else {
      labels.updateWithoutPruning(model.index());
    }
    inertia =
        context.sumDistances(
            model.isLastRound()
                ? labels.computeSquaredDistances(model.index().centroids)
                : new double[0]);
  }

  @Override
  public void combine(RowTable changes) {
    if (seedSampler != null) {
      changes.addAll(seedSampler.getSums(), 1);
      return;
    }
    combinedFingerprint = labels.getFingerprint();
    if (!Arrays.equals(inertia, combinedInertia)) {
      changes.addRow(INERTIA_KEY, combinedInertia, -1);
      changes.addRow(INERTIA_KEY, inertia, 1);
      System.arraycopy(inertia, 0, combinedInertia, 0, inertia.length);
    }
    int[] mappedLabels = labels.getLabels();
    new ClusterSumUpdater(points, context.clusterFormat, changes)
        .moveRows(combinedLabels, mappedLabels);
    System.arraycopy(mappedLabels, 0, combinedLabels, 0, mappedLabels.length);
  }

  @Override
  public boolean hasCache() {
    return true;
  }

  @Override
  public ByteBuffer encodeCache() {
    WordBuffer buffer = encodeCombinedSums(labels.getEncodedLength());
    labels.writeTo(buffer, combinedFingerprint);
    return buffer.toBytes();
  }

  @Override
  public ByteBuffer encodeMinimalCache() {
    return encodeCombinedSums(0).toBytes();
  }

  private WordBuffer encodeCombinedSums(int extraWordCount) {
    WordBuffer buffer =
        WordBuffer.allocate(combinedLabels.length + 2 * combinedInertia.length + extraWordCount);
    buffer.putPackedInts(combinedLabels, getLabelBitCount());
    Arrays.stream(combinedInertia).forEach(buffer::putLong);
    return buffer;
  }

  @Override
  public void restoreCache(ByteBuffer encoded) {
    WordBuffer buffer = new WordBuffer(encoded);
    buffer.getPackedInts(combinedLabels, getLabelBitCount());
    Arrays.setAll(combinedInertia, _ -> buffer.getLong());
    combinedFingerprint = null;
    if (buffer.hasRemaining()) {
      labels.readFrom(buffer);
      combinedFingerprint = labels.getFingerprint();
    } else {
      labels.suggestLabels(combinedLabels);
    }
  }

  /** Includes a sign bit for {@link ClusterSumUpdater#NO_LABEL}. */
  private int getLabelBitCount() {
    return Integer.SIZE + 1 - Integer.numberOfLeadingZeros(context.settings.clusterCount());
  }

  @Override
  public List<ResultPart> listResultParts() {
    return List.of(partition.createResultPart("assignments", labels.getLabels()));
  }
}
