package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.VectorDistance.addMultiple;
import static io.stagger.algorithms.kmeans.kernel.VectorDistance.computeDotProduct;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.MatrixProduct;
import java.util.Arrays;
import java.util.Optional;

/** Approximates the leading principal axes of a sample of centroids, by subspace iteration. */
final class PrincipalAxes {
  static final int MAX_SAMPLE_SIZE = 16_384;
  private static final int SAMPLES_PER_PRODUCT = 512;
  private static final int ITERATION_COUNT = 8;

  /** Prefixes that hold less of the variance exclude too few centroids. */
  private static final double MIN_VARIANCE_SHARE = 0.65;

  /** An axis is dropped if orthogonalization leaves less of its squared norm, which is noise. */
  private static final float MIN_INDEPENDENT_SHARE = 1e-8f;

  private PrincipalAxes() {}

  /** Returns axes that are orthonormal or zero, unless they hold too little of the variance. */
  static Optional<float[][]> findAxes(Centroids centroids, float[] origin, int axisCount) {
    float[][] covariance = computeCovariance(centroids, origin);
    float[][] axes = new float[axisCount][];
    Arrays.setAll(axes, axis -> readDirection(centroids, origin, axis, axisCount));
    double variance = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      variance = 0;
      float[][] products = new float[axisCount][origin.length];
      MatrixProduct.addRowProducts(axes, covariance, products);
      for (int axis = 0; axis < axisCount; axis++) {
        variance += computeDotProduct(products[axis], 0, 1, axes[axis]);
        axes[axis] = orthonormalize(products[axis], axes, axis);
      }
    }
    return variance >= MIN_VARIANCE_SHARE ? Optional.of(axes) : Optional.empty();
  }

  /** Uses directions, so that no outlier dominates and the trace is 1. */
  private static float[][] computeCovariance(Centroids centroids, float[] origin) {
    int sampleSize = Math.min(MAX_SAMPLE_SIZE, centroids.getCount());
    float weight = (float) (1 / Math.sqrt(sampleSize));
    float[][] covariance = new float[origin.length][origin.length];
    for (int first = 0; first < sampleSize; first += SAMPLES_PER_PRODUCT) {
      float[][] columns =
          new float[origin.length][Math.min(SAMPLES_PER_PRODUCT, sampleSize - first)];
      for (int index = 0; index < columns[0].length; index++) {
        float[] direction = readDirection(centroids, origin, first + index, sampleSize);
        for (int dimension = 0; dimension < origin.length; dimension++) {
          columns[dimension][index] = weight * direction[dimension];
        }
      }
      MatrixProduct.addRowProducts(columns, columns, covariance);
    }
    return covariance;
  }

  /** Returns the unit or zero vector to one of {@code count} evenly spaced centroids. */
  private static float[] readDirection(Centroids centroids, float[] origin, int index, int count) {
    int offset = (int) ((long) index * centroids.getCount() / count) * origin.length;
    float[] values = centroids.getValues();
    double squaredNorm = Double.MIN_NORMAL;
    for (int dimension = 0; dimension < origin.length; dimension++) {
      double difference = (double) values[offset + dimension] - origin[dimension];
      squaredNorm += difference * difference;
    }
    double inverse = 1 / Math.sqrt(squaredNorm);
    float[] direction = new float[origin.length];
    for (int dimension = 0; dimension < origin.length; dimension++) {
      direction[dimension] =
          (float) (((double) values[offset + dimension] - origin[dimension]) * inverse);
    }
    return direction;
  }

  /** Removes the components along {@code axisCount} axes twice, since once leaves errors. */
  private static float[] orthonormalize(float[] vector, float[][] axes, int axisCount) {
    float minSquaredNorm = MIN_INDEPENDENT_SHARE * computeDotProduct(vector, 0, 1, vector);
    for (int step = 0; step < 2 * axisCount; step++) {
      float[] axis = axes[step % axisCount];
      addMultiple(axis, 0, -computeDotProduct(axis, 0, 1, vector), vector);
    }
    float squaredNorm = computeDotProduct(vector, 0, 1, vector);
    float[] result = new float[vector.length];
    if (squaredNorm > Math.max(minSquaredNorm, Float.MIN_NORMAL)) {
      addMultiple(vector, 0, (float) (1 / Math.sqrt(squaredNorm)), result);
    }
    return result;
  }
}
