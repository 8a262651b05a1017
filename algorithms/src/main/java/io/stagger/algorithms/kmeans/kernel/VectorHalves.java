package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** The loops of {@link HalfScreen}. They need FMA, and panels of two vectors. */
final class VectorHalves {
  /** Covers the conversion and the root of a sum of squares, and a multiplication by a scale. */
  private static final float NORM_FACTOR = 1 + 0x1p-21f;

  private static final int CACHE_LINE_BYTES = 64;

  private VectorHalves() {}

  /**
   * For each column of {@code prefix}, sets the sum of its leading digits, and an upper bound on
   * the norm of its trailing digits less {@code digitOffset}.
   */
  static void measureHalves(
      Panel prefix, int digitOffset, float[] leadingSums, float[] trailingNorms) {
    int halfLength = prefix.words.length / 2;
    for (int column = 0; column < WIDTH; column += LANES) {
      IntVector sums = IntVector.zero(INTS);
      IntVector squares = IntVector.zero(INTS);
      for (int step = 0; step < halfLength / WIDTH * Integer.BYTES; step++) {
        int index = step / Integer.BYTES * WIDTH + column;
        int shift = step % Integer.BYTES * Byte.SIZE;
        sums =
            IntVector.fromArray(INTS, prefix.words, index)
                .lanewise(LSHL, shift)
                .lanewise(ASHR, Integer.SIZE - Byte.SIZE)
                .add(sums);
        IntVector digits =
            IntVector.fromArray(INTS, prefix.words, halfLength + index)
                .lanewise(LSHL, shift)
                .sub(digitOffset << (Integer.SIZE - Byte.SIZE))
                .lanewise(ASHR, Integer.SIZE - Byte.SIZE);
        squares = digits.mul(digits).add(squares);
      }
      FloatVector.zero(FLOATS)
          .add(IntVector.zero(INTS).or(sums).convert(I2F, 0))
          .intoArray(leadingSums, column);
      FloatVector.zero(FLOATS)
          .add(IntVector.zero(INTS).or(squares).convert(I2F, 0))
          .sqrt()
          .mul(NORM_FACTOR)
          .intoArray(trailingNorms, column);
    }
  }

  /** Reads each cache line of a range, and returns a checksum. Java has no prefetch instruction. */
  static int prefetchRange(long address, int byteCount) {
    long firstAddress = address & ADDRESS_MASK;
    int sum = 0;
    for (int line = 0; line < byteCount / CACHE_LINE_BYTES; line++) {
      sum += MEMORY.get(ValueLayout.JAVA_BYTE, firstAddress + (long) line * CACHE_LINE_BYTES);
    }
    return sum;
  }

  /** Sets the bases of {@code tile}, for points with these largest values. */
  static void computeBases(
      BoundTile tile, EncodedCentroids prefixes, float maxNorm, float maxResidual) {
    for (int index = 0; index < tile.length; index += LANES) {
      int first = tile.firstCentroid + index;
      FloatVector errors =
          FloatVector.fromArray(FLOATS, prefixes.norms, first)
              .mul(2 * maxResidual)
              .add(FloatVector.fromArray(FLOATS, prefixes.residuals, first).mul(2 * maxNorm));
      FloatVector.fromArray(FLOATS, prefixes.squaredNorms, first)
          .sub(errors)
          .intoArray(tile.bases, index);
      FloatVector.fromArray(FLOATS, prefixes.factors, first).intoArray(tile.factors, index);
      FloatVector.fromArray(FLOATS, prefixes.trailingNorms, first)
          .intoArray(tile.trailingNorms, index);
    }
  }

  /**
   * Copies half of each row {@code indexes[fromIndex...]} to the start of a row at {@code
   * targetAddress}. It reads and writes up to 96 bytes more, which a later row replaces.
   */
  static void gatherHalves(
      long sourceAddress,
      long rowBytes,
      long halfBytes,
      int[] indexes,
      int fromIndex,
      int rowCount,
      long targetAddress) {
    for (long offset = 0; offset < halfBytes; offset += 2L * CACHE_LINE_BYTES) {
      long target = targetAddress + offset;
      for (int index = fromIndex; index < fromIndex + rowCount; index++) {
        long source = (sourceAddress + offset + indexes[index] * rowBytes) & ADDRESS_MASK;
        long address = target & ADDRESS_MASK;
        IntVector.fromMemorySegment(INTS, MEMORY, source, ORDER)
            .intoMemorySegment(MEMORY, address, ORDER);
        IntVector.fromMemorySegment(INTS, MEMORY, source + VECTOR_BYTES, ORDER)
            .intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
        if (VECTOR_BYTES < CACHE_LINE_BYTES) {
          IntVector.fromMemorySegment(INTS, MEMORY, source + 2L * VECTOR_BYTES, ORDER)
              .intoMemorySegment(MEMORY, address + 2L * VECTOR_BYTES, ORDER);
          IntVector.fromMemorySegment(INTS, MEMORY, source + 3L * VECTOR_BYTES, ORDER)
              .intoMemorySegment(MEMORY, address + 3L * VECTOR_BYTES, ORDER);
        }
        target += rowBytes;
      }
    }
  }

