package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.kernel.GroupBounds;
import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.Panel;

/**
 * The choices that depend on the size of the model alone, and so are the same on every worker.
 * journal/kmeans-large-k.md has their measurements.
 */
public record SearchShape(int centroidCount, int dimensionCount) {
  /** With fewer centroids, the scores of the labels cost about as much as all scores. */
  private static final int MIN_PRUNED_COUNT = 2 * Panel.MAX_WIDTH;

  /** A group's labels are always multiplied, so they must be a small share of the centroids. */
  private static final int MIN_CENTROIDS_PER_GROUP_ROW = 32;

  /** From here on, the bounds of groups of 128 rows would be larger than most points. */
  private static final int MIN_WIDEST_GROUP_COUNT = 100_000;

  /** Above this many centroid values, float32 rechecks are a small share of a map. */
  private static final int MAX_REFINED_VALUE_COUNT = 1 << 23;

  /** A projection costs a point as much as about 1,000 centroids do in one map. */
  private static final int MIN_PROJECTED_COUNT = 4096;

  /** The principal axes of more dimensions take too long to find. */
  private static final int MAX_PROJECTED_DIMENSION_COUNT = 2048;

  private static final int PREFIX_DIVISOR = 3;
  private static final int PREFIX_STEP = 64;

  /** Bounds move with their rows only if each byte spares an unpruned map this many products. */
  private static final int MIN_PRODUCTS_PER_BOUND_BYTE = 10_000;

  /**
   * Returns the number of rows that share their bounds. A larger group prunes less, but has fewer
   * bounds and gathers each centroid for more rows.
   */
  public int getGroupRowCount() {
    return dimensionCount <= RowOrder.MAX_TILED_DIMENSION_COUNT
        ? Panel.MAX_WIDTH
        : Math.clamp(
            Integer.highestOneBit(centroidCount / MIN_CENTROIDS_PER_GROUP_ROW),
            Panel.MAX_WIDTH,
            GroupScreen.MAX_GROUP_ROW_COUNT / (centroidCount < MIN_WIDEST_GROUP_COUNT ? 2 : 1));
  }

  /** Returns whether an unpruned map costs so much more than a sort that sorts may be thorough. */
  public boolean sortsByLabel() {
    return getGroupRowCount() > 2 * Panel.MAX_WIDTH;
  }

  /** Returns whether points and centroids have a second int8 digit. */
  public boolean hasRemainders() {
    return (long) centroidCount * dimensionCount <= MAX_REFINED_VALUE_COUNT;
  }

  /** Returns the length of the prefixes that are multiplied first, or 0 if none pay. */
  public int getPrefixLength() {
    return centroidCount >= MIN_PROJECTED_COUNT
            && dimensionCount >= PREFIX_DIVISOR * PREFIX_STEP
            && dimensionCount <= MAX_PROJECTED_DIMENSION_COUNT
        ? Math.round((float) dimensionCount / PREFIX_DIVISOR / PREFIX_STEP) * PREFIX_STEP
        : 0;
  }

  /** Returns whether sending bounds to another worker costs less than computing them there. */
  public boolean transfersBounds() {
    long boundBytes = GroupBounds.computeMemoryBytes(centroidCount, getGroupRowCount());
    return (long) centroidCount * dimensionCount * getGroupRowCount()
        >= MIN_PRODUCTS_PER_BOUND_BYTE * boundBytes;
  }

  /** With a small model, a renewal would mostly load panels and test bounds a second time. */
  public boolean renewsBounds() {
    return transfersBounds();
  }

  boolean canPrune() {
    return centroidCount > MIN_PRUNED_COUNT;
  }
}
