package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.PanelEncoder;
import io.stagger.algorithms.kmeans.kernel.Projection;
import java.nio.FloatBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * What searches share on a worker. They may have up to {@code centroidCount} centroids, and must
 * all have that many if one of them prunes. Thread-safe.
 */
public final class SearchContext {
  /** The recovery of a slice maps the previous model, between maps of the current one. */
  public static final int MAX_INDEX_COUNT = 2;

  /** Neighboring rows are often related. */
  private static final int ROWS_PER_SAMPLED_POINT = 16;

  private static final int ORIGIN_GROUP_COUNT = 15;
  private static final int ORIGIN_GROUP_SIZE = 16;

  final SearchShape shape;
  final DistanceEstimator estimator;
  final Multiplier fastestMultiplier;
  final Multiplier floatMultiplier;
  final CacheBudget budget;

  /** The unscaled point that coordinates are relative to. The first search chooses it. */
  private final float[] origin;

  private boolean hasOrigin;

  /** Chosen once, for {@link #fastestMultiplier}. */
  private @Nullable Projection projection;

  private volatile boolean isProjectionChosen;
  private final Queue<float[]> sampledPoints = new LinkedBlockingQueue<>();

  /** The most recently used first. */
  private final Deque<CentroidIndex> indexes = new ArrayDeque<>();

  private final Deque<SearchScratch> idleScratch = new ArrayDeque<>();

  public SearchContext(
      int centroidCount,
      DistanceEstimator estimator,
      Multiplier fastestMultiplier,
      CacheBudget budget) {
    shape = new SearchShape(centroidCount, estimator.dimensionCount());
    this.estimator = estimator;
    this.fastestMultiplier = fastestMultiplier;
    this.budget = budget;
    origin = new float[estimator.dimensionCount()];
    floatMultiplier =
        fastestMultiplier.isCoarse() ? Multiplier.createFloat(origin.length) : fastestMultiplier;
  }

  /** Frees the indexes and the scratch memory that no search is using. */
  public synchronized void releaseMemory() {
    indexes.clear();
    idleScratch.clear();
  }

  /**
   * Computes the index of a pruned search, together with the other threads that call this. Does
   * nothing before the first search, which may have to start with an earlier model.
   */
  public void prepareIndex(long modelId, Centroids centroids) {
    CentroidIndex index;
    synchronized (this) {
      if (indexes.isEmpty()) {
        return;
      }
      index = acquireIndex(modelId, centroids, true);
    }
    SearchScratch scratch = acquireScratch();
    index.getEncoding(
        fastestMultiplier,
        hasRemainders(fastestMultiplier),
        findProjection(fastestMultiplier),
        scratch.encoder());
    index.getDrifts();
    releaseScratch(scratch);
    releaseIndex(index);
  }

  boolean hasRemainders(Multiplier multiplier) {
    return multiplier.hasRemainder() && shape.hasRemainders();
  }

  /** A new index that {@code hasHistory} continues the drifts of the latest earlier model. */
  synchronized CentroidIndex acquireIndex(
      long modelId, Centroids centroids, boolean hasHistory, PointRows rows) {
    chooseOrigin(rows);
    return acquireIndex(modelId, centroids, hasHistory);
  }

  private CentroidIndex acquireIndex(long modelId, Centroids centroids, boolean hasHistory) {
    CentroidIndex index =
        indexes.stream().filter(cached -> cached.modelId == modelId).findAny().orElse(null);
    if (index != null) {
      indexes.remove(index);
    } else {
      chooseProjection(centroids);
      CentroidIndex previous =
          indexes.stream()
              .filter(cached -> cached.modelId < modelId)
              .max(Comparator.comparingLong(cached -> cached.modelId))
              .orElse(indexes.peekFirst());
      EncodedCentroids retired = null;
      if (indexes.size() == MAX_INDEX_COUNT) {
        CentroidIndex evicted =
            indexes.getLast().equals(previous) ? indexes.removeFirst() : indexes.removeLast();
        retired = evicted.userCount == 0 ? evicted.retireEncoding(fastestMultiplier) : null;
      }
      index =
          new CentroidIndex(
              modelId, centroids, hasHistory ? previous : null, retired, origin, estimator);
    }
    indexes.addFirst(index);
    index.userCount++;
    return index;
  }

