package io.stagger.algorithms.kmeans;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A point that seeding may choose; see {@link SeedSelector}.
 *
 * @param row its index among the rows that the rounds use
 * @param weight its positive squared distance to the nearest seed of the earlier horizons
 * @param distance the least of its weight and its squared distance to the {@link
 *     SeedProgress#batches}
 * @param values its stored coordinates, in float16 if that is exact and shorter, or else float32
 */
record SeedCandidate(long row, double weight, double distance, ByteBuffer values) {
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

  /** Views {@code sums}, the little-endian bytes of a result of {@link #encodeSums}. */
  static SeedCandidate wrapSums(long row, ByteBuffer sums) {
    int valueBytes = sums.limit() - 2 * Double.BYTES;
    return new SeedCandidate(
        row,
        sums.getDouble(valueBytes),
        sums.getDouble(valueBytes + Double.BYTES),
        sums.slice(0, valueBytes).order(ByteOrder.LITTLE_ENDIAN));
  }

  void copyValues(float[] target, int offset, int dimensionCount) {
    if (values.limit() == getLongCount(dimensionCount, Float.BYTES) * Long.BYTES) {
      values.asFloatBuffer().get(target, offset, dimensionCount);
      return;
    }
    for (int index = 0; index < dimensionCount; index++) {
      target[offset + index] = Float.float16ToFloat(values.getShort(index * Short.BYTES));
    }
  }

  private static int getLongCount(int valueCount, int bytesPerValue) {
    return Math.ceilDiv(valueCount * bytesPerValue, Long.BYTES);
  }
}
