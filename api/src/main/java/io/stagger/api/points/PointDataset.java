package io.stagger.api.points;

/**
 * Facts about a whole point dataset, which import collects. None depends on the partitioning.
 *
 * @param exponentRange {@link ExponentRange#of} every value of every point
 */
public record PointDataset(long pointCount, int dimensionCount, ExponentRange exponentRange) {
  public static final int MAX_DIMENSION_COUNT = 16_384;
}
