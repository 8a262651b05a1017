package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

/** Centroids as the rows of a product, with the terms of their scores. Each is encoded once. */
public final class EncodedCentroids {
  final Multiplier multiplier;

  /** The word count of a row. */
  final int rowLength;

  /** The number of centroids, once all are encoded. */
  final int capacity;

  final boolean hasRemainders;

  /** Only the lowest index of identical centroids can be nearest. The others are duplicates. */
  final boolean[] isDuplicate;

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
  private final int dimensionCount;

  /** Allocates one row for each element of {@code isDuplicate}. */
  public EncodedCentroids(
      boolean[] isDuplicate, int dimensionCount, Multiplier multiplier, boolean hasRemainders) {
    this.multiplier = multiplier;
    this.isDuplicate = isDuplicate;
    this.dimensionCount = dimensionCount;
    this.hasRemainders = hasRemainders;
    roundingMargin = PanelEncoder.computeRoundingMargin(dimensionCount);
    rowLength = getRowLength(multiplier.getWordCount());
    capacity = isDuplicate.length;
    boolean isPacked = multiplier instanceof VectorPackedMultiplier;
    words = new int[isPacked ? 0 : capacity * rowLength * (hasRemainders ? 2 : 1)];
    packedRows = new double[isPacked ? capacity : 0][];
    remainderFactors = new float[capacity];
    remainderResiduals = new float[capacity];
    factors = new float[VectorShapes.padLength(capacity)];
    norms = new float[factors.length];
    residuals = new float[factors.length];
    squaredNorms = new float[factors.length];
  }

  /** Pads {@code wordCount} to pairs of vectors. */
  static int getRowLength(int wordCount) {
    return 2 * VectorShapes.padLength(Math.ceilDiv(wordCount, 2));
  }

  /** Encodes a range of the row-major {@code values}. Threads may encode different ranges. */
  public void encodeRange(float[] values, int fromIndex, int toIndex, PanelEncoder encoder) {
    Panel panel = new Panel(multiplier, hasRemainders);
    for (int first = fromIndex; first < toIndex; first += WIDTH) {
      for (int column = 0; column < WIDTH; column++) {
        encoder.setColumn(column, values, Math.min(first + column, toIndex - 1) * dimensionCount);
      }
      encoder.encodePanel(multiplier, true, panel);
      for (int column = 0; column < Math.min(WIDTH, toIndex - first); column++) {
        copyColumn(panel, column, first + column);
      }
    }
  }

  private void copyWords(Panel panel, int column, int row) {
    if (multiplier instanceof VectorPackedMultiplier packed) {
      packedRows[row] = packed.packColumn(panel, column);
      return;
    }
    for (int word = 0; word < panel.words.length / WIDTH; word++) {
      words[row * rowLength + word] = panel.words[word * WIDTH + column];
    }
  }

  private void copyColumn(Panel panel, int column, int centroid) {
    copyWords(panel, column, centroid);
    if (panel.remainder != null) {
      copyWords(panel.remainder, column, capacity + centroid);
      remainderFactors[centroid] = -2 * panel.remainder.scales[column];
      remainderResiduals[centroid] = panel.remainder.residuals[column];
    }
    float norm = panel.norms[column];
    squaredNorms[centroid] = panel.squaredNorms[column] - 2 * roundingMargin * norm * norm;
    factors[centroid] = -2 * panel.scales[column];
    norms[centroid] = norm;
    residuals[centroid] = panel.residuals[column];
  }
}
