package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;

import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;

/**
 * Multiplies in oneDNN. A word holds four 8-bit <em>digits</em>, and each vector has its own scale.
 * Rows must be unsigned, so their digits have an offset.
 */
final class VectorInt8Multiplier implements Multiplier {
  /**
   * With VNNI, panel bounds saved 9% of the maps' time in one run at k = 50,000, but nothing in one
   * at k = 8,192, so they are off there. Turn them on for a large k; see journal/kmeans-avx2.md.
   */
  private static final boolean FORCES_PANEL_BOUNDS =
      Boolean.getBoolean("stagger.kmeans.panelBounds");

  private final int wordCount;
  private final int maxRowDigit;
  private final boolean prefersPanelBounds;
  private final Int8Kernels kernels;

  /** Multiplies half of each row, for a {@link HalfScreen}. Only prefixes may have them. */
  private final @Nullable Int8Kernels halfKernels;

  /** Rows have 7 bits exactly if oneDNN has neither VNNI nor AMX. */
  VectorInt8Multiplier(int dimensionCount, int maxRowDigit) {
    this(
        dimensionCount,
        maxRowDigit,
        FORCES_PANEL_BOUNDS || (maxRowDigit < Byte.MAX_VALUE && LANES == Byte.SIZE));
  }

  VectorInt8Multiplier(int dimensionCount, int maxRowDigit, boolean prefersPanelBounds) {
    this(dimensionCount, maxRowDigit, prefersPanelBounds, false);
  }

  private VectorInt8Multiplier(
      int dimensionCount, int maxRowDigit, boolean prefersPanelBounds, boolean hasHalves) {
    // Tiles would need another configuration for the halves.
    this.prefersPanelBounds = prefersPanelBounds && LANES >= Byte.SIZE && !OneDnn.USES_TILES;
    this.maxRowDigit = maxRowDigit;
    wordCount = Int8Kernels.padWordCount(Math.ceilDiv(dimensionCount, Integer.BYTES));
    int rowLength = EncodedCentroids.getRowLength(wordCount);
    kernels = Int8Kernels.getKernels(wordCount, rowLength);
    halfKernels = hasHalves ? Int8Kernels.getKernels(wordCount / 2, rowLength) : null;
  }

  @Override
  public Multiplier withDimensionCount(int count) {
    return new VectorInt8Multiplier(count, maxRowDigit, prefersPanelBounds, prefersPanelBounds);
  }

  /** Returns null unless the two halves of each vector are rotated separately. */
  @Nullable Int8Kernels getHalfKernels() {
    return halfKernels;
  }

  /** Returns what is added to each digit of a row, to make it unsigned. */
  int getRowOffset() {
    return maxRowDigit + 1;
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
  public boolean prefersPanelBounds() {
    return prefersPanelBounds;
  }

  @Override
  public void encodeColumns(PanelEncoder source, boolean isRow, Panel target) {
    if (halfKernels == null) {
      source.rotateColumns();
    } else {
      source.rotateHalves();
    }
    for (Panel panel = target; panel != null; panel = panel.remainder) {
      for (int column = 0; column < WIDTH; column += LANES) {
        computeScales(source.coordinates, column, isRow ? maxRowDigit : Byte.MAX_VALUE, panel);
        VectorColumns.quantizeColumns(
            source.coordinates, column, Byte.SIZE, isRow, getRowOffset(), panel);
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
        .mul(IntVector.zero(INTS).or(maxBits).reinterpretAsFloats())
        .intoArray(target.scales, column);
  }

  @Override
  public void prepareThread() {
    kernels.prepareThread();
  }

  @Override
  public void storeRow(Panel panel, int column, EncodedCentroids target, int row) {
    long address = target.digits.address() + (long) row * target.rowLength * Integer.BYTES;
    for (int word = 0; word < wordCount; word++) {
      MEMORY.set(
          ValueLayout.JAVA_INT_UNALIGNED,
          (address & ADDRESS_MASK) + (long) word * Integer.BYTES,
          panel.words[word * WIDTH + column]);
    }
  }

  @Override
  public void loadRows(EncodedCentroids centroids, RowBatch rows, int fromIndex, int rowCount) {
    int[] selected = rows.selected;
    long rowBytes = (long) centroids.rowLength * Integer.BYTES;
    long digitAddress = centroids.digits.address();
    // Labels and candidates, which are selected at index 0, are in no order.
    if (fromIndex > 0 && selected[fromIndex + rowCount - 1] - selected[fromIndex] < rowCount) {
      rows.loadedAddress = digitAddress + selected[fromIndex] * rowBytes;
      return;
    }
    rows.loadedAddress = rows.rowAddress;
    long target = rows.rowAddress;
    for (int index = fromIndex; index < fromIndex + rowCount; index++) {
      long distance = digitAddress + selected[index] * rowBytes - target;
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

  @Override
  public void multiplyRows(
      EncodedCentroids centroids,
      RowBatch rows,
      int fromIndex,
      int rowCount,
      PanelBuffer panel,
      long productAddress) {
    kernels.multiplyRows(rowCount, rows, rows.loadedAddress, panel.address, productAddress);
  }
}
