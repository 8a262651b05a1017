package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

/** Centroids as the rows of a product, with the terms of their scores. Immutable. */
public final class EncodedCentroids {

  final Multiplier multiplier;

  /** The word count of a row. */
  final int rowLength;

  final int count;

  /** The index of an identical centroid, at most the own one. Only the lowest can be nearest. */
  final int[] canonical;

  /** The rows of all centroids, and then those of their remainders. */
  final int[] words;

  /** Replaces {@link #words} for a {@link VectorPackedMultiplier}. */
  final double[][] packedRows;

  // These arrays are padded to whole vectors.

  /** Turns a scaled product into -2 x.c. */
  final float[] factors;

  final float[] norms;
  final float[] residuals;
  final float[] remainderFactors;
  final float[] remainderResiduals;

  /** Lower bounds, with a spare rounding margin. */
  final float[] squaredNorms;

  final float roundingMargin;

  /** Encodes the row-major {@code values}. */
  public EncodedCentroids(
      float[] values, int[] canonical, Multiplier multiplier, PanelEncoder encoder) {
    this.multiplier = multiplier;
    roundingMargin = encoder.roundingMargin;
    rowLength = getRowLength(multiplier.getWordCount());
    this.canonical = canonical;
    count = canonical.length;
    int[] rows = new int[count * rowLength * (multiplier.hasRemainder() ? 2 : 1)];
    remainderFactors = new float[count];
    remainderResiduals = new float[count];
    factors = new float[VectorShapes.padLength(count)];
    norms = new float[factors.length];
    residuals = new float[factors.length];
    squaredNorms = new float[factors.length];
    Panel panel = new Panel(multiplier, multiplier.hasRemainder());
    for (int first = 0; first < count; first += WIDTH) {
      for (int column = 0; column < WIDTH; column++) {
        encoder.setColumn(
            column, values, Math.min(first + column, count - 1) * (values.length / count));
      }
      encoder.encodePanel(multiplier, true, panel);
      for (int column = 0; column < Math.min(WIDTH, count - first); column++) {
        copyColumn(encoder, panel, column, rows, first + column);
      }
    }
    packedRows = multiplier.packRows(rows, rowLength);
    words = packedRows.length == 0 ? rows : new int[0];
  }

  /** Pads {@code wordCount} to pairs of vectors. */
  static int getRowLength(int wordCount) {
    return 2 * VectorShapes.padLength(Math.ceilDiv(wordCount, 2));
  }

  /** Returns the error bound of {@link VectorScores}. */
  float computeError(int centroid, Panel panel) {
    return 2 * (panel.maxResidual * norms[centroid] + panel.maxNorm * residuals[centroid]);
  }

  private void copyWords(Panel panel, int column, int[] rows, int row) {
    for (int word = 0; word < panel.words.length / WIDTH; word++) {
      rows[row * rowLength + word] = panel.words[word * WIDTH + column];
    }
  }

  private void copyColumn(PanelEncoder encoder, Panel panel, int column, int[] rows, int centroid) {
    copyWords(panel, column, rows, centroid);
    if (panel.remainder != null) {
      copyWords(panel.remainder, column, rows, count + centroid);
      remainderFactors[centroid] = -2 * panel.remainder.scales[column];
      remainderResiduals[centroid] = panel.remainder.residuals[column];
    }
    float norm = panel.norms[column];
    squaredNorms[centroid] = encoder.squaredNorms[column] - 2 * roundingMargin * norm * norm;
    factors[centroid] = -2 * panel.scales[column];
    norms[centroid] = norm;
    residuals[centroid] = panel.residuals[column];
  }
}
