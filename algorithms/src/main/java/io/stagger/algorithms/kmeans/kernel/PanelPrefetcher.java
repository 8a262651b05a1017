package io.stagger.algorithms.kmeans.kernel;

import org.jspecify.annotations.Nullable;

/**
 * Reads a few cache lines of the next panel before each multiplication. Java has no prefetch
 * instruction, but the CPU's stream prefetcher then runs ahead during the multiplication.
 */
public final class PanelPrefetcher {
  private static final int LINES_PER_STEP = 8;
  private static final int[] NO_WORDS = {};
  private static final short[] NO_LEVELS = {};

  private int[] words = NO_WORDS;
  private int[] remainderWords = NO_WORDS;
  private short[] levels = NO_LEVELS;
  private int nextLine;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private int checksum;

  public void setTarget(@Nullable Panel panel, @Nullable PanelBounds bounds) {
    words = panel == null ? NO_WORDS : panel.words;
    remainderWords = panel == null || panel.remainder == null ? NO_WORDS : panel.remainder.words;
    levels = bounds == null ? NO_LEVELS : bounds.levels;
    nextLine = 0;
  }

  void readNextLines() {
    int sum = 0;
    for (int line = nextLine; line < nextLine + LINES_PER_STEP; line++) {
      sum += line * 16 < words.length ? words[line * 16] : 0;
      sum += line * 16 < remainderWords.length ? remainderWords[line * 16] : 0;
      sum += line * 32 < levels.length ? levels[line * 32] : 0;
    }
    nextLine += LINES_PER_STEP;
    checksum = sum;
  }
}
