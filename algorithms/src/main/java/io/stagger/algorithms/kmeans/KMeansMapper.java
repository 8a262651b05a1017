package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.ClusterSumUpdater.NO_LABEL;

import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.encoding.PackedInts;
import io.stagger.algorithms.kmeans.search.PartitionSearch;
import io.stagger.algorithms.kmeans.search.PartitionSearch.Pruning;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Labels one partition, and updates the cluster sums from the labels that changed. */
final class KMeansMapper implements PartitionMapper<KMeansModel> {
  /** The key of the sum of squared distances. Other keys are clusters, or rows while seeding. */
  static final long INERTIA_KEY = -1;

  private static final long MAX_BOUND_BYTES = 48 << 20;

  /** Two labels, an entry of the search's row order, and a distance. */
  private static final long STATE_BYTES_PER_ROW = 3 * Integer.BYTES + Float.BYTES;

  private final PointPartition partition;
  private final JobContext context;
  private final PointRows points;

  /** The rows of the rounds before the last, or null if those are all rows. */
  private final RowSample.@Nullable Selection sample;

  private final PointRows sampledPoints;
  private final int[] combinedLabels;
  private final long[] combinedInertia;

  /** Null until it is needed, and after a last round that labels all rows without it. */
  private @Nullable PartitionSearch search;

  // The results of the last map.
  private int[] labels = new int[0];
  private float[] distances = new float[0];
  private long[] inertia;
  private boolean isLastRound;

  /** Set while the last mapped model is one of seeding. */
  private @Nullable SeedSampler seedSampler;

  KMeansMapper(PointPartition partition, JobContext context) {
    this.partition = partition;
    this.context = context;
    points = new PointRows(partition, context.settings.metric(), "the input");
    sample =
        context.sample.isComplete()
            ? null
            : context.sample.selectRows(partition.firstRow(), partition.rowCount());
    sampledPoints = sample == null ? points : points.selectRows(sample.rows());
    long normBytes = context.settings.metric() == Metric.COSINE ? Double.BYTES : 0;
    context.budget.reserveState(this, (STATE_BYTES_PER_ROW + normBytes) * partition.rowCount());
    combinedLabels = new int[partition.rowCount()];
    Arrays.fill(combinedLabels, NO_LABEL);
    combinedInertia = new long[context.inertiaFormat.getRowLength()];
    inertia = new long[combinedInertia.length];
  }

  @Override
  public void map(KMeansModel model) {
    switch (model) {
      case KMeansModel.Seeding seeding -> {
        if (seedSampler == null) {
          long firstIndex = sample == null ? partition.firstRow() : sample.firstIndex();
          seedSampler = new SeedSampler(sampledPoints, firstIndex, context);
          context.search.samplePoints(sampledPoints);
        }
        seedSampler.mapModel(seeding);
      }
      case KMeansModel.Lloyd lloyd -> mapLloyd(lloyd);
      case KMeansModel.Finished _ -> throw new IllegalArgumentException("the job is finished");
    }
  }

  @Override
  public void prepareNextMap(KMeansModel model) {
    if (model instanceof KMeansModel.Lloyd lloyd) {
      context.centroidCopier.prepareCopy(lloyd.centroids());
      if (choosePruning(lloyd) == Pruning.SORTED) {
        getSearch().renewExpiringBounds(lloyd.computeId(), lloyd.centroids());
      }
    } else if (model instanceof KMeansModel.Seeding seeding
        && seeding.centroids().getCount() > 0
        && !seeding.progress().isPilot()
        && context.settings.maxRounds() > 0) {
      // The rounds of the first seed and of a pilot are too short: the principal axes would delay
      // the next maps.
      getSearch().cachePanels();
    }
  }

  private void mapLloyd(KMeansModel.Lloyd model) {
    seedSampler = null;
    isLastRound = model.isLastRound();
    labels = findLabels(model);
    double[] exactDistances =
        isLastRound ? model.centroids().computeSquaredDistances(points, labels) : new double[0];
    inertia = context.sumDistances(exactDistances);
    distances = new float[context.settings.hasDistances() ? exactDistances.length : 0];
    for (int row = 0; row < distances.length; row++) {
      distances[row] = (float) exactDistances[row];
    }
  }

