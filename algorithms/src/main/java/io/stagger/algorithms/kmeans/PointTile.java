package io.stagger.algorithms.kmeans;

import io.stagger.api.points.PointPartition;
import java.util.Arrays;

/**
 * Consecutive points, in float32 and in the encoding of one scorer. Small enough to stay in the L2
 * cache.
 */
final class PointTile {
  private static final int TARGET_BYTES = 256 << 10;

  /** Row-major. Only the rows that {@link #copyRows} has copied are valid. */
  final float[] values;

  private final int dimensionCount;
  private BlockScorer scorer;

  /** One array per row, which saves the scorer an address computation for each load. */
  private final long[][] encodedRows;

  PointTile(BlockScorer scorer, int dimensionCount) {
    this.scorer = scorer;
    this.dimensionCount = dimensionCount;
    encodedRows = new long[getRowCapacity(dimensionCount)][scorer.getRowLength()];
    values = new float[encodedRows.length * dimensionCount];
  }

  /** Returns a multiple of 64. It depends on no CPU property, since bounds move between workers. */
  static int getRowCapacity(int dimensionCount) {
    return Math.clamp(TARGET_BYTES / (dimensionCount * Float.BYTES * 64), 4, 16) * 64;
  }

  /** Discards the encoded rows, unless {@code newScorer} is the current scorer. */
  void setScorer(BlockScorer newScorer) {
    if (!scorer.equals(newScorer)) {
      scorer = newScorer;
      Arrays.setAll(encodedRows, _ -> new long[newScorer.getRowLength()]);
    }
  }

  /** Returns the index in {@link #values} at which {@code row} starts. */
  int getOffset(int row) {
    return row * dimensionCount;
  }

  /**
   * Copies the first {@code count} of the ascending {@code rows}. Row 0 is row {@code firstRow} of
   * {@code partition}.
   */
  void copyRows(PointPartition partition, int firstRow, int[] rows, int count) {
    int runStart = 0;
    for (int end = 1; end <= count; end++) {
      if (end == count || rows[end] != rows[end - 1] + 1) {
        partition.copyRows(
            firstRow + rows[runStart], end - runStart, values, getOffset(rows[runStart]));
        runStart = end;
      }
    }
  }

  void encodeRow(int row, CenteredPoint point) {
    scorer.encodeRow(point, encodedRows[row]);
  }

  /** Scores the rows of {@code batch} against the columns from {@code firstColumn} on. */
  void computeScores(long[][] blocks, int firstColumn, ScoreBatch batch) {
    int blockWidth = scorer.getBlockWidth();
    int block = firstColumn / blockWidth;
    for (int panel = 0; panel < batch.panelCount; panel++) {
      int panelOffset = (batch.getFirstPanel() + panel) * ScoreBatch.PANEL_LENGTH;
      for (int column = 0; column < ScoreBatch.COLUMN_COUNT; column += blockWidth, block++) {
        for (int position = 0; position < batch.rowCount; position += BlockScorer.BLOCK_ROW_COUNT) {
          scorer.computeScores(encodedRows, blocks[block], batch, position, panelOffset + column);
        }
      }
    }
  }
}
