package io.stagger.algorithms.kmeans;

import io.stagger.api.points.PointDataset;

/**
 * A point that seeding may choose; see {@link SeedSelector}.
 *
 * @param row its index among the rows that the rounds use
 * @param sums a result of {@link #encodeSums}. The stored coordinates are in float16 if that is
 *     exact and shorter, or else in float32.
 */
record SeedCandidate(long row, long[] sums) {
  /** The objects around one candidate in a table and in a replay. */
  private static final int OVERHEAD_BYTES = 64;

  static int estimateBytes(PointDataset dataset) {
    return OVERHEAD_BYTES
        + dataset.dimensionCount() * (dataset.isFloat16() ? Short.BYTES : Float.BYTES);
  }

  /** Returns a row of sums: the coordinates, followed by {@code weight} and {@code distance}. */
  static long[] encodeSums(float[] point, double weight, double distance) {
    boolean isHalf =
        getLongCount(point.length, Short.BYTES) < getLongCount(point.length, Float.BYTES);
    for (float value : point) {
      isHalf &= Float.float16ToFloat(Float.floatToFloat16(value)) == value;
    }
    int byteCount = isHalf ? Short.BYTES : Float.BYTES;
    int valuesPerLong = Long.BYTES / byteCount;
    long[] sums = new long[getLongCount(point.length, byteCount) + 2];
    for (int index = 0; index < point.length; index++) {
      long bits =
          isHalf
              ? Short.toUnsignedLong(Float.floatToFloat16(point[index]))
              : Integer.toUnsignedLong(Float.floatToRawIntBits(point[index]));
      sums[index / valuesPerLong] |= bits << (index % valuesPerLong * byteCount * Byte.SIZE);
    }
    sums[sums.length - 2] = Double.doubleToRawLongBits(weight);
    sums[sums.length - 1] = Double.doubleToRawLongBits(distance);
    return sums;
  }

  /** Returns its positive squared distance to the nearest seed of the earlier horizons. */
  double getWeight() {
    return Double.longBitsToDouble(sums[sums.length - 2]);
  }

  /**
   * Returns the least of its weight and its squared distance to the {@link SeedProgress#batches}.
   */
  double getDistance() {
    return Double.longBitsToDouble(sums[sums.length - 1]);
  }

  void copyValues(float[] target, int offset, int dimensionCount) {
    if (sums.length - 2 == getLongCount(dimensionCount, Float.BYTES)) {
      for (int index = 0; index < dimensionCount; index++) {
        target[offset + index] =
            Float.intBitsToFloat((int) (sums[index / 2] >>> (index % 2 * Integer.SIZE)));
      }
      return;
    }
    for (int index = 0; index < dimensionCount; index++) {
      target[offset + index] =
          Float.float16ToFloat((short) (sums[index / 4] >>> (index % 4 * Short.SIZE)));
    }
  }

  private static int getLongCount(int valueCount, int bytesPerValue) {
    return Math.ceilDiv(valueCount * bytesPerValue, Long.BYTES);
  }
}
