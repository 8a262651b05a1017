package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.search.CacheBudget;
import io.stagger.algorithms.kmeans.search.SearchContext;
import io.stagger.algorithms.kmeans.search.SearchShape;
import io.stagger.api.exact.ExactSumFormat;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import java.util.function.LongFunction;

/** What all mappers and models of one job share on one worker. Thread-safe. */
final class JobContext {
  /** Scaled coordinates are below 2 to this power, so no score overflows. */
  private static final int SCALED_MAX_EXPONENT = 50;

  /** Bounds log2 of a squared distance over the largest squared coordinate: 4 x 2^14 terms. */
  private static final int DISTANCE_HEADROOM_BITS = 17;

  private static final int MIN_FLOAT16_EXPONENT = -24;

  final KMeansSettings settings;
  final PointDataset dataset;
  final RowSample sample;
  final SearchShape shape;
  private final DistanceEstimator estimator;

  /** For Lloyd rounds. */
  final SearchContext search;

  /** For seeding rounds, whose centroid count varies. */
  final SearchContext seedingSearch;

  /** A cluster's row of sums has this format, followed by its point count. */
  final ExactSumFormat clusterFormat;

  /** The format of the sum of squared distances. */
  final ExactSumFormat inertiaFormat;

  final CentroidCopier centroidCopier = new CentroidCopier();

  final CacheBudget budget;

  private final Multiplier multiplier;

  JobContext(
      KMeansSettings settings,
      PointDataset dataset,
      Multiplier multiplier,
      LongFunction<CacheBudget> budgetFactory) {
    this.settings = settings;
    this.dataset = dataset;
    this.multiplier = multiplier;
    shape = new SearchShape(settings.clusterCount(), dataset.dimensionCount());
    long sampleCount = (long) settings.samplePerCluster() * settings.clusterCount();
    sample =
        new RowSample(
            dataset.pointCount(),
            sampleCount == 0 ? dataset.pointCount() : Math.min(sampleCount, dataset.pointCount()),
            settings.seed());

    ExponentRange pointRange =
        settings.metric() == Metric.COSINE ? computeUnitRange(dataset) : dataset.exponentRange();
    ExponentRange range = pointRange;
    if (settings.initialCentroids() != null) {
      float[] values = settings.applyMetric(settings.initialCentroids()).getValues();
      range = range.union(ExponentRange.of(values, 0, values.length));
    }
    if (range.equals(ExponentRange.EMPTY)) {
      range = new ExponentRange(0, 1);
    }
    float scale =
        Math.scalb(1f, Math.min(Float.MAX_EXPONENT, SCALED_MAX_EXPONENT - range.maxExponent()));
    estimator = new DistanceEstimator(dataset.dimensionCount(), scale);
    // The range of float16 values includes 13 low bits that only their float32 form has.
    ExponentRange sumRange =
        dataset.isFloat16() && settings.metric() == Metric.EUCLIDEAN
            ? new ExponentRange(
                Math.max(pointRange.minExponent(), MIN_FLOAT16_EXPONENT), pointRange.maxExponent())
            : pointRange;
    clusterFormat = new ExactSumFormat(dataset.dimensionCount(), sumRange, dataset.pointCount());
    budget = budgetFactory.apply(MemoryEstimate.computeModelBytes(shape, clusterFormat));
    search = createSearchContext(settings.clusterCount());
    seedingSearch = createSearchContext(settings.clusterCount());
    inertiaFormat =
        new ExactSumFormat(
            1,
            new ExponentRange(
                2 * range.minExponent(), 2 * range.maxExponent() + DISTANCE_HEADROOM_BITS),
            dataset.pointCount());
  }

  /**
   * Covers the normalized points. A norm is at most 2^shift, and the dataset's minimum exponent is
   * that of the last float32 digit of its smallest value.
   */
  private static ExponentRange computeUnitRange(PointDataset dataset) {
    ExponentRange range = dataset.exponentRange();
    int dimensionBits = Integer.SIZE - Integer.numberOfLeadingZeros(dataset.dimensionCount() - 1);
    int shift = Math.max(0, range.maxExponent() + Math.ceilDiv(dimensionBits, 2));
    return new ExponentRange(
        Math.clamp(range.minExponent() - (long) shift, ExponentRange.FLOAT32.minExponent(), 0), 1);
  }

  /** Returns the sum of {@code squaredDistances} in {@link #inertiaFormat}. */
  long[] sumDistances(double[] squaredDistances) {
    long[] sum = new long[inertiaFormat.getRowLength()];
    for (double distance : squaredDistances) {
      inertiaFormat.addTerm(sum, 0, distance);
    }
    return sum;
  }

  SearchContext createSearchContext(int centroidCount) {
    return new SearchContext(centroidCount, estimator, multiplier, budget);
  }
}
