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
  private static final Map<Integer, Int8Kernels> KERNELS_BY_WORD_COUNT = new ConcurrentHashMap<>();

  private final int wordCount;
  private final int maxRowDigit;
  private final Int8Kernels kernels;

  VectorInt8Multiplier(int dimensionCount, int maxRowDigit) {
    this.maxRowDigit = maxRowDigit;
    wordCount = Int8Kernels.padWordCount(Math.ceilDiv(dimensionCount, Integer.BYTES));
    kernels = KERNELS_BY_WORD_COUNT.computeIfAbsent(wordCount, Int8Kernels::new);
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
  public void prepareThread() {
    kernels.prepareThread();
  }

  @Override
  public void loadRows(EncodedCentroids centroids, RowBatch rows, int fromIndex, int rowCount) {
    int[] words = centroids.words;
    int rowLength = centroids.rowLength;
    long address = rows.rowAddress;
    for (int index = fromIndex; index < fromIndex + rowCount; index++) {
      int word = rows.selected[index] * rowLength;
      int endWord = word + rowLength;
      do {
        long target = address & ADDRESS_MASK;
        IntVector.fromArray(INTS, words, word).intoMemorySegment(MEMORY, target, ORDER);
        IntVector.fromArray(INTS, words, word + LANES)
            .intoMemorySegment(MEMORY, target + VECTOR_BYTES, ORDER);
        address += 2L * VECTOR_BYTES;
        word += 2 * LANES;
      } while (word != endWord);
    }
  }

  @Override
  public void multiplyRows(
      EncodedCentroids centroids,
      RowBatch rows,
      int fromIndex,
      int rowCount,
      PanelBuffer panel,
      long productAddress) {
    kernels.multiplyRows(rowCount, rows, panel, productAddress);
  }
}
