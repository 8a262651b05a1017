package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.search.SeedSearch;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How far the events before one horizon have been replayed; see {@link SeedSelector}. More events
 * than one worker should replay are divided into <em>intervals</em> of time. The partitions compare
 * an interval's candidates with the seeds of the earlier intervals, which spreads most of the work
 * over the cluster. The seeds do not depend on the intervals.
 *
 * @param eventsPerInterval the expected number of first events in an interval
 * @param batches the seeds that have been fetched, in order, without the {@code tail}
 * @param tail the fetched seeds after the last full batch of {@link SeedSearch}
 */
record SeedProgress(
    int eventsPerInterval, List<SeedBatches> batches, Centroids tail, SeedDecision decision) {
  /**
   * One worker compares the events of an interval with each other. This many products of their
   * coordinates take about as long as the two rounds of another interval do with a slow worker.
   */
  private static final double PRODUCTS_PER_INTERVAL = 2e13;

  /** A score costs at least as much as this many products. */
  private static final int MIN_PRODUCTS_PER_SCORE = 64;

  /** The reduce holds about five copies of an interval's candidates; see {@link MemoryEstimate}. */
  private static final int CANDIDATE_BYTES_PER_CENTROID_VALUE = 8;

  private static final long MIN_INTERVAL_BYTES = 8 << 20;
  private static final long MAX_INTERVAL_BYTES = 256 << 20;

  static SeedProgress createFirst(int eventsPerInterval, int dimensionCount) {
    return new SeedProgress(
        eventsPerInterval,
        List.of(),
        new Centroids(new float[0], dimensionCount),
        SeedDecision.createFirst(0));
  }

  static int chooseEventsPerInterval(JobContext context) {
    int dimensionCount = context.dataset.dimensionCount();
    long byteCount =
        Math.clamp(
            (long) CANDIDATE_BYTES_PER_CENTROID_VALUE
                * context.settings.clusterCount()
                * dimensionCount,
            MIN_INTERVAL_BYTES,
            MAX_INTERVAL_BYTES);
    return (int)
        Math.min(
            Math.sqrt(PRODUCTS_PER_INTERVAL / Math.max(MIN_PRODUCTS_PER_SCORE, dimensionCount)),
            (double) byteCount / SeedCandidate.estimateBytes(context.dataset));
  }

  SeedProgress withDecision(SeedDecision next) {
    return new SeedProgress(eventsPerInterval, batches, tail, next);
  }

  /**
   * Returns the progress once the accepted rows are fetched. {@code seeds} starts with the tail.
   */
  SeedProgress withFetchedSeeds(Centroids seeds) {
    int dimensionCount = seeds.getDimensionCount();
    float[] values = seeds.getValues();
    int tailStart = (seeds.getCount() - seeds.getCount() % SeedSearch.BATCH_SIZE) * dimensionCount;
    List<SeedBatches> allBatches = new ArrayList<>(batches);
    if (tailStart > 0) {
      allBatches.add(
          new SeedBatches(new Centroids(Arrays.copyOf(values, tailStart), dimensionCount)));
    }
    return new SeedProgress(
        eventsPerInterval,
        allBatches,
        new Centroids(Arrays.copyOfRange(values, tailStart, values.length), dimensionCount),
        decision.withoutAcceptedRows());
  }

  /** Returns the end of the next interval, which is infinite for the last one. */
  double computeEndTime(double inertia, double horizon) {
    double endTime = decision.startTime() + eventsPerInterval / inertia;
    return endTime < horizon ? endTime : Double.POSITIVE_INFINITY;
  }

  /** Returns whether an event at {@code time} is in the next interval. */
  boolean isInInterval(double time, double endTime) {
    return time >= decision.startTime() && (time < endTime || Double.isInfinite(endTime));
  }

  int countBatchSeeds() {
    return batches.stream().mapToInt(batch -> batch.getSeeds().getCount()).sum();
  }

  /** Returns {@code previous}, the batches, the tail, and then {@code spareCount} rows of zeros. */
  float[] concatenateSeeds(Centroids previous, int spareCount) {
    int seedCount = previous.getCount() + countBatchSeeds() + tail.getCount() + spareCount;
    FloatBuffer values = FloatBuffer.allocate(seedCount * tail.getDimensionCount());
    values.put(previous.getValues());
    batches.forEach(batch -> values.put(batch.getSeeds().getValues()));
    return values.put(tail.getValues()).array();
  }
}
