package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.DOUBLES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LONGS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.invoke.VarHandle;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * Multiplies in Java, with three multiply-adds in each float64 lane where float32 has two. A word
 * holds three 10-bit digits.
 *
 * <p>With B = 2^19, a word of a panel becomes x0 + x1 B + x2 B^2, and one of a row becomes c0 + c1
 * / B + c2 / B^2 (Kronecker substitution). Modulo B, their product is the dot product of the digits
 * and a small fraction.
 *
 * <p>Each <em>chunk</em> of words has a norm below 2^9. Its dot product is therefore within +-B/2,
 * and its fractions sum to less than 1. A sum that starts at 1.5 x 2^57 keeps its exponent, and its
 * 14 low mantissa bits are the dot product in units of 32. So each word adds an error below 17.
 */
record VectorPackedMultiplier(int dimensionCount) implements Multiplier {
  private static final int DIGITS_PER_WORD = 3;
  private static final int DIGIT_BITS = 10;
  private static final int UNUSED_LOW_BITS = Integer.SIZE - DIGITS_PER_WORD * DIGIT_BITS;
  private static final long DIGIT_MASK = (1 << DIGIT_BITS) - 1;
  private static final int BASE_BITS = 19;
  private static final int CHUNK_WORD_COUNT = 64;
  private static final int TILE_ROW_COUNT = 6;

  /** Leaves room for the rounding of 192 digits, and for the error of their sum. */
  private static final float MAX_CHUNK_NORM = 503;

  private static final float MAX_WORD_ERROR = 17;
  private static final double SUM_OFFSET = 0x1.8p57;
  private static final int SUM_BITS = 14;

  /** The float64 2^52 + 2^9 (1 + B + B^2). Flipping these bits of signed digits adds that value. */
  private static final long OFFSET_BITS =
      Double.doubleToRawLongBits(0x1p52 + 0x1p9 + 0x1p28 + 0x1p47);

  /** Without fences, C2 hoists all broadcasts of a step, and spills the 16 registers of AVX2. */
  private static final boolean PREVENTS_HOISTING = LANES == 8;

  @Override
  public Multiplier withDimensionCount(int count) {
    return new VectorPackedMultiplier(count);
  }

  @Override
  public int getWordCount() {
    return Math.ceilDiv(dimensionCount, DIGITS_PER_WORD);
  }

  @Override
  public boolean isCoarse() {
    return true;
  }

  @Override
  public void encodeColumns(PanelEncoder source, boolean isRow, Panel target) {
    source.rotateColumns();
    for (int column = 0; column < WIDTH; column += LANES) {
      computeScales(source.coordinates, column, target);
      VectorColumns.quantizeColumns(source.coordinates, column, DIGIT_BITS, isRow, 0, target);
    }
    // For scales s and t, 2st <= (s^2 / |x|) |c| + |x| (t^2 / |c|). So residuals cover the sums'
    // error.
    for (int column = 0; column < WIDTH; column++) {
      double scale = target.scales[column];
      double sumError =
          MAX_WORD_ERROR * getWordCount() * scale * scale / (2 * target.norms[column]);
      double residual = Math.sqrt(target.residuals[column]) + sumError;
      target.residuals[column] = (float) (residual * residual);
    }
  }

  private static void computeScales(float[] coordinates, int column, Panel target) {
    int chunkLength = CHUNK_WORD_COUNT * DIGITS_PER_WORD * WIDTH;
    FloatVector maxSquares =
        FloatVector.broadcast(FLOATS, PanelEncoder.MIN_NORM * PanelEncoder.MIN_NORM);
    for (int start = 0; start < coordinates.length; start += chunkLength) {
      int end = Math.min(coordinates.length, start + chunkLength);
      FloatVector squares = FloatVector.zero(FLOATS);
      for (int index = start + column; index < end; index += WIDTH) {
        FloatVector values = FloatVector.fromArray(FLOATS, coordinates, index);
        squares = values.mul(values).add(squares);
      }
      maxSquares = FloatVector.zero(FLOATS).add(squares).max(maxSquares);
    }
    FloatVector.zero(FLOATS)
        .add(maxSquares)
        .sqrt()
        .div(MAX_CHUNK_NORM)
        .intoArray(target.scales, column);
  }

  @Override
  public void storeRow(Panel panel, int column, EncodedCentroids target, int rowIndex) {
    double[] row = new double[getWordCount()];
    for (int word = 0; word < row.length; word++) {
      for (int shift = 0; shift < DIGITS_PER_WORD * DIGIT_BITS; shift += DIGIT_BITS) {
        int digit = (panel.words[word * WIDTH + column] << shift) >> (Integer.SIZE - DIGIT_BITS);
        row[word] = row[word] / (1 << BASE_BITS) + digit;
      }
    }
    target.packedRows[rowIndex] = row;
  }

