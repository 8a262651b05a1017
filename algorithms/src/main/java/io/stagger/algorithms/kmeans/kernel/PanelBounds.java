package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET_BITS;

import java.util.Arrays;

/**
 * A lower bound on each centroid's <em>gap</em>: its least score less threshold over one panel.
 *
 * <p>When a centroid c moves by a distance m, its score changes by the change of |c|^2 and by at
 * most 2mX, where X is the panel's largest norm. Its <em>drift</em> D is the sum of 2m since the
 * bounds were cleared, and the panel's <em>growth</em> G is the sum of the largest rises of its
 * thresholds. So {@code gap - |c|^2 + X D + G} never falls. A <em>level</em> stores that value in
 * whole steps, and is only read until it fails. A spare half step, and the spare margin of |c|^2,
 * cover all roundings.
 */
public final class PanelBounds {
  /** A level that always fails. */
  static final short UNKNOWN = Short.MIN_VALUE;

  /** A level that never fails, for padding and for centroids that are already multiplied. */
  static final short EXCLUDED = Short.MAX_VALUE;

  static final int MIN_LEVEL_BITS = ROUNDING_OFFSET_BITS + UNKNOWN;
  static final int MAX_LEVEL_BITS = ROUNDING_OFFSET_BITS + EXCLUDED - 1;
  private static final float STEPS_PER_SCORE = 4096;
  private static final int LEVELS_PER_CACHE_LINE = 32;

  final short[] levels;
  final float[] thresholds = new float[Panel.WIDTH];
  float inverseStep;
  float growth;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private int checksum;

  public PanelBounds(int centroidCount) {
    levels = new short[getPaddedCount(centroidCount)];
  }

  /** Returns the length of an array of drifts. */
  public static int getPaddedCount(int centroidCount) {
    return VectorShapes.padLength(centroidCount);
  }

  /** Makes every bound fail. Levels then span 8 times {@code typicalScore} on each side of 0. */
  public void clearBounds(int centroidCount, float typicalScore) {
    Arrays.fill(levels, 0, centroidCount, UNKNOWN);
    Arrays.fill(levels, centroidCount, levels.length, EXCLUDED);
    inverseStep = STEPS_PER_SCORE / typicalScore;
    growth = Float.NaN;
  }

  /** Reads each cache line of the levels, in a loop that keeps dozens of misses in flight. */
  void prefetchLevels() {
    int sum = 0;
    for (int index = 0; index < levels.length; index += LEVELS_PER_CACHE_LINE) {
      sum += levels[index];
    }
    checksum = sum;
  }

  void moveThresholds(float[] newThresholds) {
    growth =
        Float.isNaN(growth)
            ? 0
            : Math.nextUp(
                growth + Math.nextUp(VectorScores.computeMaxRise(thresholds, newThresholds)));
    if (Math.abs(growth) * inverseStep > Short.MAX_VALUE) {
      // The rounding error of a sum with such a growth could exceed a step.
      growth = 0;
      for (int centroid = 0; centroid < levels.length; centroid++) {
        levels[centroid] = levels[centroid] == EXCLUDED ? EXCLUDED : UNKNOWN;
      }
    }
  }
}
