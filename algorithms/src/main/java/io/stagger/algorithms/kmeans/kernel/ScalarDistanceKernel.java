package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.ScoreBatch.COLUMN_COUNT;

/** The kernel for a JVM without the Vector API, or a CPU without SIMD or FMA. */
public final class ScalarDistanceKernel implements DistanceKernel {
  @Override
  public BlockScorer createFloatScorer(int dimensionCount) {
    return new ScalarScorer(dimensionCount);
  }

  @Override
  public BlockScorer createPackedScorer(int dimensionCount) {
    return createFloatScorer(dimensionCount);
  }

  @Override
  public float centerPoint(
      float[] points, int offset, float scale, float[] origin, float[] centered) {
    double norm = 0;
    for (int dimension = 0; dimension < origin.length; dimension++) {
      centered[dimension] = points[offset + dimension] * scale - origin[dimension];
      norm += centered[dimension] * centered[dimension];
    }
    return (float) norm;
  }

  @Override
  public float computeSquaredDistance(
      float[] points,
      int offset,
      float[] centroids,
      int centroid,
      int dimensionCount,
      float scale) {
    double sum = 0;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      float difference =
          points[offset + dimension] * scale
              - centroids[centroid * dimensionCount + dimension] * scale;
      sum += difference * difference;
    }
    return (float) sum;
  }

  @Override
  public void mergePanels(ScoreBatch batch) {
    for (int index = 0; index < batch.rowCount * COLUMN_COUNT; index++) {
      batch.scoreBits[index] =
          batch.scoreBits[batch.findMinimumPanel(index) * ScoreBatch.PANEL_LENGTH + index];
    }
  }

  @Override
  public void computeMinima(ScoreBatch batch) {
    for (int position = 0; position < batch.rowCount; position++) {
      batch.minimumBits[position] = batch.scoreBits[findMinimumIndex(batch, position)];
    }
  }

  @Override
  public int removeMinimum(ScoreBatch batch, int position) {
    int removedIndex = findMinimumIndex(batch, position);
    batch.scoreBits[removedIndex] = ScoreBatch.INFINITY_BITS;
    batch.minimumBits[position] = batch.scoreBits[findMinimumIndex(batch, position)];
    return removedIndex % COLUMN_COUNT;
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
  public void loadScores(
      int[] levels, int shift, float[] bases, float[] steps, float drift, int[] scoreBits) {
    for (int row = 0; row < levels.length; row++) {
      int level = (levels[row] >>> shift) & MAX_LEVEL;
      float bound = level == 0 ? 0 : Math.max(0, level * steps[row] + bases[row] - drift);
      scoreBits[row] = Float.floatToRawIntBits(bound * bound);
    }
  }

  @Override
  public void storeLevels(
      int[] levels, int shift, float[] bases, float[] steps, float drift, int[] scoreBits) {
    for (int row = 0; row < levels.length; row++) {
      if (scoreBits[row] != NO_SCORE_BITS) {
        int level =
            DistanceKernel.computeLevel(
                Float.intBitsToFloat(scoreBits[row]), drift, bases[row], steps[row]);
        levels[row] = (levels[row] & ~(MAX_LEVEL << shift)) | (level << shift);
        scoreBits[row] = NO_SCORE_BITS;
      }
    }
  }

  @Override
  public int lowerGaps(
      int[] levels, float step, float[] drifts, float growth, float newStep, int[] indexes) {
    int count = 0;
    for (int index = 0; index < Integer.BYTES * levels.length; index++) {
      int element = index % levels.length;
      float gap = ((levels[element] & MAX_LEVEL) - 1) * step - drifts[index] - growth;
      int level = computeGapLevel(gap, newStep);
      levels[element] = shiftLevelIn(levels[element], level);
      if (level == 0) {
        indexes[count++] = index;
      }
    }
    return count;
  }

  @Override
  public void storeGaps(int[] levels, float step, int[] gapBits) {
    int count = 0;
    for (int index = 0; index < Integer.BYTES * levels.length; index++) {
      int element = index % levels.length;
      int level = levels[element] & MAX_LEVEL;
      if (level == 0) {
        level = computeGapLevel(Float.intBitsToFloat(gapBits[count++]), step);
      }
      levels[element] = shiftLevelIn(levels[element], level);
    }
  }

  @Override
  public void convertToGaps(ScoreBatch batch, float[] upperBounds) {
    for (int index = 0; index < batch.rowCount * COLUMN_COUNT; index++) {
      float distance = (float) Math.sqrt(Float.intBitsToFloat(Math.max(0, batch.scoreBits[index])));
      batch.scoreBits[index] =
          Float.floatToRawIntBits(distance - upperBounds[index % COLUMN_COUNT]);
    }
  }

  @Override
  public long findNegativeMinima(ScoreBatch batch) {
    long positions = 0;
    for (int position = 0; position < batch.rowCount; position++) {
      positions |= (batch.minimumBits[position] < 0 ? 1L : 0) << position;
    }
    return positions;
  }

  private static int computeGapLevel(float gap, float step) {
    return Math.clamp((int) (gap / step + 1 - LEVEL_SLACK), 0, MAX_LEVEL);
  }

  /** Replaces the low byte and rotates it to the top. Four calls restore the order. */
  private static int shiftLevelIn(int packed, int level) {
    return Integer.rotateRight((packed & ~MAX_LEVEL) | level, Byte.SIZE);
  }

  private static int findMinimumIndex(ScoreBatch batch, int position) {
    int minimumIndex = position * COLUMN_COUNT;
    for (int index = minimumIndex + 1; index < (position + 1) * COLUMN_COUNT; index++) {
      if (batch.scoreBits[index] < batch.scoreBits[minimumIndex]) {
        minimumIndex = index;
      }
    }
    return minimumIndex;
  }
}
