package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.api.exact.RowTable;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * Draws initial centroids from the k-means++ distribution, to float32 precision, in a few rounds.
 *
 * <p>Give each point a Poisson process whose rate, or <em>weight</em>, is its squared distance to
 * the nearest chosen centroid. The next event of any point is then a k-means++ draw. Weights only
 * fall, so every point that can be drawn before some horizon has an event before it at the weight
 * that it had when the round began. Partitions send just those points. Every worker replays their
 * events in order, and accepts each with the ratio of its current to its assumed weight (thinning).
 * A round either chooses all remaining centroids or divides the inertia by about {@link
 * #OVERSAMPLING}. Each point's random numbers depend only on the seed and its row index.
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

  private static final Comparator<Event> BY_TIME = Comparator.comparingDouble(Event::time);

  private record Event(double time, double weight, long[] candidate, SplittableRandom random) {}

  private SeedSelector() {}

  static long chooseFirstRow(JobContext context) {
    return new SplittableRandom(context.settings.seed()).nextLong(context.dataset.pointCount());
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

  /** Returns a key below that of the inertia. It falls as {@code estimatedInertia} grows. */
  static long encodeAssumedInertia(double estimatedInertia) {
    long bits = Double.doubleToRawLongBits(ASSUMED_INERTIA_SHARE * estimatedInertia);
    return KMeansMapper.INERTIA_KEY - 1 - (bits >>> DROPPED_BIT_COUNT);
  }

  static double decodeAssumedInertia(long key) {
    return Double.longBitsToDouble((KMeansMapper.INERTIA_KEY - 1 - key) << DROPPED_BIT_COUNT);
  }

  /** Returns whether no partition of {@code total} assumed more than the true {@code inertia}. */
  static boolean hasAllCandidates(RowTable total, double inertia) {
    return decodeAssumedInertia(total.listKeys()[0]) <= inertia;
  }

  /** Returns a row of two coordinates in each element, followed by the positive {@code weight}. */
  static long[] encodeCandidate(float[] point, double weight) {
    long[] row = new long[Math.ceilDiv(point.length, 2) + 1];
    MemorySegment.ofArray(row).copyFrom(MemorySegment.ofArray(point));
    row[row.length - 1] = Double.doubleToRawLongBits(weight);
    return row;
  }

  /** Returns the centroids of {@code model}, followed by the accepted {@code candidates}. */
  static Centroids extendSeeds(KMeansModel.Seeding model, RowTable candidates, JobContext context) {
    Centroids previous = model.centroids();
    long roundSeed = computeRoundSeed(context, previous.getCount());
    PriorityQueue<Event> events = new PriorityQueue<>(BY_TIME);
    double horizon = computeHorizon(previous.getCount(), model.inertia(), context);
    for (long row : Arrays.stream(candidates.listKeys()).filter(key -> key >= 0).toArray()) {
      long[] encoded = Objects.requireNonNull(candidates.findRow(row));
      double weight = Double.longBitsToDouble(encoded[encoded.length - 1]);
      SplittableRandom random = createRandom(roundSeed, row);
      double exponential = random.nextExponential();
      if (exponential < horizon * weight) {
        events.add(new Event(exponential / weight, weight, encoded, random));
      }
    }
    AcceptedSeeds seeds =
        new AcceptedSeeds(
            previous, events.stream().sorted(BY_TIME).map(Event::candidate).toList(), context);
    while (!seeds.isComplete() && !events.isEmpty()) {
      replayNextEvent(events, horizon, seeds);
    }
    return seeds.toCentroids();
  }

  private static void replayNextEvent(
      PriorityQueue<Event> events, double horizon, AcceptedSeeds seeds) {
    Event event = events.remove();
    SplittableRandom random = event.random();
    double weight = Math.min(event.weight(), seeds.computeMinDistance(event.candidate()));
    if (random.nextDouble() * event.weight() < weight) {
      seeds.acceptCandidate(event.candidate());
      return;
    }
    double nextTime = event.time() + random.nextExponential() / weight;
    if (nextTime < horizon) {
      events.add(new Event(nextTime, weight, event.candidate(), random));
    }
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
