package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Screens the centroids for one panel at a time. Not thread-safe.
 *
 * <p>The <em>score</em> of a point x and a centroid c is |c|^2 - 2 x.c, their squared distance less
 * |x|^2. A point's <em>threshold</em> is an upper bound on its least score. A <em>candidate</em> is
 * a centroid whose score may be below the threshold of some point of the panel.
 */
public final class ScoreBatch {
  /** The candidates of the last panel. */
  public final int[] candidates;

  /** For each candidate, a bit for each column whose nearest centroid it may be. */
  public final int[] candidateMasks;

  /**
   * The likely label of each column before {@link #screenPanel}, and one of its candidates after.
   */
  public final int[] labels = new int[WIDTH];

  public int candidateCount;

  /** The centroids to multiply. Every element is a valid centroid, even past their count. */
  final int[] selected;

  /** Lower bounds on the scores of each candidate. */
  final float[] candidateScores;

  final float[] thresholds = new float[WIDTH];

  /** The bits of each multiplied row's least score less threshold, or negative if that is. */
  final int[] gapBits = new int[MAX_ROW_COUNT];

  final long panelAddress;
  final long productAddress;
  final long rowAddress;

  /** Owns the addresses above, which are valid while this batch is reachable. */
  private final MemorySegment memory;

  private final int[] previousLabels = new int[WIDTH];
  private final int[] candidateRows = new int[MAX_ROW_COUNT + 1];

  public ScoreBatch(int centroidCount, int dimensionCount) {
    candidates = new int[centroidCount];
    candidateMasks = new int[centroidCount];
    candidateScores = new float[centroidCount * WIDTH];
    selected = new int[centroidCount + WIDTH];
    long panelBytes = (long) dimensionCount * WIDTH * Float.BYTES;
    long productBytes = (long) MAX_ROW_COUNT * WIDTH * Integer.BYTES;
    long rowBytes = MAX_ROW_COUNT * (dimensionCount + (long) VectorShapes.LANES * Integer.BYTES);
    memory = Arena.ofAuto().allocate(panelBytes + productBytes + rowBytes, 64);
    panelAddress = memory.address();
    productAddress = panelAddress + panelBytes;
    rowAddress = productAddress + productBytes;
  }

  /**
   * Finds the candidates of {@code panel} among the centroids whose bound fails, and renews those
   * bounds. Returns the number of centroids that it multiplied.
   *
   * @param canonical the lowest known index of an identical centroid, for each centroid
   * @param drifts as in {@link PanelBounds}
   */
  public int screenPanel(
      Panel panel,
      EncodedCentroids centroids,
      int[] canonical,
      PanelBounds bounds,
      float[] drifts) {
    MemorySegment.copy(panel.words, 0, memory, ValueLayout.JAVA_INT, 0, panel.words.length);
    int labelCount = selectLabels(canonical, bounds);
    Arrays.fill(thresholds, Float.POSITIVE_INFINITY);
    candidateCount = 0;
    centroids.multiplier.multiplyRows(centroids, this, 0, labelCount);
    VectorScores.addCandidates(this, panel, centroids, 0, candidateRows, labelCount);
    bounds.moveThresholds(thresholds);
    int count =
        VectorScores.selectCentroids(
            bounds, panel.maxNorm, drifts, centroids.squaredNorms, selected);
    for (int index = 0; index < labelCount; index++) {
      bounds.levels[previousLabels[index]] = PanelBounds.UNKNOWN;
    }
    for (int fromIndex = 0; fromIndex < count; fromIndex += MAX_ROW_COUNT) {
      int rowCount = Math.min(MAX_ROW_COUNT, count - fromIndex);
      centroids.multiplier.multiplyRows(centroids, this, fromIndex, rowCount);
      VectorScores.computeGaps(this, panel, centroids.terms, fromIndex, rowCount);
      int newCount = storeBounds(panel, centroids, canonical, bounds, drifts, fromIndex, rowCount);
      if (newCount > 0) {
        VectorScores.addCandidates(this, panel, centroids, fromIndex, candidateRows, newCount);
      }
    }
    // Lower thresholds keep every bound valid.
    System.arraycopy(thresholds, 0, bounds.thresholds, 0, WIDTH);
    return labelCount + count;
  }

  /**
   * Sets {@link #candidateMasks} and {@link #labels}. Returns the columns with several candidates.
   */
  public int findAmbiguousColumns() {
    return VectorScores.matchCandidates(this);
  }

  /** Selects each distinct label. Their scores give the first thresholds. */
  private int selectLabels(int[] canonical, PanelBounds bounds) {
    int count = 0;
    for (int label : labels) {
      int centroid = canonical[label];
      selected[count] = centroid;
      previousLabels[count] = centroid;
      candidateRows[count] = count;
      count += (bounds.levels[centroid] - PanelBounds.EXCLUDED) >>> 31;
      bounds.levels[centroid] = PanelBounds.EXCLUDED;
    }
    return count;
  }

  /** Also lists the rows with a negative gap in {@link #candidateRows}, and returns their count. */
  private int storeBounds(
      Panel panel,
      EncodedCentroids centroids,
      int[] canonical,
      PanelBounds bounds,
      float[] drifts,
      int fromIndex,
      int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int centroid = selected[fromIndex + row];
      int bits = gapBits[row];
      bounds.storeGap(
          centroid, bits, panel.maxNorm * drifts[centroid] - centroids.squaredNorms[centroid]);
      candidateRows[count] = row;
      count += (bits & ~(canonical[centroid] - centroid)) >>> 31;
    }
    return count;
  }
}
