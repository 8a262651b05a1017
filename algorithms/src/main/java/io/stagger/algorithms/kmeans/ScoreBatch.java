package io.stagger.algorithms.kmeans;

/**
 * The scores of a few rows against consecutive columns, in <em>panels</em> of 16 columns. A single
 * panel is stored as panel 0. Several are stored from panel 1 on, and panel 0 is their minimum, so
 * that the search reduces and tests each row once for all of them.
 */
final class ScoreBatch {
  /** A multiple of 4 and of {@link BlockScorer#BLOCK_ROW_COUNT}. */
  static final int ROW_CAPACITY = 48;

  static final int COLUMN_COUNT = DistanceKernel.PADDING;

  static final int PANEL_LENGTH = ROW_CAPACITY * COLUMN_COUNT;
  static final int PANEL_CAPACITY = 16;
  static final int COLUMN_CAPACITY = PANEL_CAPACITY * COLUMN_COUNT;
  static final int INFINITY_BITS = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

  /** The batch has {@link #rowCount} of these rows of a tile, from {@link #fromIndex} on. */
  final int[] selectedRows;

  /**
   * Each row's minimum score. Compared as integers, which avoids the NaN handling of a
   * floating-point minimum, but does not order negative scores among each other.
   */
  final int[] minimumBits = new int[ROW_CAPACITY + DistanceKernel.PADDING];

  /** Indexed by panel, row and column. */
  final int[] scoreBits = new int[(1 + PANEL_CAPACITY) * PANEL_LENGTH];

  int fromIndex;
  int rowCount;
  int panelCount;

  ScoreBatch(int tileCapacity) {
    selectedRows = new int[tileCapacity + DistanceKernel.PADDING];
  }

  int getFirstPanel() {
    return panelCount == 1 ? 0 : 1;
  }

  /** Returns which of several panels has the smallest score at {@code index}. */
  int findMinimumPanel(int index) {
    int minimum = Integer.MAX_VALUE;
    int minimumPanel = 1;
    for (int panel = 1; panel <= panelCount; panel++) {
      int bits = scoreBits[panel * PANEL_LENGTH + index];
      // A branch would be mispredicted.
      minimumPanel += (panel - minimumPanel) & (int) (((long) bits - minimum) >> 63);
      minimum = Math.min(minimum, bits);
    }
    return minimumPanel;
  }
}