  /** Each vector of words becomes one of its even columns and one of its odd columns. */
  @Override
  public void loadPanel(Panel panel, PanelBuffer buffer) {
    for (int vector = 0; vector < 2 * panel.words.length / LANES; vector++) {
      LongVector digits =
          IntVector.fromArray(INTS, panel.words, (vector >> 1) * LANES)
              .reinterpretAsLongs()
              .lanewise(LSHR, (vector & 1) * Integer.SIZE + UNUSED_LOW_BITS);
      digits
          .and(DIGIT_MASK)
          .or(digits.and(DIGIT_MASK << DIGIT_BITS).lanewise(LSHL, BASE_BITS - DIGIT_BITS))
          .or(
              digits
                  .and(DIGIT_MASK << (2 * DIGIT_BITS))
                  .lanewise(LSHL, 2 * (BASE_BITS - DIGIT_BITS)))
          .lanewise(XOR, OFFSET_BITS)
          .reinterpretAsDoubles()
          .sub(Double.longBitsToDouble(OFFSET_BITS))
          .intoMemorySegment(
              MEMORY, (buffer.address & ADDRESS_MASK) + (long) vector * VECTOR_BYTES, ORDER);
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
    int wordCount = getWordCount();
    for (int word = 0; word < wordCount; word += CHUNK_WORD_COUNT) {
      for (int row = 0; row < rowCount; row += TILE_ROW_COUNT) {
        for (int offset = 0; offset < 2 * ROW_BYTES; offset += 2 * VECTOR_BYTES) {
          multiplyTile(
              centroids.packedRows,
              rows.selected,
              fromIndex + row,
              fromIndex + rowCount - 1,
              word,
              Math.min(wordCount, word + CHUNK_WORD_COUNT),
              panel.address + offset,
              rows.rowAddress + 2 * ROW_BYTES * row + offset);
        }
      }
      addChunkSums(rows.rowAddress, productAddress, rowCount, word == 0 ? 0 : -1);
    }
  }

  /** Adds the low bits of each sum to its product, of which it keeps the {@code keptBits}. */
  private static void addChunkSums(
      long sumAddress, long productAddress, int rowCount, int keptBits) {
    for (int vector = 0; vector < rowCount * (WIDTH / LANES); vector++) {
      long source = (sumAddress & ADDRESS_MASK) + 2L * VECTOR_BYTES * vector;
      long target = (productAddress & ADDRESS_MASK) + (long) VECTOR_BYTES * vector;
      LongVector odd = LongVector.fromMemorySegment(LONGS, MEMORY, source + VECTOR_BYTES, ORDER);
      LongVector.fromMemorySegment(LONGS, MEMORY, source, ORDER)
          .lanewise(LSHL, Long.SIZE - SUM_BITS)
          .lanewise(LSHR, Integer.SIZE)
          .or(odd.lanewise(LSHL, Long.SIZE - SUM_BITS))
          .reinterpretAsInts()
          .lanewise(ASHR, Integer.SIZE - BASE_BITS)
          .add(IntVector.fromMemorySegment(INTS, MEMORY, target, ORDER).and(keptBits))
          .intoMemorySegment(MEMORY, target, ORDER);
    }
  }

  /** Six rows by two vectors. Unrolled, since a vector is boxed if it crosses a call. */
  private static void multiplyTile(
      double[][] rows,
      int[] selected,
      int index,
      int lastIndex,
      int firstWord,
      int endWord,
      long panelAddress,
      long sumAddress) {
    double[] row0 = rows[selected[index]];
    double[] row1 = rows[selected[Math.min(index + 1, lastIndex)]];
    double[] row2 = rows[selected[Math.min(index + 2, lastIndex)]];
    double[] row3 = rows[selected[Math.min(index + 3, lastIndex)]];
    double[] row4 = rows[selected[Math.min(index + 4, lastIndex)]];
    double[] row5 = rows[selected[Math.min(index + 5, lastIndex)]];
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector even0 = DoubleVector.broadcast(DOUBLES, SUM_OFFSET);
    DoubleVector odd0 = even0;
    DoubleVector even1 = even0;
    DoubleVector odd1 = even0;
    DoubleVector even2 = even0;
    DoubleVector odd2 = even0;
    DoubleVector even3 = even0;
    DoubleVector odd3 = even0;
    DoubleVector even4 = even0;
    DoubleVector odd4 = even0;
    DoubleVector even5 = even0;
    DoubleVector odd5 = even0;
    for (int word = firstWord; word < endWord; word++) {
      long address = (panelAddress + 2 * ROW_BYTES * word) & ADDRESS_MASK;
      DoubleVector even = DoubleVector.fromMemorySegment(DOUBLES, MEMORY, address, ORDER);
      DoubleVector odd =
          DoubleVector.fromMemorySegment(DOUBLES, MEMORY, address + VECTOR_BYTES, ORDER);
      DoubleVector value = DoubleVector.broadcast(DOUBLES, row0[word]);
      even0 = value.fma(even, even0);
      odd0 = value.fma(odd, odd0);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      value = DoubleVector.broadcast(DOUBLES, row1[word]);
      even1 = value.fma(even, even1);
      odd1 = value.fma(odd, odd1);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      value = DoubleVector.broadcast(DOUBLES, row2[word]);
      even2 = value.fma(even, even2);
      odd2 = value.fma(odd, odd2);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      value = DoubleVector.broadcast(DOUBLES, row3[word]);
      even3 = value.fma(even, even3);
      odd3 = value.fma(odd, odd3);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      value = DoubleVector.broadcast(DOUBLES, row4[word]);
      even4 = value.fma(even, even4);
      odd4 = value.fma(odd, odd4);
      if (PREVENTS_HOISTING) {
        VarHandle.acquireFence();
      }
      value = DoubleVector.broadcast(DOUBLES, row5[word]);
      even5 = value.fma(even, even5);
      odd5 = value.fma(odd, odd5);
    }
    long address = sumAddress & ADDRESS_MASK;
    zero.add(even0).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(odd0).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += 2 * ROW_BYTES;
    zero.add(even1).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(odd1).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += 2 * ROW_BYTES;
    zero.add(even2).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(odd2).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += 2 * ROW_BYTES;
    zero.add(even3).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(odd3).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += 2 * ROW_BYTES;
    zero.add(even4).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(odd4).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
    address += 2 * ROW_BYTES;
    zero.add(even5).intoMemorySegment(MEMORY, address, ORDER);
    zero.add(odd5).intoMemorySegment(MEMORY, address + VECTOR_BYTES, ORDER);
  }
}
