package io.stagger.algorithms.kmeans.kernel;

/**
 * Estimates squared distances between vectors times {@code scale} in float32.
 *
 * <p>An estimate adds d positive terms in at least four lanes, and at most 31 more additions
 * follow. With 3 roundings in a term and 2 in a bound, the relative error is below (d/4 + 40)
 * 2^-24. Underflow adds less than 2^-120.
 */
public record DistanceEstimator(int dimensionCount, float scale) {
  private static final float UNDERFLOW_MARGIN = 0x1p-120f;

  /** Compares one row of each of two row-major matrices. */
  public float estimateDistance(float[] left, int leftRow, float[] right, int rightRow) {
    return VectorDistance.computeSquaredDistance(
        left, leftRow * dimensionCount, right, rightRow * dimensionCount, dimensionCount, scale);
  }

  public float computeLowerBound(float estimate) {
    return estimate * (1 - getRelativeMargin()) - UNDERFLOW_MARGIN;
  }

  public float computeUpperBound(float estimate) {
    return estimate * (1 + getRelativeMargin()) + UNDERFLOW_MARGIN;
  }

  private float getRelativeMargin() {
    return (dimensionCount / 4f + 48) * 0x1p-24f;
  }
}
