package io.stagger.algorithms.kmeans.kernel;

/** Scratch space for one point or centroid, scaled and relative to an origin. */
public final class CenteredPoint {
  /** Followed by zeros, so that a vector load may start at any dimension. */
  final float[] coordinates;

  public float squaredNorm;

  /** See {@link BlockScorer#reduceNorm}. */
  public float reducedNorm;

  private final int dimensionCount;

  public CenteredPoint(int dimensionCount) {
    this.dimensionCount = dimensionCount;
    coordinates = new float[DistanceKernel.padLength(dimensionCount) + DistanceKernel.PADDING];
  }

  /** Sets all fields by {@link DistanceKernel#centerPoint}. */
  public void centerValues(
      DistanceKernel kernel, float[] values, int offset, float scale, float[] origin) {
    squaredNorm = kernel.centerPoint(values, offset, scale, origin, coordinates);
    reducedNorm = BlockScorer.reduceNorm(squaredNorm, dimensionCount);
  }
}
