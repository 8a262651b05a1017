package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps a vector v to a short <em>prefix</em>, whose products bound those of whole vectors.
 * Immutable.
 *
 * <p>The rows of a matrix P of norm at most 1 are the leading principal axes. I - P^T P is then
 * positive semidefinite, so with t(v)^2 = |v|^2 - |Pv|^2, Cauchy-Schwarz gives x.c <= Px.Pc + t(x)
 * t(c). The prefix is Pv, followed by an upper bound on t(v). A score of prefixes is thus a lower
 * bound on the score, whatever the axes are.
 *
 * <p>Each of the h computed coordinates of Pv is within g |v| of the exact one, for the rounding
 * margin g of {@link PanelEncoder}. So m = g sqrt(h + 1) times |v| is added to a prefix's residual.
 * The computed t(v)^2 is too low by less than (2m + m^2 + 3g) |v|^2, and is raised by 3m |v|^2.
 */
public final class Projection {
  /** Covers the rounding of the scaled axes: 2^-24 of their Frobenius norm. */
  private static final double SCALE_MARGIN = 0x1p-16;

  /** Multiplies prefixes. */
  final Multiplier multiplier;

  /** The length of a prefix. */
  final int length;

  /** The rows of P, and one of zeros. */
  private final float[] matrix;

  /** Null if the multiplier does not use oneDNN. */
  private final @Nullable NativeProjector nativeProjector;

  private final int dimensionCount;
  private final float margin;

  /**
   * Scales {@code axes} to a matrix norm of at most 1. They should be orthonormal.
   *
   * @param axes finite; one fewer than a multiple of 64
   * @param multiplier that of whole vectors
   */
  public Projection(float[][] axes, Multiplier multiplier) {
    length = axes.length + 1;
    dimensionCount = axes[0].length;
    this.multiplier = multiplier.withDimensionCount(length);
    margin = PanelEncoder.computeRoundingMargin(dimensionCount) * (float) Math.sqrt(length);
    float factor = (float) ((1 - SCALE_MARGIN) / Math.sqrt(Math.max(1, boundSquaredNorm(axes))));
    matrix = new float[length * dimensionCount];
    for (int row = 0; row < axes.length; row++) {
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        matrix[row * dimensionCount + dimension] = axes[row][dimension] * factor;
      }
    }
    nativeProjector =
        multiplier instanceof VectorInt8Multiplier
            ? new NativeProjector(matrix, dimensionCount)
            : null;
  }

  /**
   * Sets the prefix of {@code target} from its centered {@code coordinates}, squared norms and
   * norms.
   */
  void encodePrefix(
      float[] coordinates, boolean isRow, Panel target, Panel prefix, PanelEncoder prefixEncoder) {
    float[] projected = prefixEncoder.coordinates;
    float[] squares = prefix.squaredNorms;
    if (nativeProjector == null) {
      VectorProjection.projectColumns(coordinates, dimensionCount, matrix, projected);
    } else {
      if (prefixEncoder.projectionBuffer == null) {
        prefixEncoder.projectionBuffer = nativeProjector.allocateBuffer();
      }
      nativeProjector.projectColumns(coordinates, projected, prefixEncoder.projectionBuffer);
    }
    VectorProjection.sumSquares(projected, length, squares);
    for (int column = 0; column < WIDTH; column++) {
      float norm = target.norms[column];
      float squaredTail = target.squaredNorms[column] - squares[column] + 3 * margin * norm * norm;
      projected[(length - 1) * WIDTH + column] = (float) Math.sqrt(squaredTail);
    }
    prefixEncoder.encodePanel(multiplier, isRow, prefix);
    for (int column = 0; column < WIDTH; column++) {
      prefix.residuals[column] += margin * target.norms[column];
      prefix.norms[column] += margin * target.norms[column];
    }
    prefix.updateMaxima();
  }

  /** Bounds the largest eigenvalue of P P^T by its largest absolute row sum (Gershgorin). */
  private static double boundSquaredNorm(float[][] axes) {
    double[] rowSums = new double[axes.length];
    for (int row = 0; row < axes.length; row++) {
      for (int other = 0; other <= row; other++) {
        double product = 0;
        for (int dimension = 0; dimension < axes[row].length; dimension++) {
          product += (double) axes[row][dimension] * axes[other][dimension];
        }
        rowSums[row] += Math.abs(product);
        rowSums[other] += other < row ? Math.abs(product) : 0;
      }
    }
    return Arrays.stream(rowSums).max().orElseThrow();
  }
}
