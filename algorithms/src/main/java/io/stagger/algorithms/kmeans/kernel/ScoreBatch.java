package io.stagger.algorithms.kmeans.kernel;

/**
 * The scores of a few rows against consecutive columns, in <em>panels</em> of 16 columns. A single
 * panel is stored as panel 0. Several are stored from panel 1 on, and panel 0 is their minimum, so
 * that the search reduces and tests each row once for all of them.
 */
public final class ScoreBatch {
  /** A multiple of 4 and of {@link BlockScorer#BLOCK_ROW_COUNT}. */
  public static final int ROW_CAPACITY = 48;

  public static final int COLUMN_COUNT = DistanceKernel.PADDING;

  public static final int PANEL_LENGTH = ROW_CAPACITY * COLUMN_COUNT;
  public static final int PANEL_CAPACITY = 16;
  public static final int COLUMN_CAPACITY = PANEL_CAPACITY * COLUMN_COUNT;
  public static final int INFINITY_BITS = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

  /** The batch has {@link #rowCount} of these rows, from {@link #fromIndex} on. */
  public int[] selectedRows = new int[0];

  /**
   * Each row's minimum score. Compared as integers, which avoids the NaN handling of a
   * floating-point minimum, but does not order negative scores among each other.
   */
  public final int[] minimumBits = new int[ROW_CAPACITY + DistanceKernel.PADDING];

  /** Indexed by panel, row and column. */
  public final int[] scoreBits = new int[(1 + PANEL_CAPACITY) * PANEL_LENGTH];

  public int fromIndex;
  public int rowCount;
  public int panelCount;

  /** Makes room for {@code count} selected rows, which may discard the current ones. */
  public void reserveRows(int count) {
    if (selectedRows.length < count + DistanceKernel.PADDING) {
      selectedRows = new int[count + DistanceKernel.PADDING];
    }
  }

  /** Takes as many of {@code selectedRows[fromIndex, toIndex)} as fit. */
  public void setRows(int fromIndex, int toIndex) {
    this.fromIndex = fromIndex;
    rowCount = Math.min(ROW_CAPACITY, toIndex - fromIndex);
  }

  /** Scores the rows against {@link #panelCount} panels of columns, from {@code firstColumn} on. */
  public void computeScores(
      BlockScorer scorer, long[][] encodedRows, long[][] blocks, int firstColumn) {
    int blockWidth = scorer.getBlockWidth();
    int block = firstColumn / blockWidth;
    int firstPanel = panelCount == 1 ? 0 : 1;
    for (int panel = 0; panel < panelCount; panel++) {
      int panelOffset = (firstPanel + panel) * PANEL_LENGTH;
      for (int column = 0; column < COLUMN_COUNT; column += blockWidth, block++) {
        for (int position = 0; position < rowCount; position += BlockScorer.BLOCK_ROW_COUNT) {
          scorer.computeScores(encodedRows, blocks[block], this, position, panelOffset + column);
        }
      }
    }
  }

  /** Returns which of several panels has the smallest score at {@code index}. */
  public int findMinimumPanel(int index) {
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
