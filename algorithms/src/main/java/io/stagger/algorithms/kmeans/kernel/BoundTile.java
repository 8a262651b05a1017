package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The bounds of a group's panels for consecutive centroids. Index 0 is {@link #firstCentroid}. */
final class BoundTile {
  /** The prefixes of this many centroids stay in the L2 cache while all panels gather them. */
  static final int MAX_LENGTH = 512;

  private static final int MAX_PANEL_COUNT = GroupScreen.MAX_GROUP_ROW_COUNT / Panel.WIDTH;

  int firstCentroid;

  int centroidCount;

  /** Includes the padding of the last vector. */
  int length;

  // For each centroid: its entry, its level plus its gain, and its drift.
  final int[] entries = new int[MAX_LENGTH];
  final float[] levels = new float[MAX_LENGTH];
  final float[] drifts = new float[MAX_LENGTH];

  /** For each centroid, the drift that the next model is expected to add. Only for renewals. */
  final float[] forecasts = new float[MAX_LENGTH];

  /** For each panel and centroid, the bits of a lower bound on the gap, or at most 0. */
  final int[][] gapBits = new int[MAX_PANEL_COUNT][MAX_LENGTH];

  /** For each centroid, at most 0 if the bound of any panel has failed. */
  final int[] minBits = new int[MAX_LENGTH];

  /** For each centroid, all bits if its entry was rebased, and else 0. */
  final int[] rebasedMasks = new int[MAX_LENGTH];

  /** The ascending indexes of the centroids that one panel has still to multiply. */
  final int[] failures = new int[MAX_LENGTH + LANES];

  // The remaining fields are those of a HalfScreen. For each centroid, the terms of its scores:
  final float[] bases = new float[MAX_LENGTH];
  final float[] factors = new float[MAX_LENGTH];
  final float[] trailingNorms = new float[MAX_LENGTH];

  /** For each failure whose trailing half is multiplied, the row of its leading products. */
  final int[] retainedRows = new int[MAX_LENGTH];

  private final MemorySegment products = Arena.ofAuto().allocate(2 * MAX_LENGTH * ROW_BYTES, 64);
  final long leadingProductAddress = products.address();
  final long trailingProductAddress = products.address() + MAX_LENGTH * ROW_BYTES;

  /** Starts at {@code fromCentroid}, and ends at {@code toCentroid} or earlier. */
  void setRange(int fromCentroid, int toCentroid) {
    firstCentroid = fromCentroid;
    centroidCount = Math.min(MAX_LENGTH, toCentroid - fromCentroid);
    length = VectorShapes.padLength(centroidCount);
  }
}
