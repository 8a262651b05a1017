package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import java.util.Arrays;

/**
 * The nearest centroid so far of each row of a tile. Float32 distances decide wherever their
 * intervals are disjoint, and the reference rule decides otherwise.
 *
 * <p>{@link DistanceKernel#computeSquaredDistance} adds d positive terms in at least four lanes,
 * and at most 31 more additions follow. With 3 roundings in a term and 2 in an end of the interval,
 * the relative error is below (d/4 + 40) 2^-24. Underflow adds less than 2^-120.
 */
public final class NearestCentroids {
  private static final float UNDERFLOW_MARGIN = 0x1p-120f;

  /** The bits of each row's strict upper bound on the scaled squared distance. */
  final int[] limitBits;

  private final int[] centroids;
  private final float[] distances;
  private final float relativeMargin;

  public NearestCentroids(int rowCount, int dimensionCount) {
    limitBits = new int[rowCount];
    centroids = new int[rowCount];
    distances = new float[rowCount];
    relativeMargin = (dimensionCount / 4f + 48) * 0x1p-24f;
  }

  int getCentroid(int row) {
    return centroids[row];
  }

  float getScore(int row) {
    return computeScore(distances[row]);
  }

  /** Returns an upper bound on the scaled distance. */
  float getUpperBound(int row) {
    return Math.nextUp((float) Math.sqrt(Float.intBitsToFloat(limitBits[row])));
  }

  /** Returns the root mean square of the upper bounds of the first {@code rowCount} rows. */
  float computeRootMeanSquareBound(int rowCount) {
    double sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += Float.intBitsToFloat(limitBits[row]);
    }
    return (float) Math.sqrt(sum / rowCount);
  }

  void setCentroid(int row, int centroid, float squaredDistance) {
    centroids[row] = centroid;
    distances[row] = squaredDistance;
    limitBits[row] = Float.floatToRawIntBits(computeLimit(squaredDistance));
  }

  /**
   * Returns whether {@code centroid} is nearer to {@code row} of {@code points} than its current
   * one.
   */
  boolean isNearer(int row, int centroid, float squaredDistance, float[] points, Centroids values) {
    if (computeScore(squaredDistance) > Float.intBitsToFloat(limitBits[row])) {
      return false;
    }
    if (computeLimit(squaredDistance) < getScore(row)) {
      return true;
    }
    int length = values.getDimensionCount();
    float[] point = Arrays.copyOfRange(points, row * length, (row + 1) * length);
    double distance = values.computeSquaredDistance(centroid, point);
    double bestDistance = values.computeSquaredDistance(centroids[row], point);
    return distance < bestDistance || (distance == bestDistance && centroid < centroids[row]);
  }

  /** Returns a strict lower bound for a computed {@code squaredDistance}. */
  public float computeScore(float squaredDistance) {
    return squaredDistance * (1 - relativeMargin) - UNDERFLOW_MARGIN;
  }

  private float computeLimit(float squaredDistance) {
    return squaredDistance * (1 + relativeMargin) + UNDERFLOW_MARGIN;
  }
}