  /**
   * Sets the gaps of the first {@code count} failures of {@code tile} from their leading products,
   * and lists in {@link BoundTile#retainedRows} those whose bits are below {@code minGapBits}.
   * Returns their count.
   */
  static int testLeadingHalves(
      BoundTile tile, int[] gapBits, int count, HalfScreen.PanelTerms terms, int minGapBits) {
    FloatVector leftOffsets = FloatVector.fromArray(FLOATS, terms.leadingOffsets, 0);
    FloatVector rightOffsets = FloatVector.fromArray(FLOATS, terms.leadingOffsets, LANES);
    FloatVector leftNorms = FloatVector.fromArray(FLOATS, terms.trailingNorms, 0);
    FloatVector rightNorms = FloatVector.fromArray(FLOATS, terms.trailingNorms, LANES);
    FloatVector leftScales = FloatVector.fromArray(FLOATS, terms.scales, 0);
    FloatVector rightScales = FloatVector.fromArray(FLOATS, terms.scales, LANES);
    FloatVector leftThresholds = FloatVector.fromArray(FLOATS, terms.thresholds, 0);
    FloatVector rightThresholds = FloatVector.fromArray(FLOATS, terms.thresholds, LANES);
    int[] failures = tile.failures;
    int[] retainedRows = tile.retainedRows;
    float[] norms = tile.trailingNorms;
    float[] factors = tile.factors;
    float[] bases = tile.bases;
    long firstAddress = tile.leadingProductAddress & ADDRESS_MASK;
    int retainedCount = 0;
    for (int row = 0; row < count; row++) {
      int index = failures[row];
      long address = firstAddress + row * ROW_BYTES;
      FloatVector norm = FloatVector.broadcast(FLOATS, norms[index]);
      FloatVector factor = FloatVector.broadcast(FLOATS, factors[index]);
      FloatVector base = FloatVector.broadcast(FLOATS, bases[index]);
      FloatVector left =
          leftScales
              .fma(
                  IntVector.fromMemorySegment(INTS, MEMORY, address, ORDER).convert(I2F, 0),
                  leftNorms.fma(norm, leftOffsets))
              .fma(factor, base)
              .sub(leftThresholds);
      FloatVector right =
          rightScales
              .fma(
                  IntVector.fromMemorySegment(INTS, MEMORY, address + VECTOR_BYTES, ORDER)
                      .convert(I2F, 0),
                  rightNorms.fma(norm, rightOffsets))
              .fma(factor, base)
              .sub(rightThresholds);
      gapBits[index] = left.reinterpretAsInts().min(right.reinterpretAsInts()).reduceLanes(MIN);
    }
    for (int row = 0; row < count; row++) {
      int index = failures[row];
      retainedRows[retainedCount] = row;
      failures[retainedCount] = index;
      retainedCount += (int) (((long) gapBits[index] - minGapBits) >>> (Long.SIZE - 1));
    }
    return retainedCount;
  }

  /**
   * Sets the gaps of the first {@code count} failures of {@code tile} from both of their products.
   * Keeps the failures without a positive gap, and returns their count.
   */
  static int testPrefixes(BoundTile tile, int[] gapBits, int count, HalfScreen.PanelTerms terms) {
    FloatVector leftOffsets = FloatVector.fromArray(FLOATS, terms.offsets, 0);
    FloatVector rightOffsets = FloatVector.fromArray(FLOATS, terms.offsets, LANES);
    FloatVector leftScales = FloatVector.fromArray(FLOATS, terms.scales, 0);
    FloatVector rightScales = FloatVector.fromArray(FLOATS, terms.scales, LANES);
    FloatVector leftThresholds = FloatVector.fromArray(FLOATS, terms.thresholds, 0);
    FloatVector rightThresholds = FloatVector.fromArray(FLOATS, terms.thresholds, LANES);
    int[] failures = tile.failures;
    int[] retainedRows = tile.retainedRows;
    float[] factors = tile.factors;
    float[] bases = tile.bases;
    long leadingAddress = tile.leadingProductAddress;
    long trailingAddress = tile.trailingProductAddress & ADDRESS_MASK;
    for (int row = 0; row < count; row++) {
      int index = failures[row];
      long leading = (leadingAddress + retainedRows[row] * ROW_BYTES) & ADDRESS_MASK;
      long trailing = trailingAddress + row * ROW_BYTES;
      FloatVector factor = FloatVector.broadcast(FLOATS, factors[index]);
      FloatVector base = FloatVector.broadcast(FLOATS, bases[index]);
      IntVector leftProducts =
          IntVector.fromMemorySegment(INTS, MEMORY, leading, ORDER)
              .add(IntVector.fromMemorySegment(INTS, MEMORY, trailing, ORDER));
      IntVector rightProducts =
          IntVector.fromMemorySegment(INTS, MEMORY, leading + VECTOR_BYTES, ORDER)
              .add(IntVector.fromMemorySegment(INTS, MEMORY, trailing + VECTOR_BYTES, ORDER));
      FloatVector left =
          leftScales
              .fma(leftProducts.convert(I2F, 0), leftOffsets)
              .fma(factor, base)
              .sub(leftThresholds);
      FloatVector right =
          rightScales
              .fma(rightProducts.convert(I2F, 0), rightOffsets)
              .fma(factor, base)
              .sub(rightThresholds);
      gapBits[index] = left.reinterpretAsInts().min(right.reinterpretAsInts()).reduceLanes(MIN);
    }
    int retainedCount = 0;
    for (int row = 0; row < count; row++) {
      int index = failures[row];
      failures[retainedCount] = index;
      retainedCount += (int) ((gapBits[index] - 1L) >>> (Long.SIZE - 1));
    }
    return retainedCount;
  }
}
