package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_FMA;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;

/** The loops of a {@link Projection}, on columns in the layout of {@link PanelEncoder}. */
final class VectorProjection {
  static final int TILE_ROW_COUNT = 4;

  /** These dimensions of all columns stay in the L1 cache. */
  private static final int BLOCK_DIMENSION_COUNT = 128;

  private VectorProjection() {}

  /** Multiplies the row-major {@code matrix} by each column of {@code source}. */
  static void projectColumns(float[] source, int dimensionCount, float[] matrix, float[] target) {
    int rowCount = matrix.length / dimensionCount;
    Arrays.fill(target, 0, rowCount * WIDTH, 0);
    for (int first = 0; first < dimensionCount; first += BLOCK_DIMENSION_COUNT) {
      for (int column = 0; column < WIDTH; column += 2 * LANES) {
        for (int row = 0; row < rowCount; row += TILE_ROW_COUNT) {
          projectTile(source, dimensionCount, first, matrix, row, column, target);
        }
      }
    }
  }

  static void sumSquares(float[] coordinates, int dimensionCount, float[] sums) {
    for (int column = 0; column < WIDTH; column += LANES) {
      FloatVector squares = FloatVector.zero(FLOATS);
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        FloatVector values = FloatVector.fromArray(FLOATS, coordinates, dimension * WIDTH + column);
        squares = values.mul(values).add(squares);
      }
      FloatVector.zero(FLOATS).add(squares).intoArray(sums, column);
    }
  }

  /**
   * Adds one block of dimensions to four rows by two vectors. Unrolled, since a vector is boxed if
   * it crosses a call.
   */
  private static void projectTile(
      float[] source,
      int dimensionCount,
      int firstDimension,
      float[] matrix,
      int row,
      int column,
      float[] target) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector left0 = zero;
    FloatVector right0 = zero;
    FloatVector left1 = zero;
    FloatVector right1 = zero;
    FloatVector left2 = zero;
    FloatVector right2 = zero;
    FloatVector left3 = zero;
    FloatVector right3 = zero;
    int offset = row * dimensionCount;
    int endDimension = Math.min(dimensionCount, firstDimension + BLOCK_DIMENSION_COUNT);
    for (int dimension = firstDimension; dimension < endDimension; dimension++) {
      FloatVector left = FloatVector.fromArray(FLOATS, source, dimension * WIDTH + column);
      FloatVector right = FloatVector.fromArray(FLOATS, source, dimension * WIDTH + column + LANES);
      FloatVector value = FloatVector.broadcast(FLOATS, matrix[offset + dimension]);
      left0 = HAS_FMA ? value.fma(left, left0) : value.mul(left).add(left0);
      right0 = HAS_FMA ? value.fma(right, right0) : value.mul(right).add(right0);
      value = FloatVector.broadcast(FLOATS, matrix[offset + dimensionCount + dimension]);
      left1 = HAS_FMA ? value.fma(left, left1) : value.mul(left).add(left1);
      right1 = HAS_FMA ? value.fma(right, right1) : value.mul(right).add(right1);
      value = FloatVector.broadcast(FLOATS, matrix[offset + 2 * dimensionCount + dimension]);
      left2 = HAS_FMA ? value.fma(left, left2) : value.mul(left).add(left2);
      right2 = HAS_FMA ? value.fma(right, right2) : value.mul(right).add(right2);
      value = FloatVector.broadcast(FLOATS, matrix[offset + 3 * dimensionCount + dimension]);
      left3 = HAS_FMA ? value.fma(left, left3) : value.mul(left).add(left3);
      right3 = HAS_FMA ? value.fma(right, right3) : value.mul(right).add(right3);
    }
    int index = row * WIDTH + column;
    FloatVector.fromArray(FLOATS, target, index).add(left0).intoArray(target, index);
    FloatVector.fromArray(FLOATS, target, index + LANES)
        .add(right0)
        .intoArray(target, index + LANES);
    FloatVector.fromArray(FLOATS, target, index + WIDTH)
        .add(left1)
        .intoArray(target, index + WIDTH);
    FloatVector.fromArray(FLOATS, target, index + WIDTH + LANES)
        .add(right1)
        .intoArray(target, index + WIDTH + LANES);
    FloatVector.fromArray(FLOATS, target, index + 2 * WIDTH)
        .add(left2)
        .intoArray(target, index + 2 * WIDTH);
    FloatVector.fromArray(FLOATS, target, index + 2 * WIDTH + LANES)
        .add(right2)
        .intoArray(target, index + 2 * WIDTH + LANES);
    FloatVector.fromArray(FLOATS, target, index + 3 * WIDTH)
        .add(left3)
        .intoArray(target, index + 3 * WIDTH);
    FloatVector.fromArray(FLOATS, target, index + 3 * WIDTH + LANES)
        .add(right3)
        .intoArray(target, index + 3 * WIDTH + LANES);
  }
}
