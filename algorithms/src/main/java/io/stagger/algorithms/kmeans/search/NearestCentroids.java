package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import java.util.Arrays;

/**
 * Decides between the candidates of a panel. Float32 distances decide wherever their intervals are
 * disjoint, and the reference rule decides otherwise. Not thread-safe.
 */
final class NearestCentroids {
  private final DistanceEstimator estimator;
  private final float[] points;
  private final float[] distances = new float[WIDTH];
  private final int[] ambiguousRows = new int[WIDTH];

  NearestCentroids(DistanceEstimator estimator) {
    this.estimator = estimator;
    points = new float[WIDTH * estimator.dimensionCount()];
  }

  /**
   * Sets the labels of {@code batch}, whose columns are the rows {@code order[firstIndex...]}.
   * Returns the number of distances that it computed.
   */
  int chooseLabels(
      ScoreBatch batch, Centroids centroids, PointRows rows, int[] order, int firstIndex) {
    int ambiguousColumns = batch.findAmbiguousColumns();
    int rowCount = 0;
    for (int mask = ambiguousColumns; mask != 0; mask &= mask - 1) {
      ambiguousRows[rowCount++] = order[firstIndex + Integer.numberOfTrailingZeros(mask)];
    }
    rows.prefetchRows(ambiguousRows, rowCount);
    for (int mask = ambiguousColumns; mask != 0; mask &= mask - 1) {
      int column = Integer.numberOfTrailingZeros(mask);
      rows.copyRow(order[firstIndex + column], points, column * estimator.dimensionCount());
      distances[column] = Float.POSITIVE_INFINITY;
    }
    int distanceCount = 0;
    for (int index = 0; index < batch.candidateCount; index++) {
      for (int mask = batch.candidateMasks[index] & ambiguousColumns; mask != 0; mask &= mask - 1) {
        compareCandidate(
            batch.labels, Integer.numberOfTrailingZeros(mask), centroids, batch.candidates[index]);
        distanceCount++;
      }
    }
    return distanceCount;
  }

  private void compareCandidate(int[] labels, int column, Centroids centroids, int candidate) {
    float distance = estimator.estimateDistance(points, column, centroids.getValues(), candidate);
    if (estimator.computeLowerBound(distance) > estimator.computeUpperBound(distances[column])) {
      return;
    }
    if (estimator.computeUpperBound(distance) < estimator.computeLowerBound(distances[column])
        || isNearerByReferenceRule(column, centroids, candidate, labels[column])) {
      labels[column] = candidate;
      distances[column] = distance;
    }
  }

  private boolean isNearerByReferenceRule(
      int column, Centroids centroids, int candidate, int label) {
    int length = estimator.dimensionCount();
    float[] point = Arrays.copyOfRange(points, column * length, (column + 1) * length);
    double distance = centroids.computeSquaredDistance(candidate, point);
    double bestDistance = centroids.computeSquaredDistance(label, point);
    return distance < bestDistance || (distance == bestDistance && candidate < label);
  }
}
