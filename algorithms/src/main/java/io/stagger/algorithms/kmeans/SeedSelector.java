package io.stagger.algorithms.kmeans;

import java.util.SplittableRandom;

/**
 * Draws initial centroids from the k-means++ distribution, to float32 precision, in a few rounds.
 *
 * <p>Give each point a Poisson process whose rate, or <em>weight</em>, is its squared distance to
 * the nearest chosen centroid. The next event of any point is then a k-means++ draw. Weights only
 * fall, so every point that can be drawn before some horizon has an event before it at the weight
 * that it had when the horizon was set. Partitions send just those points. One worker replays their
 * events in order ({@link SeedReplay}), and accepts each with the ratio of its current to its
 * assumed weight (thinning). A horizon, of one or more rounds ({@link SeedProgress}), either
 * chooses all remaining centroids or divides the inertia by about {@link #OVERSAMPLING}. Each
 * point's random numbers depend only on the seed and its row index.
 *
 * <p>The horizon depends on the total inertia, which the same round computes. So each partition
 * assumes a little less than its own mean weight implies, which sends a superset of the candidates.
 * If any partition assumed too much, the round is repeated with the true inertia.
 */
final class SeedSelector {
  private static final int OVERSAMPLING = 3;
  private static final int MIN_CANDIDATE_COUNT = 64;
  private static final double ASSUMED_INERTIA_SHARE = 0.85;

  /** An assumed inertia drops this many mantissa bits, so that many partitions share one key. */
  private static final int DROPPED_BIT_COUNT = 46;

  private SeedSelector() {}

  static long chooseFirstRow(JobContext context) {
    return new SplittableRandom(context.settings.seed()).nextLong(context.sample.sampleCount());
  }

  static long computeRoundSeed(JobContext context, int seedCount) {
    return mixBits(mixBits(context.settings.seed()) + seedCount);
  }

  static SplittableRandom createRandom(long roundSeed, long row) {
    return new SplittableRandom(mixBits(roundSeed + row));
  }

  static double computeHorizon(int seedCount, double inertia, JobContext context) {
    int remainingCount = context.settings.clusterCount() - seedCount;
    return (OVERSAMPLING * remainingCount + MIN_CANDIDATE_COUNT) / inertia;
  }

  /**
   * Returns whether a replay would reject the first event of a row at any weight up to {@code
   * maxWeight}, and its second event would be beyond {@code horizon}.
   *
   * @param random the row's unused result of {@link #createRandom}
   */
  static boolean isRejectedUntilHorizon(
      SplittableRandom random, double weight, double maxWeight, double horizon) {
    double time = random.nextExponential() / weight;
    return random.nextDouble() * weight >= maxWeight
        && time + random.nextExponential() / maxWeight >= horizon;
  }

  /** Returns a key below that of the inertia. It falls as {@code estimatedInertia} grows. */
  static long encodeAssumedInertia(double estimatedInertia) {
    long bits = Double.doubleToRawLongBits(ASSUMED_INERTIA_SHARE * estimatedInertia);
    return KMeansMapper.INERTIA_KEY - 1 - (bits >>> DROPPED_BIT_COUNT);
  }

  static double decodeAssumedInertia(long key) {
    return Double.longBitsToDouble((KMeansMapper.INERTIA_KEY - 1 - key) << DROPPED_BIT_COUNT);
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
