package io.stagger.algorithms.kmeans;

/** Scratch space for one point or centroid, scaled and relative to the origin of an index. */
final class CenteredPoint {
  /** Followed by zeros, so that a vector load may start at any dimension. */
  final float[] coordinates;

  float squaredNorm;

  /** See {@link BlockScorer#reduceNorm}. */
  float reducedNorm;

  private final int dimensionCount;

  CenteredPoint(int dimensionCount) {
    this.dimensionCount = dimensionCount;
    coordinates = new float[DistanceKernel.padLength(dimensionCount) + DistanceKernel.PADDING];
  }

  /** Sets all fields from the point at {@code offset} in {@code values}. */
  void centerValues(float[] values, int offset, CentroidIndex index) {
    squaredNorm = index.kernel.centerPoint(values, offset, index.scale, index.origin, coordinates);
    reducedNorm = BlockScorer.reduceNorm(squaredNorm, dimensionCount);
  }
}
