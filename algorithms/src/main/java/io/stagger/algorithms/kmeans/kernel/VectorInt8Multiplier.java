package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Multiplies in oneDNN. A word holds four 8-bit <em>digits</em>, and each vector has its own scale.
 * Rows must be unsigned, so their digits have an offset.
 */
final class VectorInt8Multiplier implements Multiplier {
  private static final Map<Integer, long[]> KERNELS_BY_WORD_COUNT = new ConcurrentHashMap<>();

  private final int wordCount;
  private final int maxRowDigit;

  /** Kernel i multiplies {@code (i + 1) * ROW_STEP} rows. */
  private final long[] kernels;

  VectorInt8Multiplier(int dimensionCount, int maxRowDigit) {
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
  public boolean hasRemainder() {
    return true;
  }

  @Override
  public void encodeColumns(PanelEncoder source, boolean isRow, Panel target) {
    source.rotateColumns();
    for (Panel panel = target; panel != null; panel = panel.remainder) {
      for (int column = 0; column < WIDTH; column += LANES) {
        computeScales(source.coordinates, column, isRow ? maxRowDigit : Byte.MAX_VALUE, panel);
        VectorColumns.quantizeColumns(
            source.coordinates, column, Byte.SIZE, isRow, maxRowDigit + 1, panel);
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
    long target = targetAddress;
    for (int index = fromIndex; index < fromIndex + rowCount; index++) {
      long distance = sourceAddress + selected[index] * rowBytes - target;
      long endAddress = target + rowBytes;
      do {
        long source = (target + distance) & ADDRESS_MASK;
        IntVector.fromMemorySegment(INTS, MEMORY, source, ORDER)
            .intoMemorySegment(MEMORY, target & ADDRESS_MASK, ORDER);
        IntVector.fromMemorySegment(INTS, MEMORY, source + VECTOR_BYTES, ORDER)
            .intoMemorySegment(MEMORY, (target & ADDRESS_MASK) + VECTOR_BYTES, ORDER);
        target += 2L * VECTOR_BYTES;
      } while (target != endAddress);
    }
  }
}
