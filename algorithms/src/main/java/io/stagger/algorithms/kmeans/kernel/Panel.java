package io.stagger.algorithms.kmeans.kernel;

import org.jspecify.annotations.Nullable;

/** {@link #WIDTH} vectors in the encoding of a {@link Multiplier}, one in each column. */
public final class Panel {
  public static final int WIDTH = Math.max(16, 2 * VectorShapes.LANES);

  /** Word w of a column is at {@code w * WIDTH + column}. */
  final int[] words;

  /** The value of one unit of each column. */
  final float[] scales = new float[WIDTH];

  /** Added to a scaled product of each column, to cancel an offset of the rows. */
  final float[] offsets = new float[WIDTH];

  /** Upper bounds, for the exact and for the encoded vectors. */
  final float[] norms = new float[WIDTH];

  final float[] residuals = new float[WIDTH];
  float maxNorm;
  float maxResidual;

  /** The encoded difference between the vectors and this panel. Only coarse encodings have one. */
  final @Nullable Panel remainder;

  public Panel(Multiplier multiplier, boolean hasRemainder) {
    words = new int[multiplier.getWordCount() * WIDTH];
    remainder = hasRemainder ? new Panel(multiplier, false) : null;
  }

  public static long estimateBytes(Multiplier multiplier, boolean hasRemainder) {
    return (multiplier.getWordCount() + 5L) * Integer.BYTES * WIDTH * (hasRemainder ? 2 : 1);
  }

  public float getMaxNorm() {
    return maxNorm;
  }
}
