package io.stagger.algorithms.kmeans;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Groups nearby centroids by recursive bisection along their principal direction. */
final class CentroidBisection {
  private static final int POWER_ITERATION_COUNT = 4;

  /** Each side of a split gets at least this fraction, which bounds the recursion depth. */
  private static final double MIN_SPLIT_FRACTION = 0.1;

  private final float[] values;
  private final int dimensionCount;
  private final int groupSize;
  private final int[] order;

  private CentroidBisection(Centroids centroids) {
    values = centroids.getValues();
    dimensionCount = centroids.getDimensionCount();
    groupSize = CentroidGroups.chooseGroupSize(centroids.getCount(), dimensionCount);
    order = IntStream.range(0, centroids.getCount()).toArray();
  }

  static CentroidGroups groupCentroids(Centroids centroids) {
    CentroidBisection bisection = new CentroidBisection(centroids);
    bisection.splitRange(0, centroids.getCount());
    return new CentroidGroups(bisection.order, centroids.getDimensionCount());
  }

  private void splitRange(int fromIndex, int toIndex) {
    if (toIndex - fromIndex <= groupSize) {
      return;
    }
    int[] members = Arrays.copyOfRange(order, fromIndex, toIndex);
    double[] projections = new double[members.length];
    Arrays.setAll(projections, index -> index % 2);
    normalize(projections);
    for (int iteration = 0; iteration < POWER_ITERATION_COUNT; iteration++) {
      refineProjections(members, projections);
      normalize(projections);
    }
    long[] sortKeys = new long[members.length];
    Arrays.setAll(sortKeys, index -> ((long) (projections[index] * 0x1p30) << 32) | index);
    Arrays.sort(sortKeys);
    double[] sortedProjections = new double[members.length];
    for (int rank = 0; rank < members.length; rank++) {
      order[fromIndex + rank] = members[(int) sortKeys[rank]];
      sortedProjections[rank] = projections[(int) sortKeys[rank]];
    }
    int splitIndex = fromIndex + chooseSplit(sortedProjections);
    splitRange(fromIndex, splitIndex);
    splitRange(splitIndex, toIndex);
  }

  /** One power iteration. The projections sum to zero, so the members need no centering. */
  private void refineProjections(int[] members, double[] projections) {
    double[] direction = new double[dimensionCount];
    for (int index = 0; index < members.length; index++) {
      addCentroid(members[index], projections[index], direction);
    }
    for (int index = 0; index < members.length; index++) {
      projections[index] = projectCentroid(members[index], direction);
    }
  }

  private void addCentroid(int centroid, double weight, double[] sum) {
    for (int dimension = 0; dimension < sum.length; dimension++) {
      sum[dimension] += weight * values[centroid * sum.length + dimension];
    }
  }

  private double projectCentroid(int centroid, double[] direction) {
    double sum = 0;
    for (int dimension = 0; dimension < direction.length; dimension++) {
      sum += direction[dimension] * values[centroid * direction.length + dimension];
    }
    return sum;
  }

  /** Shifts {@code projections} to a mean of 0 and scales them into [-1, 1]. */
  private static void normalize(double[] projections) {
    double sum = 0;
    for (double projection : projections) {
      sum += projection;
    }
    double maxMagnitude = Double.MIN_NORMAL;
    for (int index = 0; index < projections.length; index++) {
      projections[index] -= sum / projections.length;
      maxMagnitude = Math.max(maxMagnitude, Math.abs(projections[index]));
    }
    for (int index = 0; index < projections.length; index++) {
      projections[index] /= maxMagnitude;
    }
  }

  /** Returns the multiple of the group size that maximizes the variance between the two sides. */
  private int chooseSplit(double[] sortedProjections) {
    int count = sortedProjections.length;
    int bestSplit = groupSize;
    double bestVariance = -1;
    double prefixSum = 0;
    for (int split = 1; split < count; split++) {
      prefixSum += sortedProjections[split - 1];
      double variance = prefixSum * prefixSum / split / (count - split);
      if (split % groupSize == 0
          && Math.min(split, count - split) >= MIN_SPLIT_FRACTION * count
          && variance > bestVariance) {
        bestVariance = variance;
        bestSplit = split;
      }
    }
    return bestSplit;
  }
}
