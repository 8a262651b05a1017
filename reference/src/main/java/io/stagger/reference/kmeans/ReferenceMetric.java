package io.stagger.reference.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import java.util.Arrays;

/** What the metrics of k-means do differently. */
public enum ReferenceMetric {
  EUCLIDEAN,
  COSINE;

  /** Returns {@code rows}, scaled to unit length for {@link #COSINE}. */
  public float[][] prepareRows(float[][] rows) {
    if (this == EUCLIDEAN) {
      return rows;
    }
    float[][] unitRows = new float[rows.length][];
    for (int row = 0; row < rows.length; row++) {
      float[] values = rows[row];
      double[] vector = new double[values.length];
      Arrays.setAll(vector, dimension -> values[dimension]);
      double norm = computeNorm(vector);
      if (norm == 0) {
        throw invalidInput("row %d is a zero vector, which metric cosine rejects".formatted(row));
      }
      unitRows[row] = divideVector(vector, norm);
    }
    return unitRows;
  }

  /** Returns the centroid of {@code pointCount} points with the given {@code sum}. */
  float[] computeCentroid(double[] sum, int pointCount, float[] previous) {
    double divisor = this == COSINE ? computeNorm(sum) : pointCount;
    return divisor == 0 ? previous : divideVector(sum, divisor);
  }

  private static double computeNorm(double[] vector) {
    return Math.sqrt(Arrays.stream(vector).reduce(0, (sum, value) -> sum + value * value));
  }

  private static float[] divideVector(double[] vector, double divisor) {
    float[] quotient = new float[vector.length];
    for (int dimension = 0; dimension < vector.length; dimension++) {
      quotient[dimension] = (float) (vector[dimension] / divisor);
    }
    return quotient;
  }
}
