package io.stagger.algorithms.kmeans.kernel;

import io.stagger.algorithms.kmeans.encoding.FloatPairs;

/** Scores in float32 without SIMD. A row or a column is its reduced norm, then its coordinates. */
record ScalarScorer(int dimensionCount) implements BlockScorer {
  @Override
  public int getBlockWidth() {
    return 1;
  }

  @Override
  public int getRowLength() {
    return 1 + Math.ceilDiv(dimensionCount, 2);
  }

  @Override
  public void encodeRow(CenteredPoint point, long[] row) {
    row[0] = FloatPairs.repeatValue(point.reducedNorm);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      FloatPairs.setValue(row, 2 + dimension, point.coordinates[dimension]);
    }
  }

  @Override
  public long[] createBlock() {
    long[] block = new long[getRowLength()];
    block[0] = FloatPairs.repeatValue(Float.POSITIVE_INFINITY);
    return block;
  }

  @Override
  public void encodeColumn(CenteredPoint point, long[] scratchRow, long[] block, int column) {
    encodeRow(point, block);
  }

  @Override
  public void computeScores(
      long[][] encodedRows, long[] block, ScoreBatch batch, int position, int columnOffset) {
    for (int batchRow = position; batchRow < position + BLOCK_ROW_COUNT; batchRow++) {
      long[] row = encodedRows[batch.selectedRows[batch.fromIndex + batchRow]];
      float evenSum = 0;
      float oddSum = 0;
      for (int index = 2; index < 2 * block.length; index += 2) {
        evenSum += FloatPairs.getValue(row, index) * FloatPairs.getValue(block, index);
        oddSum += FloatPairs.getValue(row, index + 1) * FloatPairs.getValue(block, index + 1);
      }
      float norms = FloatPairs.getValue(row, 0) + FloatPairs.getValue(block, 0);
      batch.scoreBits[batchRow * ScoreBatch.COLUMN_COUNT + columnOffset] =
          Float.floatToRawIntBits(norms - 2 * (evenSum + oddSum));
    }
  }
}
