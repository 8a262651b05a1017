package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

/** Centroids as the rows of a product, with the terms of their scores. Immutable. */
public final class EncodedCentroids {
  // The offsets of one centroid's terms.
  static final int FACTOR = 0;
  static final int SQUARED_NORM = 1;
  static final int DOUBLE_NORM = 2;
  static final int DOUBLE_RESIDUAL = 3;
  static final int TERM_COUNT = 4;

  final Multiplier multiplier;

  /** The word count of a row, padded to whole vectors. */
  final int rowLength;

  final int[] words;
  final float[] terms;

  /** Lower bounds, with a spare rounding margin. Padded to whole vectors. */
  final float[] squaredNorms;

  final float roundingMargin;

  /** Encodes {@code count} rows of the row-major {@code values}. */
  public EncodedCentroids(float[] values, int count, Multiplier multiplier, PanelEncoder encoder) {
    this.multiplier = multiplier;
    roundingMargin = encoder.roundingMargin;
    rowLength = VectorShapes.padLength(multiplier.getWordCount());
    words = new int[count * rowLength];
    terms = new float[count * TERM_COUNT];
    squaredNorms = new float[VectorShapes.padLength(count)];
    Panel panel = new Panel(multiplier);
    for (int first = 0; first < count; first += WIDTH) {
      for (int column = 0; column < WIDTH; column++) {
        encoder.setColumn(
            column, values, Math.min(first + column, count - 1) * (values.length / count));
      }
      encoder.encodePanel(multiplier, true, panel);
      for (int column = 0; column < Math.min(WIDTH, count - first); column++) {
        copyColumn(encoder, panel, column, first + column);
      }
    }
  }

  private void copyColumn(PanelEncoder encoder, Panel panel, int column, int centroid) {
    for (int word = 0; word < panel.words.length / WIDTH; word++) {
      words[centroid * rowLength + word] = panel.words[word * WIDTH + column];
    }
    float norm = encoder.norms[column];
    squaredNorms[centroid] = encoder.squaredNorms[column] - 2 * roundingMargin * norm * norm;
    terms[centroid * TERM_COUNT + FACTOR] = -2 * panel.scales[column];
    terms[centroid * TERM_COUNT + SQUARED_NORM] = squaredNorms[centroid];
    terms[centroid * TERM_COUNT + DOUBLE_NORM] = 2 * norm;
    terms[centroid * TERM_COUNT + DOUBLE_RESIDUAL] = 2 * encoder.residuals[column];
  }
}