  /** Offers some of {@code rows} for the principal axes, until those are chosen. */
  public void samplePoints(PointRows rows) {
    for (int row = 0; row < rows.getRowCount() && needsPoints(); row += ROWS_PER_SAMPLED_POINT) {
      float[] point = new float[origin.length];
      rows.copyRow(row, point, 0);
      sampledPoints.add(point);
    }
  }

  /**
   * Chooses the origin and the projection before the first index. Returns false, and chooses
   * nothing, if too few points are sampled for principal axes.
   */
  synchronized boolean chooseEncoding(PointRows rows) {
    if (isProjectionChosen) {
      return true;
    }
    List<float[]> points = List.copyOf(sampledPoints);
    if (new SearchShape(points.size(), origin.length).getPrefixLength() == 0) {
      return false;
    }
    FloatBuffer values = FloatBuffer.allocate(points.size() * origin.length);
    points.forEach(values::put);
    chooseOrigin(rows);
    chooseProjection(new Centroids(values.array(), origin.length));
    return true;
  }

  /** Never samples more points than there are centroids, for which the memory estimate has room. */
  private boolean needsPoints() {
    return !isProjectionChosen
        && shape.getPrefixLength() > 0
        && sampledPoints.size() < Math.min(PrincipalAxes.MAX_SAMPLE_SIZE, shape.centroidCount());
  }

  /** Requires an earlier call of {@link #acquireIndex} or {@link #chooseEncoding}. */
  synchronized @Nullable Projection findProjection(Multiplier multiplier) {
    return multiplier.equals(fastestMultiplier) ? projection : null;
  }

  synchronized void releaseIndex(CentroidIndex index) {
    index.userCount--;
  }

  synchronized SearchScratch acquireScratch(PointRows rows) {
    chooseOrigin(rows);
    return acquireScratch();
  }

  private synchronized SearchScratch acquireScratch() {
    if (!idleScratch.isEmpty()) {
      return idleScratch.pop();
    }
    float[] scaledOrigin = new float[origin.length];
    for (int dimension = 0; dimension < origin.length; dimension++) {
      scaledOrigin[dimension] = origin[dimension] * estimator.scale();
    }
    return new SearchScratch(
        new GroupScreen(shape.centroidCount(), origin.length),
        new PanelEncoder(estimator.scale(), scaledOrigin),
        new NearestCentroids(estimator),
        new float[origin.length]);
  }

  synchronized void releaseScratch(SearchScratch scratch) {
    idleScratch.push(scratch);
  }

  private void chooseProjection(Centroids centroids) {
    int length = new SearchShape(centroids.getCount(), origin.length).getPrefixLength();
    if (!isProjectionChosen && length > 0) {
      projection =
          PrincipalAxes.findAxes(centroids, origin, length - 1)
              .map(axes -> new Projection(axes, fastestMultiplier))
              .orElse(null);
    }
    isProjectionChosen = true;
    sampledPoints.clear();
  }

  /** Takes the median of several sample means, which a few outliers cannot move. */
  private void chooseOrigin(PointRows rows) {
    if (hasOrigin) {
      return;
    }
    hasOrigin = true;
    int sampleSize = ORIGIN_GROUP_COUNT * ORIGIN_GROUP_SIZE;
    double[][] sums = new double[origin.length][ORIGIN_GROUP_COUNT];
    float[] point = new float[origin.length];
    for (int index = 0; index < sampleSize; index++) {
      rows.copyRow((int) ((long) index * rows.getRowCount() / sampleSize), point, 0);
      for (int dimension = 0; dimension < origin.length; dimension++) {
        sums[dimension][index % ORIGIN_GROUP_COUNT] += point[dimension];
      }
    }
    for (int dimension = 0; dimension < origin.length; dimension++) {
      Arrays.sort(sums[dimension]);
      origin[dimension] = (float) (sums[dimension][ORIGIN_GROUP_COUNT / 2] / ORIGIN_GROUP_SIZE);
    }
  }
}
