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
  private static final int PAIR_CAPACITY = 4 * WIDTH;

  private final DistanceEstimator estimator;
  private final float[] points;
  private final int[] ambiguousRows = new int[WIDTH];

  // Pairs of a column and a candidate. Without branches between them, their cache misses overlap.
  private final int[] pairColumns = new int[PAIR_CAPACITY];
  private final int[] pairCentroids = new int[PAIR_CAPACITY];

  // The two nearest candidates of each column: the bits of the distance, then the centroid.
  private final long[] firstKeys = new long[WIDTH];
  private final long[] secondKeys = new long[WIDTH];

  NearestCentroids(DistanceEstimator estimator) {
    this.estimator = estimator;
    points = new float[WIDTH * estimator.dimensionCount()];
  }

  /**
   * Sets the labels of {@code batch}, whose columns are the rows {@code order[firstIndex...]}.
   * Returns the number of distances that it computed.
   */
  int chooseLabels(
      ScoreBatch batch,
      int ambiguousColumns,
      Centroids centroids,
      PointRows rows,
      int[] order,
      int firstIndex) {
    if (ambiguousColumns == 0) {
      return 0;
    }
    loadPoints(ambiguousColumns, rows, order, firstIndex);
    int distanceCount = 0;
    for (int index = 0; index < batch.candidateCount; ) {
      int pairCount = 0;
      for (; index < batch.candidateCount && pairCount <= PAIR_CAPACITY - WIDTH; index++) {
        pairCount =
            appendPairs(
                batch.candidateMasks[index] & ambiguousColumns, batch.candidates[index], pairCount);
      }
      comparePairs(centroids.getValues(), pairCount);
      distanceCount += pairCount;
    }
    for (int mask = ambiguousColumns; mask != 0; mask &= mask - 1) {
      int column = Integer.numberOfTrailingZeros(mask);
      boolean isCertain =
          estimator.computeUpperBound(getDistance(firstKeys[column]))
              < estimator.computeLowerBound(getDistance(secondKeys[column]));
      batch.labels[column] =
          isCertain ? (int) firstKeys[column] : applyReferenceRule(batch, centroids, column);
    }
    return distanceCount;
  }

  private void loadPoints(int columns, PointRows rows, int[] order, int firstIndex) {
    int rowCount = 0;
    for (int mask = columns; mask != 0; mask &= mask - 1) {
      ambiguousRows[rowCount++] = order[firstIndex + Integer.numberOfTrailingZeros(mask)];
    }
    rows.prefetchRows(ambiguousRows, rowCount);
    for (int mask = columns; mask != 0; mask &= mask - 1) {
      int column = Integer.numberOfTrailingZeros(mask);
      rows.copyRow(order[firstIndex + column], points, column * estimator.dimensionCount());
      firstKeys[column] = Long.MAX_VALUE;
      secondKeys[column] = Long.MAX_VALUE;
    }
  }

  /**
   * Returns the new {@code pairCount}. Most candidates have no column or one, which is one step.
   */
  private int appendPairs(int columns, int centroid, int pairCount) {
    int mask = columns;
    int index = pairCount;
    do {
      pairColumns[index] = Integer.numberOfTrailingZeros(mask);
      pairCentroids[index++] = centroid;
      mask &= mask - 1;
    } while (mask != 0);
    return pairCount + Integer.bitCount(columns);
  }

  private void comparePairs(float[] centroids, int pairCount) {
    for (int pair = 0; pair < pairCount; pair++) {
      int column = pairColumns[pair];
      float distance = estimator.estimateDistance(points, column, centroids, pairCentroids[pair]);
      long key = ((long) Float.floatToRawIntBits(distance) << Integer.SIZE) | pairCentroids[pair];
      secondKeys[column] = Math.min(secondKeys[column], Math.max(firstKeys[column], key));
      firstKeys[column] = Math.min(firstKeys[column], key);
    }
  }

  private int applyReferenceRule(ScoreBatch batch, Centroids centroids, int column) {
    int length = estimator.dimensionCount();
    float[] point = Arrays.copyOfRange(points, column * length, (column + 1) * length);
    float limit = estimator.computeUpperBound(getDistance(firstKeys[column]));
    double minDistance = Double.POSITIVE_INFINITY;
    int label = 0;
    for (int index = 0; index < batch.candidateCount; index++) {
      int candidate = batch.candidates[index];
      if (((batch.candidateMasks[index] >>> column) & 1) == 0
          || estimator.computeLowerBound(
                  estimator.estimateDistance(point, 0, centroids.getValues(), candidate))
              > limit) {
        continue;
      }
      double distance = centroids.computeSquaredDistance(candidate, point);
      if (distance < minDistance || (distance == minDistance && candidate < label)) {
        minDistance = distance;
        label = candidate;
      }
    }
    return label;
  }

  private static float getDistance(long key) {
    return Float.intBitsToFloat((int) (key >> Integer.SIZE));
  }
}
