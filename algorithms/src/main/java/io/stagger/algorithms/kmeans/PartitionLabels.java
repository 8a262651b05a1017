package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.CentroidDrift;
import io.stagger.algorithms.kmeans.centroids.CentroidGroups;
import io.stagger.algorithms.kmeans.centroids.CentroidHistory.Version;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.algorithms.kmeans.search.PanelBounds;
import io.stagger.algorithms.kmeans.search.PartitionBounds;
import io.stagger.algorithms.kmeans.search.RowBounds;
import io.stagger.api.points.PointPartition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The labels of one partition. Decides when its bounds are reused, rebuilt or not kept at all. */
final class PartitionLabels {
  /** A search that computes a larger share of all scores is slower than one without bounds. */
  private static final double BREAK_EVEN_SHARE = 0.9;

  /** The first few rounds prune little on any data, so they must not turn pruning off. */
  private static final int MAX_UNPROFITABLE_SEARCH_COUNT = 3;

  private final PointPartition partition;
  private final JobContext context;
  private final int[] labels;

  /** Null while pruning is off. */
  private @Nullable PartitionBounds bounds;

  /** Identifies the centroids that the bounds refer to, or those of the last unpruned search. */
  private @Nullable Long fingerprint;

  private int unprofitableSearchCount;

  /** Pruning is off until the mean drift of the groups falls below this. */
  private double maxProfitableDrift = Double.POSITIVE_INFINITY;

  PartitionLabels(PointPartition partition, JobContext context) {
    this.partition = partition;
    this.context = context;
    labels = new int[partition.rowCount()];
  }

  /** Returns the labels without copying them. */
  int[] getLabels() {
    return labels;
  }

  @Nullable Long getFingerprint() {
    return fingerprint;
  }

  /** Starts the next search from {@code hints}, unless usable bounds refer to the own labels. */
  void suggestLabels(int[] hints) {
    if (findVersion(fingerprint) == null) {
      // The version may reenter the history, but the bounds do not hold for other labels.
      fingerprint = null;
      Arrays.setAll(labels, row -> Math.max(0, hints[row]));
    }
  }

  /** Returns each row's squared distance to its centroid, by the reference rule. */
  double[] computeSquaredDistances(Centroids centroids) {
    return centroids.computeSquaredDistances(partition, labels);
  }

  void updateWithoutPruning(CentroidIndex index) {
    bounds = null;
    fingerprint = null;
    if (index.centroids.getCount() == 1) {
      Arrays.fill(labels, 0);
      return;
    }
    context.runSearch(scratch -> scratch.rowSearch().labelRows(partition, index, labels));
  }

  void updateWithPruning(KMeansModel.Lloyd model) {
    CentroidIndex index = model.index();
    PartitionBounds validBounds = prepareBounds(index);
    if (validBounds == null) {
      updateWithoutPruning(index);
    } else {
      context.runSearch(scratch -> {
        double share = validBounds.updateLabels(index, labels, scratch);
        // Panel bounds stay, so that no index encodes its centroids both as rows and as columns.
        boolean isProfitable = share < BREAK_EVEN_SHARE || validBounds instanceof PanelBounds;
        unprofitableSearchCount = isProfitable ? 0 : unprofitableSearchCount + 1;
      });
    }
    bounds = validBounds;
    fingerprint = model.fingerprint();
  }

  /** Returns bounds that are valid for {@code index}, or null if pruning would not pay. */
  private @Nullable PartitionBounds prepareBounds(CentroidIndex index) {
    Version cached = findVersion(fingerprint);
    if (cached != null && cached.groups().hasSameOrder(index.groups)) {
      CentroidDrift drift = index.getDrift(cached.centroids());
      if (unprofitableSearchCount > MAX_UNPROFITABLE_SEARCH_COUNT) {
        unprofitableSearchCount = 0;
        maxProfitableDrift = drift.computeGroupMean() / 2;
        return null;
      }
      if (bounds != null) {
        bounds.loosenBounds(drift, labels);
        return bounds;
      }
      if (drift.computeGroupMean() >= maxProfitableDrift) {
        return null;
      }
    }
    unprofitableSearchCount = 0;
    PartitionBounds cleared = reuseOrCreateBounds(index.groups);
    cleared.clearBounds();
    return cleared;
  }

  /** Returns bounds of the kind that {@code groups} select on every worker. */
  private PartitionBounds reuseOrCreateBounds(CentroidGroups groups) {
    int centroidCount = groups.getOrder().length;
    if (groups.isInIndexOrder()
        && PanelBounds.supportsShape(centroidCount, partition.dimensionCount())) {
      return bounds instanceof PanelBounds existing
          ? existing
          : new PanelBounds(partition, centroidCount, context.kernel);
    }
    return bounds instanceof RowBounds existing
        ? existing
        : new RowBounds(partition, groups.getCount());
  }

  int getEncodedLength() {
    return labels.length + (bounds == null ? 0 : 2 + bounds.getEncodedLength());
  }

  /**
   * Encodes the labels, and bounds that refer to the centroids with {@code sharedFingerprint}. The
   * last search may have used provisional centroids, which the receiver does not know.
   */
  void writeTo(WordBuffer buffer, @Nullable Long sharedFingerprint) {
    buffer.putInts(labels);
    Version cached = findVersion(fingerprint);
    Version shared = findVersion(sharedFingerprint);
    if (bounds == null
        || cached == null
        || shared == null
        || !cached.groups().hasSameOrder(shared.groups())) {
      return;
    }
    if (cached.fingerprint() != shared.fingerprint()) {
      bounds.loosenBounds(
          CentroidDrift.measure(
              cached.centroids(), shared.centroids(), shared.groups(), context.scale),
          labels);
      fingerprint = sharedFingerprint;
    }
    buffer.putLong(shared.fingerprint());
    bounds.writeTo(buffer);
  }

  /**
   * Reads the rest of {@code buffer}. Skips the bounds if their centroids are not in the history.
   */
  void readFrom(WordBuffer buffer) {
    buffer.getInts(labels);
    Version version = buffer.hasRemaining() ? findVersion(buffer.getLong()) : null;
    if (version == null) {
      fingerprint = null;
      return;
    }
    bounds = reuseOrCreateBounds(version.groups());
    bounds.readFrom(buffer);
    fingerprint = version.fingerprint();
  }

  private @Nullable Version findVersion(@Nullable Long key) {
    return key == null ? null : context.history.findVersion(key);
  }
}
