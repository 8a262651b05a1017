package io.stagger.algorithms.kmeans;

import io.stagger.api.exact.RowTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * Draws initial centroids from exactly the k-means++ distribution, in a few rounds.
 *
 * <p>Give each point a Poisson process whose rate, or <em>weight</em>, is its squared distance to
 * the nearest chosen centroid. The next event of any point is then a k-means++ draw. Weights only
 * fall, so every point that can be drawn before some horizon has an event before it at the weight
 * that it had when the round began. Partitions send just those points. Every worker replays their
 * events in order, and accepts each with the ratio of its current to its assumed weight (thinning).
 * A round either chooses all remaining centroids or divides the inertia by about {@link
 * #OVERSAMPLING}. Each point's random numbers depend only on the seed and its row index.
 */
final class SeedSelector {
  private static final int OVERSAMPLING = 3;
  private static final int MIN_CANDIDATE_COUNT = 64;
  private static final int DIMENSIONS_PER_STEP = 4;

  private record Event(double time, double weight, float[] point, SplittableRandom random) {}

  private final JobContext context;
  private final int dimensionCount;
  private final int previousCount;
  private final float[] seeds;

  /** The scaled centroids that this round accepted, indexed by dimension. */
  private final float[][] acceptedColumns;

  private final float[] distances;
  private int acceptedCount;

  private SeedSelector(Centroids previousSeeds, JobContext context) {
    this.context = context;
    dimensionCount = previousSeeds.getDimensionCount();
    previousCount = previousSeeds.getCount();
    seeds =
        Arrays.copyOf(previousSeeds.getValues(), context.settings.clusterCount() * dimensionCount);
    distances = new float[context.settings.clusterCount() - previousCount];
    int paddedCount = Math.ceilDiv(dimensionCount, DIMENSIONS_PER_STEP) * DIMENSIONS_PER_STEP;
    acceptedColumns = new float[paddedCount][distances.length];
  }

  static long chooseFirstRow(JobContext context) {
    return new SplittableRandom(context.settings.seed()).nextLong(context.dataset.pointCount());
  }

  static SplittableRandom createRandom(JobContext context, int seedCount, long row) {
    long roundSeed = mixBits(mixBits(context.settings.seed()) + seedCount);
    return new SplittableRandom(mixBits(roundSeed + row));
  }

  static double computeHorizon(KMeansModel.Seeding model, JobContext context) {
    int remainingCount = context.settings.clusterCount() - model.index().centroids.getCount();
    return (OVERSAMPLING * remainingCount + MIN_CANDIDATE_COUNT) / model.inertia();
  }

  /** Returns a row of two coordinates in each element, followed by the positive {@code weight}. */
  static long[] encodeCandidate(float[] point, double weight) {
    long[] row = new long[Math.ceilDiv(point.length, 2) + 1];
    for (int dimension = 0; dimension < point.length; dimension++) {
      long bits = Integer.toUnsignedLong(Float.floatToRawIntBits(point[dimension]));
      row[dimension / 2] |= bits << (dimension % 2 * Float.SIZE);
    }
    row[row.length - 1] = Double.doubleToRawLongBits(weight);
    return row;
  }

  /** Returns the centroids of {@code model}, followed by the accepted {@code candidates}. */
  static Centroids extendSeeds(KMeansModel.Seeding model, RowTable candidates, JobContext context) {
    SeedSelector selector = new SeedSelector(model.index().centroids, context);
    PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::time));
    for (long row : candidates.listKeys()) {
      long[] candidate = candidates.findRow(row);
      if (candidate != null) {
        events.add(selector.decodeFirstEvent(row, candidate));
      }
    }
    return selector.replayEvents(events, computeHorizon(model, context));
  }

  private Event decodeFirstEvent(long row, long[] candidate) {
    float[] point = new float[dimensionCount];
    for (int dimension = 0; dimension < point.length; dimension++) {
      point[dimension] =
          Float.intBitsToFloat((int) (candidate[dimension / 2] >>> (dimension % 2 * Float.SIZE)));
    }
    double weight = Double.longBitsToDouble(candidate[candidate.length - 1]);
    SplittableRandom random = createRandom(context, previousCount, row);
    return new Event(random.nextExponential() / weight, weight, point, random);
  }

  private Centroids replayEvents(PriorityQueue<Event> events, double horizon) {
    while (acceptedCount < distances.length && !events.isEmpty()) {
      Event event = events.remove();
      SplittableRandom random = event.random();
      double weight = Math.min(event.weight(), computeMinDistance(event.point()));
      if (random.nextDouble() * event.weight() < weight) {
        acceptPoint(event.point());
        continue;
      }
      double nextTime = event.time() + random.nextExponential() / weight;
      if (nextTime < horizon) {
        events.add(new Event(nextTime, weight, event.point(), random));
      }
    }
    return new Centroids(
        Arrays.copyOf(seeds, (previousCount + acceptedCount) * dimensionCount), dimensionCount);
  }

  private void acceptPoint(float[] point) {
    int offset = (previousCount + acceptedCount) * dimensionCount;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      seeds[offset + dimension] = point[dimension];
      acceptedColumns[dimension][acceptedCount] = point[dimension] * context.scale;
    }
    acceptedCount++;
  }

  /** Uses plain float32 arithmetic in a fixed order, which is the same on every CPU. */
  private double computeMinDistance(float[] point) {
    float[] padded = Arrays.copyOf(point, acceptedColumns.length);
    Arrays.fill(distances, 0, acceptedCount, 0);
    for (int dimension = 0; dimension < padded.length; dimension += DIMENSIONS_PER_STEP) {
      addSquaredDifferences(padded, dimension);
    }
    int minBits = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);
    for (int index = 0; index < acceptedCount; index++) {
      minBits = Math.min(minBits, Float.floatToRawIntBits(distances[index]));
    }
    return (double) Float.intBitsToFloat(minBits) / context.scale / context.scale;
  }

  private void addSquaredDifferences(float[] point, int dimension) {
    float x0 = point[dimension] * context.scale;
    float x1 = point[dimension + 1] * context.scale;
    float x2 = point[dimension + 2] * context.scale;
    float x3 = point[dimension + 3] * context.scale;
    float[] c0 = acceptedColumns[dimension];
    float[] c1 = acceptedColumns[dimension + 1];
    float[] c2 = acceptedColumns[dimension + 2];
    float[] c3 = acceptedColumns[dimension + 3];
    for (int index = 0; index < acceptedCount; index++) {
      float d0 = x0 - c0[index];
      float d1 = x1 - c1[index];
      float d2 = x2 - c2[index];
      float d3 = x3 - c3[index];
      distances[index] += (d0 * d0 + d1 * d1) + (d2 * d2 + d3 * d3);
    }
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
