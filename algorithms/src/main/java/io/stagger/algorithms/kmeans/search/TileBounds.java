package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.DistanceKernel.MAX_LEVEL;

import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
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

  /** Sets each row's bound for {@code group} from its score, if it has one. */
  void storeLevels(DistanceKernel kernel, int group, float drift, int[] scoreBits) {
    kernel.storeLevels(levels[group >> 2], getShift(group), bases, steps, drift, scoreBits);
  }

  /** Extends a bound to one more centroid of {@code group}. */
  void lowerLevel(int group, float drift, int row, float score) {
    int level = (levels[group >> 2][row] >>> getShift(group)) & MAX_LEVEL;
    int newLevel =
        Math.min(level, DistanceKernel.computeLevel(score, drift, bases[row], steps[row]));
    levels[group >> 2][row] ^= (level ^ newLevel) << getShift(group);
  }

  /** Converts all levels to {@code newBases}, {@code newSteps} and a drift of 0. */
  void requantizeLevels(DistanceKernel kernel, float[] drifts, float[] newBases, float[] newSteps) {
    int[] scoreBits = new int[bases.length];
    for (int group = 0; group < drifts.length; group++) {
      kernel.loadScores(
          levels[group >> 2], getShift(group), bases, steps, drifts[group], scoreBits);
      kernel.storeLevels(levels[group >> 2], getShift(group), newBases, newSteps, 0, scoreBits);
    }
    System.arraycopy(newBases, 0, bases, 0, bases.length);
    System.arraycopy(newSteps, 0, steps, 0, steps.length);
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
