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
 * @param batches the seeds that have been fetched, in order, without the {@code tail}
 * @param tail the fetched seeds after the last full batch of {@link SeedSearch}
 */
record SeedProgress(
    SeedIntervals intervals, List<SeedBatches> batches, Centroids tail, SeedDecision decision) {
  static SeedProgress createFirst(SeedIntervals intervals, int dimensionCount) {
    return new SeedProgress(
        intervals,
        List.of(),
        new Centroids(new float[0], dimensionCount),
        SeedDecision.createFirst(0));
  }

  SeedProgress withDecision(SeedDecision next) {
    return new SeedProgress(intervals, batches, tail, next);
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
        intervals,
        allBatches,
        new Centroids(Arrays.copyOfRange(values, tailStart, values.length), dimensionCount),
        decision.withoutAcceptedRows());
  }

  /**
   * Returns the end of the next interval, which is infinite for the last one.
   *
   * @param remainingCount the seeds that the job needed at the start of the horizon
   */
  double computeEndTime(double inertia, double horizon, int remainingCount) {
    int acceptedCount = countBatchSeeds() + tail.getCount();
    double eventCount =
        intervals.computeEventCount(
            decision.startTime() * inertia, acceptedCount, remainingCount - acceptedCount);
    double endTime = decision.startTime() + eventCount / inertia;
    return endTime < horizon ? endTime : Double.POSITIVE_INFINITY;
  }

  /** Returns whether an event at {@code time} is in the next interval. */
  boolean isInInterval(double time, double endTime) {
    return time >= decision.startTime() && (time < endTime || Double.isInfinite(endTime));
  }

  /** Returns whether this is one of the two rounds of a pilot interval. */
  boolean isPilot() {
    return intervals.pilotEventCount() > 0 && batches.isEmpty() && tail.getCount() == 0;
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
