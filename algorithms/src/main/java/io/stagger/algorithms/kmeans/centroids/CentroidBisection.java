package io.stagger.algorithms.kmeans.centroids;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Groups similar centroids by recursive bisection along the principal direction of their features.
 * A group's bound starts at its nearest centroid and falls with its fastest one, so the features
 * are the expected next position, the distance from the mean centroid, and the latest drift.
 */
public final class CentroidBisection {
  private static final int POWER_ITERATION_COUNT = 4;

  /** Each side of a split gets at least this fraction, which bounds the recursion depth. */
  private static final double MIN_SPLIT_FRACTION = 0.1;

  /** The standard deviation of each scalar feature, relative to the radius of all positions. */
  private static final double SCALAR_FEATURE_WEIGHT = 0.25;

  private final float[][] features;
  private final int groupSize;
  private final int[] order;

  private CentroidBisection(Centroids centroids, Centroids previous, float scale) {
    int dimensionCount = centroids.getDimensionCount();
    groupSize = CentroidGroups.chooseGroupSize(centroids.getCount(), dimensionCount);
    order = IntStream.range(0, centroids.getCount()).toArray();
    features = new float[order.length][];
    double[] mean = new double[dimensionCount];
    for (int centroid = 0; centroid < order.length; centroid++) {
      features[centroid] =
          extrapolatePosition(previous.copyRow(centroid), centroids.copyRow(centroid), scale);
      addCentroid(centroid, 1.0 / order.length, mean);
    }
    double[] squaredRadii = new double[order.length];
    Arrays.setAll(squaredRadii, centroid -> computeSquaredRadius(centroid, mean));
    double deviation =
        SCALAR_FEATURE_WEIGHT * Math.sqrt(Arrays.stream(squaredRadii).sum() / order.length);
    setScalarFeature(dimensionCount, squaredRadii, deviation);
    setScalarFeature(dimensionCount + 1, centroids.getSquaredDrifts(previous), deviation);
  }

  public static CentroidGroups groupCentroids(
      Centroids centroids, Centroids previous, float scale) {
    CentroidBisection bisection = new CentroidBisection(centroids, previous, scale);
    bisection.splitRange(0, centroids.getCount());
    return new CentroidGroups(bisection.order, centroids.getDimensionCount());
  }

  /** Returns the scaled position after one more equal update, with room for the scalar features. */
  private static float[] extrapolatePosition(float[] previous, float[] current, float scale) {
    float[] position = new float[current.length + 2];
    for (int dimension = 0; dimension < current.length; dimension++) {
      position[dimension] = 2 * (current[dimension] * scale) - previous[dimension] * scale;
    }
    return position;
  }

  private double computeSquaredRadius(int centroid, double[] mean) {
    double sum = 0;
    for (int dimension = 0; dimension < mean.length; dimension++) {
      double difference = features[centroid][dimension] - mean[dimension];
      sum += difference * difference;
    }
    return sum;
  }

  /** Stores the square roots of {@code squares}, scaled to the standard {@code deviation}. */
  private void setScalarFeature(int feature, double[] squares, double deviation) {
    double[] values = Arrays.stream(squares).map(Math::sqrt).toArray();
    normalize(values);
    double squareSum = Math.max(1, Arrays.stream(values).map(value -> value * value).sum());
    double factor = deviation * Math.sqrt(values.length / squareSum);
    for (int centroid = 0; centroid < values.length; centroid++) {
      features[centroid][feature] = (float) (factor * values[centroid]);
    }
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
    double[] direction = new double[features[0].length];
    for (int index = 0; index < members.length; index++) {
      addCentroid(members[index], projections[index], direction);
    }
    for (int index = 0; index < members.length; index++) {
      projections[index] = projectCentroid(members[index], direction);
    }
  }

  private void addCentroid(int centroid, double weight, double[] sum) {
    for (int dimension = 0; dimension < sum.length; dimension++) {
      sum[dimension] += weight * features[centroid][dimension];
    }
  }

  private double projectCentroid(int centroid, double[] direction) {
    double sum = 0;
    for (int dimension = 0; dimension < direction.length; dimension++) {
      sum += direction[dimension] * features[centroid][dimension];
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
