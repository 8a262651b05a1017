package io.stagger.api.points;

/**
 * Facts about a whole point dataset, which import collects. None depends on the partitioning.
 *
 * @param exponentRange {@link ExponentRange#of} every value of every point
 * @param isFloat16 true only if every value is exact in float16, and so a multiple of 2^-24
 */
public record PointDataset(
    long pointCount, int dimensionCount, ExponentRange exponentRange, boolean isFloat16) {
  public static final int MAX_DIMENSION_COUNT = 16_384;

  public PointDataset(long pointCount, int dimensionCount, ExponentRange exponentRange) {
    this(pointCount, dimensionCount, exponentRange, false);
  }
}
