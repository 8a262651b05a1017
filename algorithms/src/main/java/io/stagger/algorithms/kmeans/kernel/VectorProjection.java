package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_FMA;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import jdk.incubator.vector.FloatVector;

/** The loops of a {@link Projection}, on columns in the layout of {@link PanelEncoder}. */
final class VectorProjection {
  private static final int TILE_ROW_COUNT = 4;

  private VectorProjection() {}

  /** Multiplies the row-major {@code matrix} by each column of {@code source}. */
  static void projectColumns(float[] source, int dimensionCount, float[] matrix, float[] target) {
    for (int column = 0; column < WIDTH; column += 2 * LANES) {
      for (int row = 0; row < matrix.length / dimensionCount; row += TILE_ROW_COUNT) {
        projectTile(source, dimensionCount, matrix, row, column, target);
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

  /** Four rows by two vectors. Unrolled, since a vector is boxed if it crosses a call. */
  private static void projectTile(
      float[] source, int dimensionCount, float[] matrix, int row, int column, float[] target) {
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
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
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
    zero.add(left0).intoArray(target, index);
    zero.add(right0).intoArray(target, index + LANES);
    zero.add(left1).intoArray(target, index + WIDTH);
    zero.add(right1).intoArray(target, index + WIDTH + LANES);
    zero.add(left2).intoArray(target, index + 2 * WIDTH);
    zero.add(right2).intoArray(target, index + 2 * WIDTH + LANES);
    zero.add(left3).intoArray(target, index + 3 * WIDTH);
    zero.add(right3).intoArray(target, index + 3 * WIDTH + LANES);
  }
}
