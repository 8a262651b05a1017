package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorProjection.TILE_ROW_COUNT;

/** Multiplies dense float32 matrices with the kernel of a {@link Projection}. */
public final class MatrixProduct {
  private MatrixProduct() {}

  /**
   * Adds the dot product of {@code left[i]} and {@code right[j]} to each {@code target[i][j]}. All
   * rows of {@code left} and {@code right} have one length.
   */
  public static void addRowProducts(float[][] left, float[][] right, float[][] target) {
    int length = left[0].length;
    int paddedCount = Math.ceilDiv(left.length, TILE_ROW_COUNT) * TILE_ROW_COUNT;
    float[] matrix = new float[paddedCount * length];
    for (int row = 0; row < left.length; row++) {
      System.arraycopy(left[row], 0, matrix, row * length, length);
    }
    float[] columns = new float[length * WIDTH];
    float[] products = new float[paddedCount * WIDTH];
    for (int first = 0; first < right.length; first += WIDTH) {
      int columnCount = Math.min(WIDTH, right.length - first);
      for (int column = 0; column < columnCount; column++) {
        for (int index = 0; index < length; index++) {
          columns[index * WIDTH + column] = right[first + column][index];
        }
      }
      VectorProjection.projectColumns(columns, length, matrix, products);
      for (int row = 0; row < left.length; row++) {
        for (int column = 0; column < columnCount; column++) {
          target[row][first + column] += products[row * WIDTH + column];
        }
      }
    }
  }
}
