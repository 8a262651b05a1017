package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.kernel.PanelBounds;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nearest centroid of each row of a partition. Its encoded panels and their bounds are
 * caches: it recomputes whichever is missing. Not thread-safe.
 */
public final class PartitionSearch {
  /**
   * Bounds that fail for a larger share of the centroids are cleared, which restores their range.
   */
  private static final double MAX_FAILED_SHARE = 0.85;

  /** An unblocked distance costs as much as computing this many scores in float32, not in int8. */
  private static final int SCORES_PER_DISTANCE = 16;

  /** Up to this many unblocked distances a row cost less than reading float32 panels. */
  private static final int FREE_DISTANCES_PER_ROW = 3;

  /** How a search uses bounds. */
  public enum Pruning {
    /** It multiplies every centroid and keeps no bounds. */
    OFF,
    /** It keeps bounds, but the labels so far say little about the rows. */
    UNSORTED,
    /** It also sorts the rows into coherent panels, when it first has no useful bounds. */
    SORTED
  }

  private final PointRows rows;
  private final SearchContext context;
  private final int[] labels;
  private final int panelCount;

  /** The row of each column of each panel. Repetitions of one row fill whole panels. */
  private final int[] order;

  private Multiplier multiplier;
  private SoftReference<Panel[]> cachedPanels = new SoftReference<>(null);
  private SoftReference<PanelBounds[]> cachedBounds = new SoftReference<>(null);

  /** The path lengths of the last search, and the drifts of {@link PanelBounds} up to it. */
  private double[] pathLengths = new double[0];

  private float[] drifts = new float[0];
  private boolean hasLabels;
  private boolean isSorted;

  public PartitionSearch(PointRows rows, SearchContext context) {
    this.rows = rows;
    this.context = context;
    labels = new int[rows.getRowCount()];
    panelCount = Math.ceilDiv(labels.length, WIDTH);
    order = new int[panelCount * WIDTH];
    for (int index = 0; index < order.length; index++) {
      order[index] = Math.min(index, labels.length - 1);
    }
    multiplier = context.fastestMultiplier;
  }

  /** Returns the labels without copying them. */
  public int[] getLabels() {
    return labels;
  }

  /** Starts the next search from those {@code hints} that are not negative. Bounds stay valid. */
  public void suggestLabels(int[] hints) {
    for (int row = 0; row < labels.length; row++) {
      if (hints[row] >= 0) {
        labels[row] = hints[row];
        hasLabels = true;
      }
    }
  }

  /** Returns the share of all scores that it computed. */
  public double updateLabels(Centroids centroids, Pruning pruning) {
    if (labels.length == 0 || centroids.getCount() == 1) {
      return 0;
    }
    CentroidIndex index = context.getIndex(centroids, rows);
    SearchScratch scratch = context.acquireScratch();
    Pass pass = new Pass(index, scratch);
    pass.prepareCaches(pruning);
    for (int panel = 0; panel < panelCount; panel++) {
      pass.searchPanel(panel);
      if (pass.isTooCoarse()) {
        multiplier = context.floatMultiplier;
        cachedPanels.clear();
        cachedBounds.clear();
        context.releaseScratch(scratch);
        return updateLabels(centroids, pruning);
      }
    }
    hasLabels = true;
    context.releaseScratch(scratch);

    return (double) pass.scoreCount / order.length / centroids.getCount();
  }

  /** One search, which keeps the caches reachable. */
  private final class Pass {
    private final CentroidIndex index;
    private final SearchScratch scratch;
    private final EncodedCentroids encoding;
    private final int centroidCount;
    private final boolean encodesRemainders;

    // Without a cache, all panels share the one element of these arrays.
    private @Nullable Panel[] panels = new Panel[1];
    private @Nullable PanelBounds[] bounds = new PanelBounds[1];

    private boolean hasPanels;
    private boolean hasBounds;
    private long scoreCount;
    private long distanceCount;

    Pass(CentroidIndex index, SearchScratch scratch) {
      this.index = index;
      this.scratch = scratch;
      encodesRemainders = multiplier.hasRemainder() && context.budget.isAmple();
      centroidCount = index.centroids.getCount();
      encoding = index.getEncoding(multiplier, scratch.encoder());
    }

    void prepareCaches(Pruning pruning) {
      if (pruning == Pruning.OFF) {
        cachedBounds.clear();
      } else {
        findBounds();
      }
      findPanels();
      if (hasBounds) {
        addDrifts();
        hasBounds = searchPanel(panelCount / 2) <= MAX_FAILED_SHARE * centroidCount;
      }
      pathLengths = index.pathLengths;
      if (hasBounds) {
        return;
      }
      drifts = new float[PanelBounds.getPaddedCount(centroidCount)];
      if (pruning != Pruning.OFF && !isSorted && centroidCount > 4 * WIDTH) {
        isSorted = sortRows(pruning);
      }
    }

