package io.stagger.algorithms.kmeans;

/**
 * The lengths of the intervals of {@link SeedProgress}, as expected numbers of first events. See
 * journal/kmeans-seeding.md.
 *
 * @param pilotEventCount the length of a short first interval, or 0. Its seeds let the partitions
 *     drop most of the later candidates that the root would reject, and its acceptance rate
 *     predicts how many it needs.
 */
record SeedIntervals(int maxEventCount, int pilotEventCount) {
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

  /** The root receives half of this in about the time of a pilot's two rounds. */
  private static final long MIN_BYTES_WITH_PILOT = 128 << 20;

  private static final int EVENTS_PER_PILOT_EVENT = 16;

  /** The acceptance rate falls after the pilot: on embeddings, by a factor of 1.2. */
  private static final double PREDICTION_MARGIN = 1.5;

  static SeedIntervals choose(JobContext context) {
    int dimensionCount = context.dataset.dimensionCount();
    long candidateBytes = SeedCandidate.estimateBytes(context.dataset);
    long byteCount =
        Math.clamp(
            (long) CANDIDATE_BYTES_PER_CENTROID_VALUE
                * context.settings.clusterCount()
                * dimensionCount,
            MIN_INTERVAL_BYTES,
            MAX_INTERVAL_BYTES);
    int eventCount =
        (int)
            Math.min(
                Math.sqrt(PRODUCTS_PER_INTERVAL / Math.max(MIN_PRODUCTS_PER_SCORE, dimensionCount)),
                (double) byteCount / (double) candidateBytes);
    boolean hasPilot = eventCount * candidateBytes >= MIN_BYTES_WITH_PILOT;
    return new SeedIntervals(eventCount, hasPilot ? eventCount / EVENTS_PER_PILOT_EVENT : 0);
  }

  /**
   * Returns the length of the next interval of one horizon.
   *
   * @param pastEventCount the length of its earlier intervals, which have accepted {@code
   *     acceptedCount} seeds
   * @param missingCount the seeds that the job still needs
   */
  double computeEventCount(double pastEventCount, int acceptedCount, int missingCount) {
    if (pilotEventCount == 0) {
      return maxEventCount;
    }
    double predictedCount =
        acceptedCount == 0 ? 0 : PREDICTION_MARGIN * missingCount * pastEventCount / acceptedCount;
    return Math.clamp(predictedCount, pilotEventCount, maxEventCount);
  }
}
