package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_FMA;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/** Multiplies in Java. A word is a float32, and each vector is scaled to a norm of at most 1. */
record VectorFloatMultiplier(int dimensionCount) implements Multiplier {
  /** After adding this, the bits of a dot product count multiples of {@link #PRODUCT_UNIT}. */
  private static final float PRODUCT_OFFSET = 6;

  private static final float PRODUCT_UNIT = Math.ulp(PRODUCT_OFFSET);
  private static final int TILE_ROW_COUNT = 4;

  @Override
  public Multiplier withDimensionCount(int count) {
    return new VectorFloatMultiplier(count);
  }

  @Override
  public int getWordCount() {
    return dimensionCount;
  }

  @Override
  public boolean isCoarse() {
    return false;
  }

  @Override
  public void encodeColumns(PanelEncoder source, boolean isRow, Panel target) {
    for (int index = 0; index < target.words.length; index += LANES) {
      FloatVector.fromArray(FLOATS, source.coordinates, index)
          .div(FloatVector.fromArray(FLOATS, target.norms, index & (WIDTH - 1)))
          .reinterpretAsInts()
          .intoArray(target.words, index);
    }
    for (int column = 0; column < WIDTH; column++) {
      target.scales[column] = target.norms[column] * (isRow ? PRODUCT_UNIT : 1);
    }

    Arrays.fill(target.residuals, 0);
  }

  @Override
  public void storeRow(Panel panel, int column, EncodedCentroids target, int row) {
    for (int word = 0; word < dimensionCount; word++) {
      target.floatWords[row * target.rowLength + word] = panel.words[word * WIDTH + column];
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
    for (int row = 0; row < rowCount; row += TILE_ROW_COUNT) {
      for (int offset = 0; offset < ROW_BYTES; offset += 2 * VECTOR_BYTES) {
        multiplyTile(
            centroids,
            rows.selected,
            fromIndex + row,
            fromIndex + rowCount - 1,
            panel.address + offset,
            productAddress + row * ROW_BYTES + offset);
      }
    }
  }

  /** Four rows by two vectors. Unrolled, since a vector is boxed if it crosses a call. */
  private void multiplyTile(
      EncodedCentroids centroids,
      int[] selected,
      int index,
      int lastIndex,
      long panelAddress,
      long productAddress) {
    int[] words = centroids.floatWords;
    int offset0 = selected[index] * centroids.rowLength;
    int offset1 = selected[Math.min(index + 1, lastIndex)] * centroids.rowLength;
    int offset2 = selected[Math.min(index + 2, lastIndex)] * centroids.rowLength;
    int offset3 = selected[Math.min(index + 3, lastIndex)] * centroids.rowLength;
    FloatVector left0 = FloatVector.zero(FLOATS);
    FloatVector right0 = FloatVector.zero(FLOATS);
    FloatVector left1 = FloatVector.zero(FLOATS);
    FloatVector right1 = FloatVector.zero(FLOATS);
    FloatVector left2 = FloatVector.zero(FLOATS);
    FloatVector right2 = FloatVector.zero(FLOATS);
    FloatVector left3 = FloatVector.zero(FLOATS);
    FloatVector right3 = FloatVector.zero(FLOATS);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      long address = panelAddress + dimension * ROW_BYTES;
      FloatVector left = FloatVector.fromMemorySegment(FLOATS, MEMORY, address, ORDER);
      FloatVector right =
          FloatVector.fromMemorySegment(FLOATS, MEMORY, address + VECTOR_BYTES, ORDER);
      FloatVector value =
          FloatVector.broadcast(FLOATS, Float.intBitsToFloat(words[offset0 + dimension]));
      left0 = HAS_FMA ? value.fma(left, left0) : value.mul(left).add(left0);
      right0 = HAS_FMA ? value.fma(right, right0) : value.mul(right).add(right0);
      value = FloatVector.broadcast(FLOATS, Float.intBitsToFloat(words[offset1 + dimension]));
      left1 = HAS_FMA ? value.fma(left, left1) : value.mul(left).add(left1);
      right1 = HAS_FMA ? value.fma(right, right1) : value.mul(right).add(right1);
      value = FloatVector.broadcast(FLOATS, Float.intBitsToFloat(words[offset2 + dimension]));
      left2 = HAS_FMA ? value.fma(left, left2) : value.mul(left).add(left2);
      right2 = HAS_FMA ? value.fma(right, right2) : value.mul(right).add(right2);
      value = FloatVector.broadcast(FLOATS, Float.intBitsToFloat(words[offset3 + dimension]));
      left3 = HAS_FMA ? value.fma(left, left3) : value.mul(left).add(left3);
      right3 = HAS_FMA ? value.fma(right, right3) : value.mul(right).add(right3);
    }
    FloatVector offsets = FloatVector.broadcast(FLOATS, PRODUCT_OFFSET);
    IntVector offsetBits = offsets.reinterpretAsInts();
    long address = productAddress;
    offsets
        .add(left0)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address, ORDER);
    offsets
        .add(right0)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += ROW_BYTES;
    offsets
        .add(left1)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address, ORDER);
    offsets
        .add(right1)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += ROW_BYTES;
    offsets
        .add(left2)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address, ORDER);
    offsets
        .add(right2)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += ROW_BYTES;
    offsets
        .add(left3)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address, ORDER);
    offsets
        .add(right3)
        .reinterpretAsInts()
        .sub(offsetBits)
        .intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
  }
}
