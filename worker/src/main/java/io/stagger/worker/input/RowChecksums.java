package io.stagger.worker.input;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.PointDataset;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.RowShape;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of every id and value that an import takes from its input. They do not depend on the
 * splits, so an import on other workers has the same ones. They are stored: never change them.
 */
public final class RowChecksums {
  /** Odd, and 5 modulo 8, so its powers have the longest period modulo 2^64. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final long[] COORDINATE_KEYS =
      LongStream.rangeClosed(1, PointDataset.MAX_DIMENSION_COUNT)
          .map(index -> HashCommon.murmurHash3(index) | 1)
          .toArray();

  private RowChecksums() {}

  /** Returns the sum of the rows' hashes. A graph does not depend on the order of its rows. */
  public static long sumGraphRows(EdgeBatch batch, RowShape shape, boolean hasTextIds) {
    boolean hasTarget = shape.getIdCount() == 2;
    boolean hasValue = shape.hasValue();
    long sum = 0;
    for (int row = 0; row < batch.count; row++) {
      long hash;
      if (hasTextIds) {
        int firstId = row * shape.getIdCount();
        int start = batch.textOffsets[firstId];
        hash =
            hashText(batch.text, start, batch.textOffsets[firstId + shape.getIdCount()])
                + batch.textOffsets[firstId + 1]
                - start;
      } else {
        hash = HashCommon.mix(batch.sources[row]) + (hasTarget ? batch.targets[row] : 0);
      }
      if (hasValue) {
        hash = HashCommon.mix(hash) + Double.doubleToRawLongBits(batch.values[row]);
      }
      sum += HashCommon.murmurHash3(hash + MULTIPLIER);
    }
    EdgeBatch loneSources = batch.findLoneSources();
    return loneSources == null ? sum : sum + sumGraphRows(loneSources, RowShape.VERTEX, hasTextIds);
  }

  /** Returns the checksum of the points of {@code checksum}, followed by those of a batch. */
  public static long appendPoints(
      long checksum, float[] values, int rowCount, int dimensionCount, @Nullable VertexIds ids) {
    long result = checksum;
    for (int row = 0; row < rowCount; row++) {
      long hash =
          switch (ids) {
            case null -> 0;
            case VertexIds.Numeric numeric -> HashCommon.mix(numeric.values()[row]);
            case VertexIds.Text text ->
                hashText(text.utf8(), text.offsets()[row], text.offsets()[row + 1]);
          };
      hash += hashCoordinates(values, row * dimensionCount, dimensionCount);
      result = result * MULTIPLIER + HashCommon.murmurHash3(hash + MULTIPLIER);
    }
    return result;
  }

  /** Returns the checksum of the points of {@code first}, followed by those of {@code second}. */
  public static long concatenatePoints(long first, long second, int secondRowCount) {
    long shifted = first;
    long power = MULTIPLIER;
    for (int exponent = secondRowCount; exponent > 0; exponent >>= 1, power *= power) {
      shifted *= (exponent & 1) == 0 ? 1 : power;
    }
    return shifted + second;
  }

  private static long hashCoordinates(float[] values, int offset, int dimensionCount) {
    long hash = 0;
    for (int index = 0; index < dimensionCount; index++) {
      hash += Float.floatToRawIntBits(values[offset + index]) * COORDINATE_KEYS[index];
    }
    return hash;
  }

  /** The lower 32 bits of the result are 0. */
  private static long hashText(byte[] text, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(text, start, end - start);
    return checksum.getValue() << Integer.SIZE;
  }
}
