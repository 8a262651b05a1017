package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.search.SeedSearch;
import java.nio.FloatBuffer;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;

/**
 * How far the events before one horizon have been replayed; see {@link SeedSelector}. Many events
 * are divided into <em>intervals</em> of time, one for each round. The partitions compare an
 * interval's candidates with the seeds of the earlier intervals, which spreads most of the work
 * over the cluster. The seeds do not depend on the intervals.
 *
 * @param eventsPerInterval the expected number of first events in an interval
 * @param startTime the start of the next interval
 * @param batches the seeds that have been accepted, in order, without the {@code tail}
 * @param tail the accepted seeds after the last full batch of {@link SeedSearch}
 * @param rejections by row, the rejected candidates that have another event before the horizon
 */
record SeedProgress(
    int eventsPerInterval,
    double startTime,
    List<SeedBatches> batches,
    Centroids tail,
    NavigableMap<Long, Rejection> rejections) {
  /**
   * Every worker compares the events of an interval with each other. This many products of their
   * coordinates take about as long as another round.
   */
  private static final double PRODUCTS_PER_INTERVAL = 3e11;

  /** The next event of a candidate that has been rejected {@code count} times. */
  record Rejection(double time, double weight, int count) {}

  static SeedProgress createFirst(int dimensionCount) {
    return createFirst((int) Math.sqrt(PRODUCTS_PER_INTERVAL / dimensionCount), dimensionCount);
  }

  static SeedProgress createFirst(int eventsPerInterval, int dimensionCount) {
    return new SeedProgress(
        eventsPerInterval,
        0,
        List.of(),
        new Centroids(new float[0], dimensionCount),
        Collections.emptyNavigableMap());
  }

  /** Returns the end of the next interval, which is infinite for the last one. */
  double computeEndTime(double inertia, double horizon) {
    double endTime = startTime + eventsPerInterval / inertia;
    return endTime < horizon ? endTime : Double.POSITIVE_INFINITY;
  }

  /** Returns whether an event at {@code time} is in the next interval. */
  boolean isInInterval(double time, double endTime) {
    return time >= startTime && (time < endTime || Double.isInfinite(endTime));
  }

  int countBatchSeeds() {
    return batches.stream().mapToInt(batch -> batch.getSeeds().getCount()).sum();
  }

  /** Returns {@code previous}, followed by the accepted seeds. */
  Centroids appendSeedsTo(Centroids previous) {
    int seedCount = previous.getCount() + countBatchSeeds() + tail.getCount();
    FloatBuffer values = FloatBuffer.allocate(seedCount * tail.getDimensionCount());
    values.put(previous.getValues());
    batches.forEach(batch -> values.put(batch.getSeeds().getValues()));
    return new Centroids(values.put(tail.getValues()).array(), tail.getDimensionCount());
  }
}
