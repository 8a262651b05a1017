package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import java.util.Arrays;

/**
 * Refines the {@link GroupBounds} of a group to a bound for each of its panels.
 *
 * <p>A panel's <em>surplus</em> for a centroid is a count of units that it may add to the level of
 * that centroid's entry. The entry alone stays a bound for the whole group, so this may be dropped
 * at any time, and never moves to another worker. Whatever else changes an entry must drop this.
 */
public final class PanelBounds {
  static final int MAX_SURPLUS = 255;

  /** Gives a surplus the spare margin of every term, after the 3 roundings of its encoding. */
  static final float SURPLUS_FACTOR = 1 - 0x1p-18f;

  /** A unit is 2^14 times level 0, and so 1/1024 of a typical score. */
  private static final int UNIT_EXPONENT = 14;

  private static final int PANELS_PER_WORD = Integer.BYTES;

  final int panelCount;

  /** For each panel, a bit for each centroid that the last search has multiplied. */
  final byte[][] renewedMasks;

  GroupBounds group;

  /**
   * For each tile: a word for each centroid, with a byte for each of four panels, and then the
   * words of the next four. One array for all tiles could waste half of its heap regions.
   */
  private final int[][] words;

  /** Creates surpluses of 0. */
  public PanelBounds(GroupBounds group, int rowCount) {
    this.group = group;
    panelCount = rowCount / WIDTH;
    renewedMasks = new byte[panelCount][group.entries.length / Byte.SIZE];
    words = new int[countTiles(group.entries.length)][countTileWords(panelCount)];
  }

  public static int computeMemoryBytes(int centroidCount, int rowCount) {
    int panelCount = rowCount / WIDTH;
    int paddedCount = GroupBounds.getPaddedCount(centroidCount);
    return countTiles(paddedCount) * countTileWords(panelCount) * Integer.BYTES
        + panelCount * paddedCount / Byte.SIZE;
  }

  /** Refines {@code bounds} from now on, with surpluses of 0 unless it did so before. */
  public void attachTo(GroupBounds bounds) {
    if (!bounds.equals(group)) {
      group = bounds;
      for (int[] row : words) {
        Arrays.fill(row, 0);
      }
    }
  }

  float getUnit() {
    return Math.scalb(Float.intBitsToFloat(group.baseBits), UNIT_EXPONENT);
  }

  /** Returns the words of the tile that has {@code centroid}. */
  int[] getWords(int centroid) {
    return words[centroid / BoundTile.MAX_LENGTH];
  }

  static int getWordOffset(int panel) {
    return panel / PANELS_PER_WORD * BoundTile.MAX_LENGTH;
  }

  /** Returns the bits of the centroids of {@code vector}, which has 8 or 16 lanes. */
  static int readMask(byte[] masks, int vector) {
    return LANES == Byte.SIZE
        ? masks[vector]
        : (masks[2 * vector] & 0xff) | (masks[2 * vector + 1] << Byte.SIZE);
  }

  static void writeMask(byte[] masks, int vector, int mask) {
    masks[vector * (LANES / Byte.SIZE)] = (byte) mask;
    if (LANES > Byte.SIZE) {
      masks[2 * vector + 1] = (byte) (mask >> Byte.SIZE);
    }
  }

  static int getShift(int panel) {
    return panel % PANELS_PER_WORD * Byte.SIZE;
  }

  /** Sets a surplus that is 0, of an entry with level 0, from the bits of a gap. */
  void setSurplusAboveLevelZero(int panel, int centroid, int gapBits) {
    if (gapBits > group.baseBits) {
      float excess = Float.intBitsToFloat(gapBits) - Float.intBitsToFloat(group.baseBits);
      int surplus = Math.min(MAX_SURPLUS, (int) (excess / getUnit() * SURPLUS_FACTOR));
      getWords(centroid)[getWordOffset(panel) + centroid % BoundTile.MAX_LENGTH] |=
          surplus << getShift(panel);
    }
  }

  private static int countTiles(int centroidCount) {
    return Math.ceilDiv(centroidCount, BoundTile.MAX_LENGTH);
  }

  private static int countTileWords(int panelCount) {
    return Math.ceilDiv(panelCount, PANELS_PER_WORD) * BoundTile.MAX_LENGTH;
  }
}
