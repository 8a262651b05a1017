package io.stagger.algorithms.kmeans;

import java.util.Arrays;

/**
 * For each row of one tile and each group, a one-byte lower bound on the scaled distance to the
 * group's centroids, other than the row's own.
 *
 * <p>A <em>level</em> above 0 stands for {@code bases[row] + level * steps[row] - drift}, where the
 * drift is the group's total since the levels were last requantized. Level 0 gives no bound. Levels
 * stay unchanged while centroids move, so quantization errors do not accumulate in every round.
 */
final class TileBounds {
  static final int MAX_LEVEL = 255;

  /**
   * Subtracted before a level is rounded down. Every operand of a useful bound is below 512 steps,
   * so the float32 errors of storing and of testing it are below 2^-11 steps together.
   */
  private static final float LEVEL_SLACK = 0x1p-7f;

  /** Adding this rounds a small number to the nearest integer, in the low mantissa bits. */
  private static final float ROUNDING_OFFSET = 0x1.8p23f;

  private static final int ROUNDING_OFFSET_BITS = Float.floatToRawIntBits(ROUNDING_OFFSET);

  /** Indexed by {@code group / 4} and row. Each element holds the levels of four groups. */
  private final int[][] levels;

  /** At most 256 steps each. */
  private final float[] bases;

  private final float[] steps;

  TileBounds(int rowCount, int groupCount) {
    int capacity = Math.ceilDiv(rowCount, Long.SIZE) * Long.SIZE;
    levels = new int[Math.ceilDiv(groupCount, Integer.BYTES)][capacity];
    bases = new float[capacity];
    steps = new float[capacity];
  }

  /** Returns the positive value that {@code level * step - drift} must reach to prune a group. */
  float computeThreshold(int row, float upperBound) {
    float threshold = upperBound - bases[row];
    return threshold > Float.MIN_NORMAL ? threshold : Float.MIN_NORMAL;
  }

  /** Sets the sign bit of {@code flags[row]} if some group does not reach the row's threshold. */
  void flagRows(float[] drifts, float[] thresholds, int[] flags) {
    for (int group = 0; group < drifts.length; group++) {
      flagRows(levels[group >> 2], getShift(group), steps, drifts[group], thresholds, flags);
    }
  }

  private static void flagRows(
      int[] levels, int shift, float[] steps, float drift, float[] thresholds, int[] flags) {
    for (int row = 0; row < levels.length; row++) {
      float bound = ((levels[row] >>> shift) & MAX_LEVEL) * steps[row] - drift;
      flags[row] |= Float.floatToRawIntBits(bound - thresholds[row]);
    }
  }

  /** Lists the rows whose bound for {@code group} is below their threshold; returns the count. */
  int selectRows(DistanceKernel kernel, int group, float drift, float[] thresholds, int[] rows) {
    return kernel.selectRows(levels[group >> 2], getShift(group), steps, drift, thresholds, rows);
  }

  /** Sets the bounds of the first {@code count} of {@code rows} from their {@code scoreBits}. */
  void setLevels(int group, float drift, int[] rows, int[] scoreBits, int count) {
    int[] packed = levels[group >> 2];
    int shift = getShift(group);
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int level = computeLevel(row, scoreBits[index], drift);
      packed[row] = (packed[row] & ~(MAX_LEVEL << shift)) | (level << shift);
    }
  }

  /** Extends a bound to one more centroid of {@code group}. */
  void lowerLevel(int group, float drift, int row, float score) {
    int level = (levels[group >> 2][row] >>> getShift(group)) & MAX_LEVEL;
    int newLevel = Math.min(level, computeLevel(row, Float.floatToRawIntBits(score), drift));
    levels[group >> 2][row] ^= (level ^ newLevel) << getShift(group);
  }

  private int computeLevel(int row, int scoreBits, float drift) {
    float distance = (float) Math.sqrt(Float.intBitsToFloat(Math.max(0, scoreBits)));
    return roundToLevel((distance + drift - bases[row]) / steps[row]);
  }

  /** Rounds down and saturates without a branch or a conversion instruction. */
  private static int roundToLevel(float stepCount) {
    int bits = Float.floatToRawIntBits(stepCount - (0.5f + LEVEL_SLACK) + ROUNDING_OFFSET);
    return Math.min(MAX_LEVEL, Math.max(bits, ROUNDING_OFFSET_BITS) - ROUNDING_OFFSET_BITS);
  }

  /** Converts all levels to {@code newBases}, {@code newSteps} and a drift of 0. */
  void requantizeLevels(float[] drifts, float[] newBases, float[] newSteps) {
    float[] stepCounts = new float[bases.length];
    for (int group = 0; group < drifts.length; group++) {
      int[] packed = levels[group >> 2];
      // The compiler vectorizes these two loops, but not their fusion.
      convertLevels(packed, getShift(group), drifts[group], newBases, newSteps, stepCounts);
      replaceLevels(packed, getShift(group), stepCounts);
    }
    System.arraycopy(newBases, 0, bases, 0, bases.length);
    System.arraycopy(newSteps, 0, steps, 0, steps.length);
  }

  private void convertLevels(
      int[] packed, int shift, float drift, float[] newBases, float[] newSteps, float[] stepCounts) {
    for (int row = 0; row < packed.length; row++) {
      float bound = bases[row] + ((packed[row] >>> shift) & MAX_LEVEL) * steps[row] - drift;
      stepCounts[row] = (bound - newBases[row]) / newSteps[row];
    }
  }

  private static void replaceLevels(int[] packed, int shift, float[] stepCounts) {
    for (int row = 0; row < packed.length; row++) {
      int level = (packed[row] >>> shift) & MAX_LEVEL;
      int newLevel = roundToLevel(stepCounts[row]) & (-level >> 31);
      packed[row] ^= (level ^ newLevel) << shift;
    }
  }

  int getEncodedLength() {
    return (levels.length + 2) * bases.length;
  }

  void writeTo(WordBuffer buffer) {
    buffer.putFloats(bases);
    buffer.putFloats(steps);
    Arrays.stream(levels).forEach(buffer::putInts);
  }

  void readFrom(WordBuffer buffer) {
    buffer.getFloats(bases);
    buffer.getFloats(steps);
    Arrays.stream(levels).forEach(buffer::getInts);
  }

  private static int getShift(int group) {
    return (group & 3) * Byte.SIZE;
  }
}
