package io.stagger.algorithms.kmeans.kernel;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@link #WIDTH} vectors in the encoding of a {@link Multiplier}, one in each column. */
public final class Panel {
  public static final int WIDTH = Math.max(16, 2 * VectorShapes.LANES);

  /** The width on any CPU divides this. */
  public static final int MAX_WIDTH = 32;

  /** The size of a row of words or of products. */
  static final long ROW_BYTES = (long) WIDTH * Integer.BYTES;

  /** The object, a reference to it, and the headers of its six arrays. */
  private static final int OBJECT_BYTES = 96 + 8 + 6 * 16;

  /** Word w of a column is at {@code w * WIDTH + column}. */
  final int[] words;

  /** The value of one unit of each column. */
  final float[] scales = new float[WIDTH];

  /** Added to a scaled product of each column, to cancel an offset of the rows. */
  final float[] offsets = new float[WIDTH];

  /** Upper bounds, for the exact and for the encoded vectors. */
  final float[] norms = new float[WIDTH];

  final float[] residuals = new float[WIDTH];

  /** As computed, within the rounding margin of {@link PanelEncoder}. */
  final float[] squaredNorms = new float[WIDTH];

  float maxNorm;
  float maxResidual;

  /** The encoded difference between the vectors and this panel. Only coarse encodings have one. */
  final @Nullable Panel remainder;

  /** The encoded prefixes of the vectors, if this panel has a {@code projection}. */
  final @Nullable Panel prefix;

  final @Nullable Projection projection;

  public Panel(Multiplier multiplier, boolean hasRemainder) {
    this(multiplier, hasRemainder, null);
  }

  public Panel(Multiplier multiplier, boolean hasRemainder, @Nullable Projection projection) {
    words = new int[multiplier.getWordCount() * WIDTH];
    remainder = hasRemainder ? new Panel(multiplier, false) : null;
    this.projection = projection;
    prefix = projection == null ? null : new Panel(projection.multiplier, false);
  }

  public static long estimateBytes(
      Multiplier multiplier, boolean hasRemainder, @Nullable Projection projection) {
    return ((multiplier.getWordCount() + 5L) * ROW_BYTES + OBJECT_BYTES) * (hasRemainder ? 2 : 1)
        + (projection == null ? 0 : estimateBytes(projection.multiplier, false, null));
  }

  /**
   * Moves column i of all {@code panels} to {@code newIndexes[i]}, which is cheaper than encoding
   * it again. Emptied panels are reused.
   */
  public static void permuteColumns(Panel[] panels, int[] newIndexes, Multiplier multiplier) {
    Panel[] sources = panels.clone();
    Arrays.fill(panels, null);
    Deque<Panel> emptyPanels = new ArrayDeque<>();
    int index = 0;
    for (Panel source : sources) {
      for (int column = 0; column < WIDTH; column++, index++) {
        int target = newIndexes[index] / WIDTH;
        if (panels[target] == null) {
          panels[target] =
              emptyPanels.isEmpty()
                  ? new Panel(multiplier, source.remainder != null, source.projection)
                  : emptyPanels.pop();
        }
        source.copyColumn(column, panels[target], newIndexes[index] % WIDTH);
      }
      emptyPanels.push(source);
    }
    for (Panel panel : panels) {
      panel.updateMaxima();
    }
  }

  void updateMaxima() {
    maxNorm = 0;
    maxResidual = 0;
    for (int column = 0; column < WIDTH; column++) {
      maxNorm = Math.max(maxNorm, norms[column]);
      maxResidual = Math.max(maxResidual, residuals[column]);
    }
    if (prefix != null) {
      prefix.updateMaxima();
    }
  }

  private void copyColumn(int column, Panel target, int targetColumn) {
    for (int offset = 0; offset < words.length; offset += WIDTH) {
      target.words[offset + targetColumn] = words[offset + column];
    }
    target.scales[targetColumn] = scales[column];
    target.offsets[targetColumn] = offsets[column];
    target.norms[targetColumn] = norms[column];
    target.residuals[targetColumn] = residuals[column];
    target.squaredNorms[targetColumn] = squaredNorms[column];
    if (remainder != null) {
      remainder.copyColumn(column, Objects.requireNonNull(target.remainder), targetColumn);
    }
    if (prefix != null) {
      prefix.copyColumn(column, Objects.requireNonNull(target.prefix), targetColumn);
    }
  }
}
