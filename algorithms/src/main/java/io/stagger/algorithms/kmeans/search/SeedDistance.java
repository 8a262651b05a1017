package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.search.SeedSearch.BATCH_SIZE;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;

/**
 * The distance of one point to the nearest seed. Not thread-safe.
 *
 * <p>That distance decides which seeds a job gets, so its definition is fixed. It is the least
 * <em>portable distance</em> to the seeds after the last full batch of 256, and to the seed that
 * the float64 rule selects in each full batch. Float distances are scaled and squared.
 */
final class SeedDistance {
  /** A smaller scaled distance may have lost its terms to underflow, beside one huge coordinate. */
  private static final float MIN_PRECISE_DISTANCE = 0x1p-100f;

  /** The caller sets these coordinates. */
  final float[] point;

  private final DistanceEstimator estimator;
  private final Centroids seeds;

  SeedDistance(DistanceEstimator estimator, Centroids seeds) {
    this.estimator = estimator;
    this.seeds = seeds;
    point = new float[estimator.dimensionCount()];
  }

  /** Returns a precise scaled distance that is greater than the squared distance {@code limit}. */
  float scaleLimit(double limit) {
    double scale = estimator.scale();
    return Math.nextUp(Math.max(MIN_PRECISE_DISTANCE, (float) (limit * scale * scale)));
  }

  /** Converts {@code distance}, that of the point to the first {@code seedCount} seeds. */
  double unscaleDistance(float distance, int seedCount) {
    double scale = estimator.scale();
    double unscaled = Math.max(distance, MIN_PRECISE_DISTANCE) / scale / scale;
    return distance < MIN_PRECISE_DISTANCE ? computeFloat64Distance(unscaled, seedCount) : unscaled;
  }

  /**
   * Returns the least of {@code limit} and the distance to the first {@code count} {@code
   * candidates}. They must ascend, and include each seed of their batches that is within the limit.
   */
  float lowerDistance(float limit, int[] candidates, int count, int seedCount) {
    int tailStart = seedCount - seedCount % BATCH_SIZE;
    float distance = limit;
    int nearest = -1;
    for (int index = 0; index < count; index++) {
      int seed = candidates[index];
      if (!mayBeWithin(seed, distance)) {
        continue;
      }
      if (nearest >= 0 && (seed >= tailStart || nearest / BATCH_SIZE != seed / BATCH_SIZE)) {
        distance = Math.min(distance, computePortableDistance(nearest));
        nearest = -1;
      }
      nearest = nearest < 0 || isNearer(seed, nearest) ? seed : nearest;
    }
    return nearest < 0 ? distance : Math.min(distance, computePortableDistance(nearest));
  }

  private boolean isNearer(int seed, int otherSeed) {
    return mayBeWithin(seed, estimator.computeUpperBound(estimateDistance(otherSeed)))
        && seeds.computeSquaredDistance(seed, point)
            < seeds.computeSquaredDistance(otherSeed, point);
  }

  /** The estimate and the portable distance each have an error of one margin. */
  private boolean mayBeWithin(int seed, float limit) {
    return estimator.computeLowerBound(estimator.computeLowerBound(estimateDistance(seed))) < limit;
  }

  private float estimateDistance(int seed) {
    return estimator.estimateDistance(point, 0, seeds.getValues(), seed);
  }

  /** Returns the least of {@code limit} and the squared distances to the seeds. */
  private double computeFloat64Distance(double limit, int seedCount) {
    float[] values = seeds.getValues();
    double minimum = limit;
    for (int seed = 0; seed < seedCount; seed++) {
      double sum = 0;
      for (int dimension = 0; dimension < point.length && sum < minimum; dimension++) {
        double difference = (double) point[dimension] - values[seed * point.length + dimension];
        sum += difference * difference;
      }
      minimum = Math.min(minimum, sum);
    }
    return minimum;
  }

  /** Uses plain float32 arithmetic in a fixed order, which is the same on every CPU. */
  private float computePortableDistance(int seed) {
    float sum = 0;
    for (int dimension = 0; dimension < point.length; dimension += 4) {
      sum +=
          (computeSquare(seed, dimension) + computeSquare(seed, dimension + 1))
              + (computeSquare(seed, dimension + 2) + computeSquare(seed, dimension + 3));
    }
    return sum;
  }

  private float computeSquare(int seed, int dimension) {
    if (dimension >= point.length) {
      return 0;
    }
    float scale = estimator.scale();
    float difference =
        point[dimension] * scale - seeds.getValues()[seed * point.length + dimension] * scale;
    return difference * difference;
  }
}