  private int[] findLabels(KMeansModel.Lloyd model) {
    if (model.isLastRound() && (sample != null || model.updateCount() == 0)) {
      search = null;
      return PartitionSearch.findLabelsOnce(
          points, context.search, model.computeId(), model.centroids());
    }
    getSearch().updateLabels(model.computeId(), model.centroids(), choosePruning(model));
    if (sample == null) {
      return getSearch().getLabels();
    }
    int[] allLabels = new int[partition.rowCount()];
    Arrays.fill(allLabels, NO_LABEL);
    for (int index = 0; index < sample.rows().length; index++) {
      allLabels[sample.rows()[index]] = getSearch().getLabels()[index];
    }
    return allLabels;
  }

  private PartitionSearch getSearch() {
    if (search == null) {
      search = new PartitionSearch(sampledPoints, context.search);
    }
    return search;
  }

  /** Labels of round 0 refer to seeds, which are single points, so they give a poor order. */
  private Pruning choosePruning(KMeansModel.Lloyd model) {
    // From a seed to its first mean, a centroid moves too far for any bound.
    boolean hasSeeds = model.updateCount() == 0 && context.settings.initialCentroids() == null;
    if (!context.settings.pruning() || hasSeeds) {
      return Pruning.OFF;
    }
    if (model.updateCount() == 1 && context.shape.sortsByLabel()) {
      return Pruning.PRESORTED;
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
    var updater = new ClusterSumUpdater(points, context.clusterFormat, changes);
    if (isLastRound) {
      // No mean follows, so nothing reads the coordinates' sums.
      updater.moveCounts(combinedLabels, labels);
    } else {
      updater.moveRows(combinedLabels, labels);
    }
  }

  @Override
  public boolean hasCache() {
    return true;
  }

  @Override
  public boolean clearCombinedSums() {
    Arrays.fill(combinedLabels, NO_LABEL);
    Arrays.fill(combinedInertia, 0);
    return true;
  }

  @Override
  public ByteBuffer encodeCache() {
    long boundBytes = getSearch().computeBoundBytes();
    boolean hasBounds = context.shape.transfersBounds() && boundBytes <= MAX_BOUND_BYTES;
    int byteCount =
        combinedLabels.length * Integer.BYTES
            + combinedInertia.length * Long.BYTES
            + (hasBounds ? (int) boundBytes : 0);
    ByteBuffer target = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    PackedInts.writeValues(combinedLabels, getLabelBitCount(), target);
    Arrays.stream(combinedInertia).forEach(target::putLong);
    if (hasBounds) {
      getSearch().writeBounds(target);
    }
    return target.flip();
  }

  @Override
  public void restoreCache(ByteBuffer encoded) {
    ByteBuffer source = encoded.slice().order(ByteOrder.LITTLE_ENDIAN);
    PackedInts.readValues(source, getLabelBitCount(), combinedLabels);
    Arrays.setAll(combinedInertia, _ -> source.getLong());
    getSearch()
        .suggestLabels(
            sample == null
                ? combinedLabels
                : Arrays.stream(sample.rows()).map(row -> combinedLabels[row]).toArray());
    if (source.hasRemaining()) {
      getSearch().readBounds(source);
    }
  }

  /** Includes a sign bit for {@link ClusterSumUpdater#NO_LABEL}. */
  private int getLabelBitCount() {
    return Integer.SIZE + 1 - Integer.numberOfLeadingZeros(context.settings.clusterCount());
  }

  @Override
  public List<ResultPart> listResultParts() {
    return context.settings.hasDistances()
        ? partition.createResultParts(
            "assignments", labels, new ResultPart.FloatColumn("distance", distances))
        : List.of(partition.createResultPart("assignments", labels));
  }
}
