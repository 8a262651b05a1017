package io.stagger.algorithms.kmeans;

import io.stagger.api.points.PointPartition;
import java.util.Arrays;

/**
 * The seeds during one replay of {@link SeedSelector}, and each candidate's distance to those that
 * the replay has accepted. All candidates are compared with each full batch of seeds by a blocked
 * search. A candidate is compared with the seeds after the last batch on demand.
 */
final class AcceptedSeeds {
  private static final int BATCH_SIZE = 256;

  private final JobContext context;
  private final PointPartition candidates;
  private final PartitionLabels labels;
  private final int dimensionCount;
  private final float[] seeds;

  /** Each candidate's scaled squared distance to the nearest seed of the full batches. */
  private final float[] batchDistances;

  private final NearestCentroids intervals;
  private final float[] point;
  private int seedCount;
  private int firstUnbatchedSeed;

  AcceptedSeeds(Centroids previous, PointPartition candidates, JobContext context) {
    this.context = context;
    this.candidates = candidates;
    labels = new PartitionLabels(candidates, context);
    dimensionCount = candidates.dimensionCount();
    seeds = Arrays.copyOf(previous.getValues(), context.settings.clusterCount() * dimensionCount);
    batchDistances = new float[candidates.rowCount()];
    Arrays.fill(batchDistances, Float.POSITIVE_INFINITY);
    intervals = new NearestCentroids(0, dimensionCount);
    point = new float[dimensionCount];
    seedCount = previous.getCount();
    firstUnbatchedSeed = seedCount;
  }

  boolean isComplete() {
    return seedCount == context.settings.clusterCount();
  }

  Centroids toCentroids() {
    return copySeeds(0);
  }

  void acceptCandidate(int candidate) {
    candidates.copyRow(candidate, seeds, seedCount * dimensionCount);
    seedCount++;
  }

  /** Returns the squared distance to the nearest accepted seed, or infinity. */
  double computeMinDistance(int candidate) {
    if (seedCount - firstUnbatchedSeed == BATCH_SIZE) {
      searchBatch();
    }
    candidates.copyRow(candidate, point, 0);
    float minimum = batchDistances[candidate];
    for (int seed = firstUnbatchedSeed; seed < seedCount; seed++) {
      float estimate =
          context.kernel.computeSquaredDistance(
              point, 0, seeds, seed, dimensionCount, context.scale);
      // The estimate and the portable distance each have an error of one margin.
      if (intervals.computeScore(intervals.computeScore(estimate)) < minimum) {
        minimum = Math.min(minimum, computePortableDistance(seed));
      }
    }
    return (double) minimum / context.scale / context.scale;
  }

  private void searchBatch() {
    Centroids batch = copySeeds(firstUnbatchedSeed);
    labels.updateWithoutPruning(
        new CentroidIndex(
            batch, CentroidGroups.groupInIndexOrder(batch), context.scale, context.kernel));
    for (int candidate = 0; candidate < batchDistances.length; candidate++) {
      candidates.copyRow(candidate, point, 0);
      float distance = computePortableDistance(firstUnbatchedSeed + labels.getLabels()[candidate]);
      batchDistances[candidate] = Math.min(batchDistances[candidate], distance);
    }
    firstUnbatchedSeed = seedCount;
  }

  /** Uses plain float32 arithmetic in a fixed order, which is the same on every CPU. */
  private float computePortableDistance(int seed) {
    float sum = 0;
    for (int dimension = 0; dimension < dimensionCount; dimension += 4) {
      sum +=
          (computeSquare(seed, dimension) + computeSquare(seed, dimension + 1))
              + (computeSquare(seed, dimension + 2) + computeSquare(seed, dimension + 3));
    }
    return sum;
  }

  private float computeSquare(int seed, int dimension) {
    if (dimension >= dimensionCount) {
      return 0;
    }
    float difference =
        point[dimension] * context.scale - seeds[seed * dimensionCount + dimension] * context.scale;
    return difference * difference;
  }

  private Centroids copySeeds(int firstSeed) {
    return new Centroids(
        Arrays.copyOfRange(seeds, firstSeed * dimensionCount, seedCount * dimensionCount),
        dimensionCount);
  }
}