    /** Returns whether it could sort. */
    private boolean sortRows(Pruning pruning) {
      if (rows.getDimensionCount() <= RowOrder.MAX_TILED_DIMENSION_COUNT) {
        RowOrder.sortByPosition(rows, order);
        hasPanels = false;
        return true;
      }
      if (pruning == Pruning.SORTED && hasLabels) {
        sortByScore();
        return true;
      }
      return false;
    }

    private void sortByScore() {
      float[] scores = new float[order.length];
      Panel[] encoded = new Panel[panelCount];
      for (int panel = 0; panel < panelCount; panel++) {
        encoded[panel] = loadPanel(panel);
        loadLabels(panel * WIDTH);
        scratch.batch().scoreLabels(encoded[panel], encoding, scores, panel * WIDTH);
      }
      int[] newIndexes = RowOrder.sortByScore(scores);
      int[] oldOrder = order.clone();
      for (int oldIndex = 0; oldIndex < order.length; oldIndex++) {
        order[newIndexes[oldIndex]] = oldOrder[oldIndex];
      }
      hasPanels = panels.length == panelCount;
      if (hasPanels) {
        Panel.permuteColumns(encoded, newIndexes, multiplier);
        System.arraycopy(encoded, 0, panels, 0, panelCount);
      }
    }

    private void loadLabels(int firstIndex) {
      for (int column = 0; column < WIDTH; column++) {
        scratch.batch().labels[column] = labels[order[firstIndex + column]];
      }
    }

    private void findBounds() {
      PanelBounds[] cached = cachedBounds.get();
      hasBounds = cached != null;
      if (cached == null) {
        long byteCount = panelCount * (2L * centroidCount + 8L * WIDTH);
        cachedBounds = context.budget.admitCache(new PanelBounds[panelCount], byteCount);
        cached = cachedBounds.get();
      }
      bounds = cached == null ? bounds : cached;
    }

    private void findPanels() {
      Panel[] cached = cachedPanels.get();
      hasPanels = cached != null;
      if (cached == null) {
        long byteCount = panelCount * Panel.estimateBytes(multiplier, encodesRemainders);
        cachedPanels = context.budget.admitCache(new Panel[panelCount], byteCount);
        cached = cachedPanels.get();
      }
      panels = cached == null ? panels : cached;
    }

    private void addDrifts() {
      for (int centroid = 0; centroid < pathLengths.length; centroid++) {
        double movement = Math.abs(index.pathLengths[centroid] - pathLengths[centroid]);
        drifts[centroid] = (float) ((drifts[centroid] + 2 * movement) * (1 + 0x1p-23));
      }
    }

    /** Returns whether int8 leaves so many candidates that float32 would be faster. */
    boolean isTooCoarse() {
      // The allowance is that of all rows, so that a few unusual panels do not decide.
      long freeCount = (long) FREE_DISTANCES_PER_ROW * labels.length;
      return distanceCount > scoreCount / SCORES_PER_DISTANCE + freeCount && multiplier.isCoarse();
    }

    /** Returns the number of centroids that it multiplied. */
    int searchPanel(int panelIndex) {
      Panel panel = loadPanel(panelIndex);
      ScoreBatch batch = scratch.batch();
      int firstIndex = panelIndex * WIDTH;
      loadLabels(firstIndex);
      int count = batch.screenPanel(panel, encoding, loadBounds(panelIndex, panel), drifts);
      scoreCount += (long) count * WIDTH;
      int columns = batch.findAmbiguousColumns(panel, encoding);
      distanceCount +=
          scratch.nearest().chooseLabels(batch, columns, index.centroids, rows, order, firstIndex);
      for (int column = 0; column < WIDTH; column++) {
        labels[order[firstIndex + column]] = batch.labels[column];
      }
      return count;
    }

    private Panel loadPanel(int panelIndex) {
      Panel panel = panels[panelIndex % panels.length];
      if (panel == null) {
        panel = new Panel(multiplier, encodesRemainders);
        panels[panelIndex % panels.length] = panel;
      }
      if (!hasPanels) {
        for (int column = 0; column < WIDTH; column++) {
          rows.copyRow(order[panelIndex * WIDTH + column], scratch.point(), 0);
          scratch.encoder().setColumn(column, scratch.point(), 0);
        }
        scratch.encoder().encodePanel(multiplier, false, panel);
      }
      return panel;
    }

    private PanelBounds loadBounds(int panelIndex, Panel panel) {
      PanelBounds panelBounds = bounds[panelIndex % bounds.length];
      if (panelBounds == null) {
        panelBounds = new PanelBounds(centroidCount);
        bounds[panelIndex % bounds.length] = panelBounds;
      }
      if (!hasBounds) {
        float norm = panel.getMaxNorm();
        panelBounds.clearBounds(centroidCount, norm * norm + index.medianSquaredNorm);
      }
      return panelBounds;
    }
  }
}
