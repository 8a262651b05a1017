package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.search.PanelSearch.PANEL_SIZE;
import static io.stagger.algorithms.kmeans.search.PanelSearch.TILE_SIZE;

import io.stagger.algorithms.kmeans.centroids.CentroidDrift;
import io.stagger.algorithms.kmeans.centroids.CentroidGroups;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.api.points.PointPartition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bound for each centroid and each <em>panel</em> of 16 similar rows: the transpose of {@link
 * RowBounds}, in the same memory. A bound loses the drift of one centroid instead of the largest
 * drift in a group, so it lasts longer. In return, every search reads every row. See
 * journal/kmeans-panel-bounds.md.
 */
public final class PanelBounds implements PartitionBounds {
  // Below either count, reading every row costs more than the tighter bounds save.
  private static final int MIN_DIMENSION_COUNT = 64;
  private static final int MIN_CENTROID_COUNT = 256;

  /** The range of the levels, as a multiple of the upper bounds. */
  private static final float RELATIVE_RANGE = 0.3f;

  private final PointPartition partition;
  private final DistanceKernel kernel;
  private final PanelLevels[] panels;

  /** For each tile, its rows in the order of its panels. */
  private final int[][] orders;

  /** The upper bounds that the levels refer to, in the order of the panels. */
  private final float[] upperBounds;

  /** The next search subtracts these, so that it reads the levels only once. */
  private float @Nullable [] pendingDrifts;

  private boolean isSorted;

  public PanelBounds(PointPartition partition, int centroidCount, DistanceKernel kernel) {
    this.partition = partition;
    this.kernel = kernel;
    int rowCount = partition.rowCount();
    panels = new PanelLevels[Math.ceilDiv(rowCount, PANEL_SIZE)];
    Arrays.setAll(panels, _ -> new PanelLevels(centroidCount));
    orders = new int[Math.ceilDiv(rowCount, TILE_SIZE)][];
    Arrays.setAll(orders, tile -> new int[Math.min(TILE_SIZE, rowCount - tile * TILE_SIZE)]);
    upperBounds = new float[rowCount];
  }

  /** Returns whether these bounds pay, and need no more memory than {@link RowBounds}. */
  public static boolean supportsShape(int centroidCount, int dimensionCount) {
    return dimensionCount >= MIN_DIMENSION_COUNT
        && centroidCount >= MIN_CENTROID_COUNT
        && CentroidGroups.chooseGroupSize(centroidCount, dimensionCount) == PANEL_SIZE;
  }

  @Override
  public double updateLabels(CentroidIndex index, int[] labels, SearchScratch scratch) {
    int centroidCount = index.centroids.getCount();
    float[] drifts =
        PanelLevels.padDrifts(pendingDrifts == null ? new float[centroidCount] : pendingDrifts);
    PanelSearch search = scratch.panelSearch();
    long pairCount = 0;
    for (int tile = 0; tile < orders.length; tile++) {
      search.loadTile(partition, tile * TILE_SIZE, index, labels);
      if (!isSorted) {
        search.sortRows(orders[tile]);
      }
      for (int first = 0; first < orders[tile].length; first += PANEL_SIZE) {
        search.beginPanel(orders[tile], first);
        pairCount += searchPanel(tile * TILE_SIZE + first, drifts, labels, search);
      }
    }
    isSorted = true;
    pendingDrifts = null;
    return (double) pairCount / panels.length / centroidCount;
  }

  /** Returns the number of centroids that the panel's bounds did not prune. */
  private int searchPanel(int firstPosition, float[] drifts, int[] labels, PanelSearch search) {
    PanelLevels levels = panels[firstPosition / PANEL_SIZE];
    int length = Math.min(PANEL_SIZE, labels.length - firstPosition);
    // Every gap shrinks by the largest growth of an upper bound.
    float growth = 0;
    float maxBound = search.getTypicalUpperBound();
    for (int column = 0; column < length; column++) {
      growth = Math.max(growth, search.upperBounds[column] - upperBounds[firstPosition + column]);
      maxBound = Math.max(maxBound, search.upperBounds[column]);
    }
    float step = maxBound * (RELATIVE_RANGE / DistanceKernel.MAX_LEVEL);
    int count = search.searchCentroids(levels, drifts, growth, step);
    System.arraycopy(search.upperBounds, 0, upperBounds, firstPosition, length);
    search.storeLabels(levels, labels);
    return count;
  }

  @Override
  public void clearBounds() {
    Arrays.stream(panels).forEach(PanelLevels::clearLevels);
    pendingDrifts = null;
    isSorted = false;
  }

  @Override
  public void loosenBounds(CentroidDrift drift, int[] labels) {
    subtractPendingDrifts();
    pendingDrifts = drift.byCentroid();
  }

  private void subtractPendingDrifts() {
    if (pendingDrifts != null) {
      float[] drifts = PanelLevels.padDrifts(pendingDrifts);
      int[] centroids = new int[drifts.length];
      for (PanelLevels levels : panels) {
        levels.lowerGaps(kernel, drifts, 0, levels.getStep(), centroids);
      }
      pendingDrifts = null;
    }
  }

  @Override
  public int getEncodedLength() {
    return 2 * upperBounds.length
        + Arrays.stream(panels).mapToInt(PanelLevels::getEncodedLength).sum();
  }

  @Override
  public void writeTo(WordBuffer buffer) {
    subtractPendingDrifts();
    buffer.putFloats(upperBounds);
    Arrays.stream(orders).forEach(buffer::putInts);
    Arrays.stream(panels).forEach(levels -> levels.writeTo(buffer));
  }

  @Override
  public void readFrom(WordBuffer buffer) {
    buffer.getFloats(upperBounds);
    Arrays.stream(orders).forEach(buffer::getInts);
    Arrays.stream(panels).forEach(levels -> levels.readFrom(buffer));
    pendingDrifts = null;
    isSorted = true;
  }
}
