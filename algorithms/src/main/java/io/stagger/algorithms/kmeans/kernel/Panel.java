package io.stagger.algorithms.kmeans.kernel;

/** {@link #WIDTH} vectors in the encoding of a {@link Multiplier}, one in each column. */
public final class Panel {
  public static final int WIDTH = Math.max(16, 2 * VectorShapes.LANES);

  /** Word w of a column is at {@code w * WIDTH + column}. */
  final int[] words;

  /** The value of one unit of each column. */
  final float[] scales = new float[WIDTH];

  /** What the multiplier adds to each product of a column. */
  final int[] offsets = new int[WIDTH];

  float maxNorm;
  float maxResidual;

  public Panel(Multiplier multiplier) {
    words = new int[multiplier.getWordCount() * WIDTH];
  }

  /** Returns an upper bound on the norms of the exact and of the encoded vectors. */
  public float getMaxNorm() {
    return maxNorm;
  }
}
