package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.lang.foreign.MemorySegment;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the vectors {@code point * scale - origin}, and bounds their errors. Not thread-safe.
 *
 * <p>With u = 2^-24, the <em>rounding margin</em> is g = (d + 128) u. A computed sum of d squares
 * is within g of the exact one. A vector's <em>residual</em> bounds the distance between its exact
 * and its encoded form: the measured quantization error, plus g times the norm. The latter covers
 * centering (u), a rotation (3u in each of at most 26 stages) or a float32 dot product (du + 8u),
 * and the 20 roundings that turn a product into a score.
 */
public final class PanelEncoder {
  /** Added to every norm. Its margin exceeds all errors from underflow. */
  static final float MIN_NORM = 0x1p-50f;

  private static final int BLOCK_DIMENSION_COUNT = 64;

  /** Coordinate i of a column is at {@code i * WIDTH + column}. Zeros fill the last words. */
  final float[] coordinates;

  /** The memory of a {@link NativeProjector}, if this encodes prefixes. */
  @Nullable MemorySegment projectionBuffer;

  private final float roundingMargin;
  private final float scale;
  private final float[] origin;
  private @Nullable PanelEncoder prefixEncoder;

  public PanelEncoder(float scale, float[] origin) {
    this.scale = scale;
    this.origin = origin;
    int paddingCount = Math.max(3, -origin.length & (OneDnn.TILE_WORD_COUNT * Integer.BYTES - 1));
    coordinates = new float[(origin.length + paddingCount) * WIDTH];
    roundingMargin = computeRoundingMargin(origin.length);
  }

  static float computeRoundingMargin(int dimensionCount) {
    return (dimensionCount + 128) * 0x1p-24f;
  }

  /** Loads the point at {@code offset} in {@code values}. Every column needs one. */
  public void setColumn(int column, float[] values, int offset) {
    for (int dimension = 0; dimension < origin.length; dimension++) {
      coordinates[dimension * WIDTH + column] = values[offset + dimension];
    }
  }

  /** Loads up to {@code rowCount} consecutive rows, and repeats the last. */
  void setColumns(float[] values, int firstRow, int rowCount) {
    setColumns(values, column -> firstRow + Math.min(column, rowCount - 1));
  }

  /** Loads a row for each column. It fills a few cache lines at a time so that they stay in L1. */
  void setColumns(float[] values, IntUnaryOperator rowByColumn) {
    for (int start = 0; start < origin.length; start += BLOCK_DIMENSION_COUNT) {
      int end = Math.min(origin.length, start + BLOCK_DIMENSION_COUNT);
      for (int column = 0; column < WIDTH; column++) {
        int offset = rowByColumn.applyAsInt(column) * origin.length;
        for (int dimension = start; dimension < end; dimension++) {
          coordinates[dimension * WIDTH + column] = values[offset + dimension];
        }
      }
    }
  }

  public void encodePanel(Multiplier multiplier, boolean isRow, Panel target) {
    float[] norms = target.norms;
    float[] residuals = target.residuals;
    VectorColumns.centerColumns(coordinates, scale, origin, target.squaredNorms);
    for (int column = 0; column < WIDTH; column++) {
      norms[column] = computeRoot(target.squaredNorms[column]) + MIN_NORM;
    }
    if (target.projection != null && target.prefix != null) {
      if (prefixEncoder == null) {
        prefixEncoder = new PanelEncoder(1, new float[target.projection.length]);
      }
      target.projection.encodePrefix(coordinates, isRow, target, target.prefix, prefixEncoder);
    }
    multiplier.encodeColumns(this, isRow, target);
    for (int column = 0; column < WIDTH; column++) {
      float margin = roundingMargin * norms[column];
      residuals[column] = computeRoot(residuals[column]) + margin;
      if (target.remainder != null) {
        target.remainder.residuals[column] =
            computeRoot(target.remainder.residuals[column]) + margin;
      }
      norms[column] += residuals[column];
    }
    target.updateMaxima();
  }

  /** Spreads heavy dimensions, which would set the scale of digits, by a Hadamard transform. */
  void rotateColumns() {
    rotateRange(0, origin.length);
  }

  /** Is {@link #rotateColumns} within each half of an even number of dimensions. */
  void rotateHalves() {
    rotateRange(0, origin.length / 2);
    rotateRange(origin.length / 2, origin.length / 2);
  }

  private void rotateRange(int firstDimension, int dimensionCount) {
    // The transform needs a power of two. Two overlapping blocks cover any other dimension count.
    int blockLength = Integer.highestOneBit(dimensionCount) * WIDTH;
    int lastShift = dimensionCount * WIDTH - blockLength;
    for (int shift = 0; shift <= lastShift; shift += Math.max(1, lastShift)) {
      int offset = firstDimension * WIDTH + shift;
      VectorColumns.flipSigns(coordinates);
      int length = WIDTH;
      for (; 8 * length <= blockLength; length *= 8) {
        VectorColumns.rotateOctets(coordinates, offset, blockLength, length);
      }
      for (; length < blockLength; length *= 2) {
        VectorColumns.rotatePairs(coordinates, offset, blockLength, length);
      }
    }
  }

  private float computeRoot(float sumOfSquares) {
    return (float) Math.sqrt(sumOfSquares) * (1 + roundingMargin);
  }
}
