package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.ProductBuffer.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Multiplies in Java. A word holds two 16-bit digits. Each 16-bit lane sums the products of one
 * <em>chunk</em> of words, and the scales keep that sum from overflowing, by Cauchy-Schwarz.
 */
record VectorInt16Multiplier(int dimensionCount) implements Multiplier {
  private static final VectorSpecies<Short> DIGITS = ShortVector.SPECIES_PREFERRED;
  static final int CHUNK_WORD_COUNT = 32;

  /** Rounding adds at most sqrt(32) / 2 to this norm, whose square then stays below 2^15. */
  private static final float MAX_CHUNK_NORM = 178;

  @Override
  public int getWordCount() {
    return 2 * Math.ceilDiv(dimensionCount, 4);
  }

  @Override
  public boolean isCoarse() {
    return true;
  }

  @Override
  public void encodeColumns(PanelEncoder source, boolean isRow, Panel target) {
    source.rotateColumns();
    for (Panel panel = target; panel != null; panel = panel.remainder) {
      for (int column = 0; column < WIDTH; column += LANES) {
        computeScales(source.coordinates, column, panel);
        VectorColumns.quantizeColumns(source.coordinates, column, Short.SIZE, isRow, 0, panel);
      }
    }
  }

  private static void computeScales(float[] coordinates, int column, Panel target) {
    int chunkLength = 2 * CHUNK_WORD_COUNT * WIDTH;
    FloatVector maxSquares = FloatVector.zero(FLOATS);
    for (int half = 0; half < 2 * Math.ceilDiv(coordinates.length, chunkLength); half++) {
      int start = half / 2 * chunkLength;
      int end = Math.min(coordinates.length, start + chunkLength);
      FloatVector squares = FloatVector.zero(FLOATS);
      for (int index = start + half % 2 * WIDTH + column; index < end; index += 2 * WIDTH) {
        FloatVector values = FloatVector.fromArray(FLOATS, coordinates, index);
        squares = values.mul(values).add(squares);
      }
      maxSquares = FloatVector.zero(FLOATS).add(squares).max(maxSquares);
    }
    FloatVector.broadcast(FLOATS, PanelEncoder.MIN_NORM * PanelEncoder.MIN_NORM)
        .add(maxSquares)
        .sqrt()
        .div(MAX_CHUNK_NORM)
        .intoArray(target.scales, column);
  }

  @Override
  public void multiplyRows(
      EncodedCentroids centroids,
      ScoreBatch batch,
      ProductBuffer buffer,
      int fromIndex,
      int rowCount) {
    for (int word = 0; word < getWordCount(); word += CHUNK_WORD_COUNT) {
      int wordCount = Math.min(CHUNK_WORD_COUNT, getWordCount() - word);
      for (int row = 0; row < rowCount; row++) {
        int offset = batch.selected[fromIndex + row] * centroids.rowLength + word;
        System.arraycopy(
            centroids.words, offset, batch.rowChunks, row * CHUNK_WORD_COUNT, wordCount);
      }
      for (int row = 0; row < rowCount; row += ROW_STEP) {
        for (int offset = 0; offset < ROW_BYTES; offset += 2 * VECTOR_BYTES) {
          multiplyTile(
              batch.rowChunks,
              row * CHUNK_WORD_COUNT,
              wordCount,
              buffer.panelAddress + word * ROW_BYTES + offset,
              batch.rowAddress + row * ROW_BYTES + offset);
        }
      }
      addChunkSums(batch.rowAddress, buffer.productAddress, rowCount, word == 0 ? 0 : -1);
    }
  }

  /** Adds both halves of each word to its product, of which it keeps the {@code keptBits}. */
  private static void addChunkSums(
      long sumAddress, long productAddress, int rowCount, int keptBits) {
    for (int vector = 0; vector < rowCount * (WIDTH / LANES); vector++) {
      long offset = (long) vector * VECTOR_BYTES;
      long target = (productAddress & ADDRESS_MASK) + offset;
      IntVector sums =
          IntVector.fromMemorySegment(INTS, MEMORY, (sumAddress & ADDRESS_MASK) + offset, ORDER);
      IntVector.fromMemorySegment(INTS, MEMORY, target, ORDER)
          .and(keptBits)
          .add(sums.lanewise(VectorOperators.ASHR, Short.SIZE))
          .add(
              sums.lanewise(VectorOperators.LSHL, Short.SIZE)
                  .lanewise(VectorOperators.ASHR, Short.SIZE))
          .intoMemorySegment(MEMORY, target, ORDER);
    }
  }

  /** Four rows by two vectors. Unrolled, since a vector is boxed if it crosses a call. */
  private static void multiplyTile(
      int[] words, int offset, int wordCount, long panelAddress, long sumAddress) {
    ShortVector left0 = ShortVector.zero(DIGITS);
    ShortVector right0 = ShortVector.zero(DIGITS);
    ShortVector left1 = ShortVector.zero(DIGITS);
    ShortVector right1 = ShortVector.zero(DIGITS);
    ShortVector left2 = ShortVector.zero(DIGITS);
    ShortVector right2 = ShortVector.zero(DIGITS);
    ShortVector left3 = ShortVector.zero(DIGITS);
    ShortVector right3 = ShortVector.zero(DIGITS);

    for (int word = 0; word < wordCount; word++) {
      long address = (panelAddress & ADDRESS_MASK) + word * ROW_BYTES;
      ShortVector left = ShortVector.fromMemorySegment(DIGITS, MEMORY, address, ORDER);
      ShortVector right =
          ShortVector.fromMemorySegment(DIGITS, MEMORY, address + VECTOR_BYTES, ORDER);
      ShortVector digits = IntVector.broadcast(INTS, words[offset + word]).reinterpretAsShorts();
      left0 = digits.mul(left).add(left0);
      right0 = digits.mul(right).add(right0);
      digits =
          IntVector.broadcast(INTS, words[offset + word + CHUNK_WORD_COUNT]).reinterpretAsShorts();
      left1 = digits.mul(left).add(left1);
      right1 = digits.mul(right).add(right1);
      digits =
          IntVector.broadcast(INTS, words[offset + word + 2 * CHUNK_WORD_COUNT])
              .reinterpretAsShorts();
      left2 = digits.mul(left).add(left2);
      right2 = digits.mul(right).add(right2);
      digits =
          IntVector.broadcast(INTS, words[offset + word + 3 * CHUNK_WORD_COUNT])
              .reinterpretAsShorts();
      left3 = digits.mul(left).add(left3);
      right3 = digits.mul(right).add(right3);
    }
    ShortVector zero = ShortVector.zero(DIGITS);
    long address = sumAddress & ADDRESS_MASK;
    zero.add(left0).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(right0).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += ROW_BYTES;
    zero.add(left1).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(right1).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += ROW_BYTES;
    zero.add(left2).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(right2).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += ROW_BYTES;
    zero.add(left3).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(right3).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
  }
}
