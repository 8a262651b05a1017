package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.DistanceKernel.MAX_LEVEL;

import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import java.util.Arrays;

/**
 * The bounds of one panel. A centroid's <em>gap</em> is the minimum, over the rows with another
 * label, of its distance minus the row's upper bound. A one-byte level stands for a gap of at least
 * {@code (level - 1) * step}, and level 0 gives no bound.
 */
final class PanelLevels {
  /** Byte b of element i belongs to the centroid {@code b * levels.length + i}. */
  private final int[] levels;

  private final int centroidCount;
  private float step;

  PanelLevels(int centroidCount) {
    this.centroidCount = centroidCount;
    levels = new int[padCentroidCount(centroidCount) / Integer.BYTES];
  }

  /** Returns the length that arrays indexed by centroid need. */
  static int padCentroidCount(int centroidCount) {
    return Integer.BYTES * DistanceKernel.padLength(Math.ceilDiv(centroidCount, Integer.BYTES));
  }

  /** Returns a copy of {@code drifts} that {@link #lowerGaps} accepts. */
  static float[] padDrifts(float[] drifts) {
    float[] padded = Arrays.copyOf(drifts, padCentroidCount(drifts.length));
    Arrays.fill(padded, drifts.length, padded.length, Float.POSITIVE_INFINITY);
    return padded;
  }

  float getStep() {
    return step;
  }

  /**
   * Subtracts {@code growth} and each centroid's drift, and converts the levels to {@code newStep}.
   * Lists the ascending {@code centroids} whose level is now 0, and returns their count.
   */
  int lowerGaps(
      DistanceKernel kernel, float[] paddedDrifts, float growth, float newStep, int[] centroids) {
    int count = kernel.lowerGaps(levels, step, paddedDrifts, growth, newStep, centroids);
    step = newStep;
    // The padding has infinite drifts, so it ends every list.
    return count - (Integer.BYTES * levels.length - centroidCount);
  }

  /** Sets the levels of the centroids that {@link #lowerGaps} has listed. */
  void storeGaps(DistanceKernel kernel, int[] gapBits) {
    kernel.storeGaps(levels, step, gapBits);
  }

  void clearLevels() {
    Arrays.fill(levels, 0);
  }

  void clearLevel(int centroid) {
    levels[centroid % levels.length] &= ~(MAX_LEVEL << (centroid / levels.length * Byte.SIZE));
  }

  int getEncodedLength() {
    return 1 + levels.length;
  }

  void writeTo(WordBuffer buffer) {
    buffer.putInt(Float.floatToRawIntBits(step));
    buffer.putInts(levels);
  }

  void readFrom(WordBuffer buffer) {
    step = Float.intBitsToFloat(buffer.getInt());
    buffer.getInts(levels);
  }
}
