package io.stagger.algorithms.kmeans;

/** Consecutive points in the encoding of one scorer. Small enough to stay in the L2 cache. */
final class PointTile {
  private static final int TARGET_BYTES = 256 << 10;

  private final BlockScorer scorer;
  private final int blockWidth;

  /** One array per row, which saves the scorer an address computation for each load. */
  private final long[][] encodedRows;

  PointTile(BlockScorer scorer, int dimensionCount) {
    this.scorer = scorer;
    blockWidth = scorer.getBlockWidth();
    encodedRows = new long[getRowCapacity(dimensionCount)][scorer.getRowLength()];
  }

  /** Returns a multiple of 64. It depends on no CPU property, since bounds move between workers. */
  static int getRowCapacity(int dimensionCount) {
    return Math.clamp(TARGET_BYTES / (dimensionCount * Float.BYTES * 64), 4, 16) * 64;
  }

  BlockScorer getScorer() {
    return scorer;
  }

  void setRow(int row, CenteredPoint point) {
    scorer.encodeRow(point, encodedRows[row]);
  }

  /** Scores the rows of {@code batch} against the columns from {@code firstColumn} on. */
  void computeScores(long[][] blocks, int firstColumn, ScoreBatch batch) {
    int block = firstColumn / blockWidth;
    int endOffset = (batch.getFirstPanel() + batch.panelCount) * ScoreBatch.PANEL_LENGTH;
    for (int panelOffset = batch.getFirstPanel() * ScoreBatch.PANEL_LENGTH;
        panelOffset < endOffset;
        panelOffset += ScoreBatch.PANEL_LENGTH) {
      for (int column = 0; column < ScoreBatch.COLUMN_COUNT; column += blockWidth, block++) {
        for (int position = 0; position < batch.rowCount; position += BlockScorer.BLOCK_ROW_COUNT) {
          scorer.computeScores(encodedRows, blocks[block], batch, position, panelOffset + column);
        }
      }
    }
  }
}
