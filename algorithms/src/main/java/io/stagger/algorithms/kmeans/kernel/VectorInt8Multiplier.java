package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Multiplies in oneDNN. A word holds four 8-bit <em>digits</em>, and each vector has its own scale.
 * Rows must be unsigned, so their digits have an offset. A Hadamard transform first spreads heavy
 * dimensions, which would otherwise set the scale.
 */
final class VectorInt8Multiplier implements Multiplier {
  private static final Map<Integer, long[]> KERNELS_BY_WORD_COUNT = new ConcurrentHashMap<>();

  private final int dimensionCount;
  private final int wordCount;
  private final int maxRowDigit;

  /** Kernel i multiplies {@code (i + 1) * ROW_STEP} rows. */
  private final long[] kernels;

  VectorInt8Multiplier(int dimensionCount, int maxRowDigit) {
    this.dimensionCount = dimensionCount;
    this.maxRowDigit = maxRowDigit;
    wordCount = Math.ceilDiv(dimensionCount, Integer.BYTES);
    kernels = KERNELS_BY_WORD_COUNT.computeIfAbsent(wordCount, VectorInt8Multiplier::createKernels);
  }

  private static long[] createKernels(int wordCount) {
    long[] kernels = new long[MAX_ROW_COUNT / ROW_STEP];
    long rowStride = (long) EncodedCentroids.getRowLength(wordCount) * Integer.BYTES;
    for (int index = 0; index < kernels.length; index++) {
      kernels[index] =
          OneDnn.createKernel((index + 1L) * ROW_STEP, rowStride, (long) wordCount * Integer.BYTES);
    }
    return kernels;
  }

  @Override
  public int getWordCount() {
    return wordCount;
  }

  @Override
  public boolean isCoarse() {
    return true;
  }

  @Override
  public void encodeColumns(PanelEncoder source, boolean isRow, Panel target) {
    // The transform needs a power of two. Two overlapping blocks cover any other dimension count.
    int blockLength = Integer.highestOneBit(dimensionCount) * WIDTH;
    int lastOffset = dimensionCount * WIDTH - blockLength;
    for (int offset = 0; offset <= lastOffset; offset += Math.max(1, lastOffset)) {
      VectorColumns.flipSigns(source.coordinates);
      for (int length = WIDTH; length < blockLength; length *= 2) {
        VectorColumns.rotatePairs(source.coordinates, offset, blockLength, length);
      }
    }
    for (Panel panel = target; panel != null; panel = panel.remainder) {
      for (int column = 0; column < WIDTH; column += LANES) {
        computeScales(source.coordinates, column, isRow ? maxRowDigit : Byte.MAX_VALUE, panel);
        quantizeColumns(source, column, isRow ? maxRowDigit + 1 : 0, panel);
      }
    }
  }

  private static void computeScales(float[] coordinates, int column, int maxDigit, Panel target) {
    IntVector maxBits = IntVector.broadcast(INTS, Float.floatToRawIntBits(PanelEncoder.MIN_NORM));
    for (int index = column; index < coordinates.length; index += WIDTH) {
      maxBits =
          FloatVector.fromArray(FLOATS, coordinates, index).abs().reinterpretAsInts().max(maxBits);
    }
    FloatVector.broadcast(FLOATS, 1f / maxDigit)
        .mul(maxBits.reinterpretAsFloats())
        .intoArray(target.scales, column);
  }

  /** Replaces the coordinates by their remainders. */
  private void quantizeColumns(PanelEncoder source, int column, int digitOffset, Panel target) {
    FloatVector scales = FloatVector.fromArray(FLOATS, target.scales, column);
    FloatVector inverses = FloatVector.broadcast(FLOATS, 1f).div(scales);
    FloatVector roundingOffsets = FloatVector.broadcast(FLOATS, ROUNDING_OFFSET + digitOffset);
    FloatVector squares = FloatVector.zero(FLOATS);
    FloatVector sums = FloatVector.zero(FLOATS);
    IntVector words = IntVector.zero(INTS);
    for (int dimension = 0; dimension < wordCount * Integer.BYTES; dimension++) {
      FloatVector values =
          FloatVector.fromArray(FLOATS, source.coordinates, dimension * WIDTH + column);
      FloatVector rounded = values.mul(inverses).add(roundingOffsets);
      FloatVector digits = rounded.sub(roundingOffsets);
      FloatVector errors = values.sub(digits.mul(scales));
      errors.intoArray(source.coordinates, dimension * WIDTH + column);
      squares = errors.mul(errors).add(squares);
      sums = digits.add(sums);
      // Shifts the digit in at the top. The last of a word's four stores is complete.
      words =
          rounded
              .reinterpretAsInts()
              .lanewise(VectorOperators.LSHL, 24)
              .or(IntVector.zero(INTS).or(words).lanewise(VectorOperators.LSHR, 8));
      words.intoArray(target.words, (dimension >> 2) * WIDTH + column);
    }
    squares.intoArray(target.residuals, column);
    scales.mul(-1f - maxRowDigit).mul(sums).intoArray(target.offsets, column);
  }

  @Override
  public void multiplyRows(
      EncodedCentroids centroids,
      ScoreBatch batch,
      ProductBuffer buffer,
      int fromIndex,
      int rowCount) {
    long rowBytes = (long) centroids.rowLength * Integer.BYTES;
    long centroidAddress = batch.loadCentroids(centroids);
    int first = batch.selected[fromIndex];
    long rowAddress = centroidAddress + first * rowBytes;
    // Labels and candidates, which are selected at index 0, are in no order.
    if (fromIndex == 0 || batch.selected[fromIndex + rowCount - 1] - first >= rowCount) {
      rowAddress = batch.rowAddress;
      gatherRows(centroidAddress, rowBytes, batch.selected, fromIndex, rowCount, rowAddress);
    }
    OneDnn.executeKernel(
        kernels[(rowCount - 1) / ROW_STEP], rowAddress, buffer.panelAddress, buffer.productAddress);
  }

  private static void gatherRows(
      long sourceAddress,
      long rowBytes,
      int[] selected,
      int fromIndex,
      int rowCount,
      long targetAddress) {
    for (long offset = 0; offset != rowBytes; offset += 2L * VECTOR_BYTES) {
      long firstSource = sourceAddress + offset;
      long firstTarget = targetAddress + offset;
      for (int row = 0; row < rowCount; row++) {
        long source = (firstSource + selected[fromIndex + row] * rowBytes) & ADDRESS_MASK;
        long target = (firstTarget + row * rowBytes) & ADDRESS_MASK;
        IntVector low = IntVector.fromMemorySegment(INTS, MEMORY, source, ORDER);
        IntVector high = IntVector.fromMemorySegment(INTS, MEMORY, source + VECTOR_BYTES, ORDER);
        low.intoMemorySegment(MEMORY, target, ORDER);
        high.intoMemorySegment(MEMORY, target + VECTOR_BYTES, ORDER);
      }
    }
  }
}
