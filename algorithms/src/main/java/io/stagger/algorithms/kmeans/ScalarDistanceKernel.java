package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.TileBounds.MAX_LEVEL;

/** The kernel for a JVM without the Vector API, or a CPU without SIMD or FMA. */
final class ScalarDistanceKernel implements DistanceKernel {
  @Override
  public int getBlockWidth() {
    return 2;
  }

  @Override
  public float packRow(float[] values, float scale, float[] origin, long[] pairs) {
    double norm = 0;
    for (int pair = 0; pair < values.length / 2; pair++) {
      float even = values[2 * pair] * scale - origin[2 * pair];
      float odd = values[2 * pair + 1] * scale - origin[2 * pair + 1];
      pairs[pair] =
          Integer.toUnsignedLong(Float.floatToRawIntBits(even))
              | ((long) Float.floatToRawIntBits(odd) << 32);
      norm += even * even + odd * odd;
    }
    return (float) norm;
  }

  @Override
  public float computeDotProduct(long[] left, long[] right) {
    double sum = 0;
    for (int pair = 0; pair < right.length; pair++) {
      long leftPair = left[pair];
      sum += getEven(leftPair) * getEven(right[pair]) + getOdd(leftPair) * getOdd(right[pair]);
    }
    return (float) sum;
  }

  @Override
  public void computeScores(
      PointTile tile,
      int[] rows,
      int fromIndex,
      int toIndex,
      CentroidIndex index,
      ScoreBatch batch) {
    for (int position = 0; position < toIndex - fromIndex; position++) {
      int row = rows[fromIndex + position];
      for (int offset = 0; offset < batch.columnCount; offset++) {
        int column = batch.firstColumn + offset;
        float[] block = index.blocks[column / 2];
        float evenSum = 0;
        float oddSum = 0;
        for (int pair = 0; pair < block.length / 4; pair++) {
          long point = tile.packedRows[row][pair];
          evenSum += getEven(point) * block[4 * pair + 2 * (column & 1)];
          oddSum += getOdd(point) * block[4 * pair + 3 - 2 * (column & 1)];
        }
        float score = evenSum + oddSum + index.reducedNorms[column] + tile.reducedNorms[row];
        batch.scores[position * batch.columnCount + offset] = score;
        batch.lowerMinimum(position, Float.floatToRawIntBits(score));
      }
    }
  }

  @Override
  public int removeMinimum(ScoreBatch batch, int position) {
    int scoreOffset = position * batch.columnCount;
    int removedIndex = scoreOffset;
    while (batch.scores[removedIndex] != batch.getMinimum(position)) {
      removedIndex++;
    }
    batch.scores[removedIndex] = Float.POSITIVE_INFINITY;
    batch.minimumBits[position] = Integer.MAX_VALUE;
    for (int offset = 0; offset < batch.columnCount; offset++) {
      batch.lowerMinimum(position, Float.floatToRawIntBits(batch.scores[scoreOffset + offset]));
    }
    return batch.firstColumn + removedIndex - scoreOffset;
  }

  @Override
  public int selectRows(
      int[] levels, int shift, float[] steps, float drift, float[] thresholds, int[] rows) {
    int count = 0;
    for (int row = 0; row < levels.length; row++) {
      if (((levels[row] >>> shift) & MAX_LEVEL) * steps[row] - drift < thresholds[row]) {
        rows[count++] = row;
      }
    }
    return count;
  }

  @Override
  public void storeLevels(
      int[] levels, int shift, float[] bases, float[] steps, float drift, float[] scores) {
    for (int row = 0; row < levels.length; row++) {
      if (scores[row] >= 0) {
        int level = TileBounds.computeLevel(scores[row], drift, bases[row], steps[row]);
        levels[row] = (levels[row] & ~(MAX_LEVEL << shift)) | (level << shift);
      }
    }
  }

  private static float getEven(long pair) {
    return Float.intBitsToFloat((int) pair);
  }

  private static float getOdd(long pair) {
    return Float.intBitsToFloat((int) (pair >>> 32));
  }
}
