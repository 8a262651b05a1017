package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.Arrays;

/**
 * Screens the centroids for one panel at a time. Not thread-safe.
 *
 * <p>The <em>score</em> of a point x and a centroid c is |c|^2 - 2 x.c, their squared distance less
 * |x|^2. A point's <em>threshold</em> is an upper bound on its least score. A <em>candidate</em> is
 * a centroid whose score may be below the threshold of some point of the panel.
 */
public final class ScoreBatch {
  /** Fewer float32 rows and their candidates are quicker to read than the remainder of a panel. */
  private static final int MIN_REFINED_COLUMN_COUNT = 4;

  /** The candidates of the last panel. */
  public final int[] candidates;

  /** For each candidate, a bit for each column whose nearest centroid it may be. */
  public final int[] candidateMasks;

  /**
   * The likely label of each column before {@link #screenPanel}, and one of its candidates after.
   */
  public final int[] labels = new int[WIDTH];

  public int candidateCount;

  /** The centroids to multiply. */
  final int[] selected;

  // For each selected centroid: its factor, and |c|^2 less the error of its scores.
  final float[] factors;
  final float[] bases;

  /** For each vector of centroids, a bit for each one whose bound failed. */
  final int[] failureMasks;

  /** Lower bounds on the scores of each candidate. */
  final float[] candidateScores;

  final float[] thresholds = new float[WIDTH];

  /** The bits of each selected centroid's least score less threshold, or negative if that is. */
  final int[] gapBits;

  final ProductBuffer buffer;
  final ProductBuffer remainderBuffer;
  final long rowAddress;

  /** Owns {@link #rowAddress}, where a step may keep intermediate values of its rows. */
  private final MemorySegment memory;

  private final int[] previousLabels = new int[WIDTH];
  private final int[] candidateRows = new int[MAX_ROW_COUNT + 1];
  private MemorySegment centroidMemory = MemorySegment.NULL;
  private WeakReference<EncodedCentroids> loadedCentroids = new WeakReference<>(null);

  public ScoreBatch(int centroidCount, int dimensionCount) {
    candidates = new int[centroidCount];
    candidateMasks = new int[centroidCount];
    candidateScores = new float[centroidCount * WIDTH];
    selected = new int[centroidCount + WIDTH];
    factors = new float[selected.length];
    bases = new float[selected.length];
    gapBits = new int[selected.length];
    failureMasks = new int[selected.length / VectorShapes.LANES];

    long rowBytes = MAX_ROW_COUNT * (dimensionCount + 2 * ProductBuffer.ROW_BYTES);
    memory = Arena.ofAuto().allocate(rowBytes, 64);
    rowAddress = memory.address();
    buffer = new ProductBuffer(dimensionCount);
    remainderBuffer = new ProductBuffer(Math.ceilDiv(dimensionCount, Integer.BYTES));
  }

  /**
   * Finds the candidates of {@code panel} among the centroids whose bound fails, and renews those
   * bounds. Returns the number of centroids that it multiplied.
   *
   * @param drifts as in {@link PanelBounds}
   */
  public int screenPanel(
      Panel panel, EncodedCentroids centroids, PanelBounds bounds, float[] drifts) {
    bounds.prefetchLevels();
    int labelCount = selectLabels(centroids.canonical, bounds);
    startPanel(panel, centroids, labelCount);
    bounds.moveThresholds(thresholds);
    int count = VectorBounds.selectCentroids(this, panel, centroids, bounds, drifts);
    for (int fromIndex = 0; fromIndex < count; fromIndex += MAX_ROW_COUNT) {
      int rowCount = Math.min(MAX_ROW_COUNT, count - fromIndex);
      centroids.multiplier.multiplyRows(centroids, this, buffer, fromIndex, rowCount);
      long negativeRows = VectorGaps.computeGaps(this, panel, fromIndex, rowCount);
      if (negativeRows != 0) {
        VectorScores.addCandidates(this, panel, centroids, fromIndex, negativeRows);
      }
    }
    VectorBounds.storeGaps(this, panel, centroids, bounds, drifts, count);
    for (int index = 0; index < labelCount; index++) {
      bounds.levels[previousLabels[index]] = PanelBounds.UNKNOWN;
    }
    // Lower thresholds keep every bound valid.
    System.arraycopy(thresholds, 0, bounds.thresholds, 0, WIDTH);
    return labelCount + count;
  }

  /** Writes each column's threshold among the {@link #labels} to {@code scores[offset...]}. */
  public void scoreLabels(Panel panel, EncodedCentroids centroids, float[] scores, int offset) {
    for (int column = 0; column < WIDTH; column++) {
      selected[column] = centroids.canonical[labels[column]];
    }
    startPanel(panel, centroids, WIDTH);
    System.arraycopy(thresholds, 0, scores, offset, WIDTH);
  }

  /** Makes {@code labelCount} selected centroids the first candidates. */
  private void startPanel(Panel panel, EncodedCentroids centroids, int labelCount) {
    centroids.multiplier.loadPanel(panel, buffer);
    Arrays.fill(thresholds, Float.POSITIVE_INFINITY);
    candidateCount = 0;
    centroids.multiplier.multiplyRows(centroids, this, buffer, 0, labelCount);
    VectorScores.addCandidates(this, panel, centroids, 0, (1L << labelCount) - 1);
  }

  /**
   * Sets {@link #candidateMasks} and {@link #labels}. Returns the columns with several candidates.
   */
  public int findAmbiguousColumns(Panel panel, EncodedCentroids centroids) {
    int columns = VectorScores.matchCandidates(this, -1);
    if (panel.remainder == null || Integer.bitCount(columns) < MIN_REFINED_COLUMN_COUNT) {
      return columns;
    }
    refineCandidates(panel, panel.remainder, centroids, columns);
    return VectorScores.matchCandidates(this, columns);
  }

  /** Keeps the candidates of {@code columns}, with intervals that are a hundred times narrower. */
  private void refineCandidates(
      Panel panel, Panel remainder, EncodedCentroids centroids, int columns) {
    centroids.multiplier.loadPanel(remainder, remainderBuffer);
    int oldCount = candidateCount;
    candidateCount = 0;
    for (int index = 0; index < oldCount; ) {
      int rowCount = 0;
      for (; index < oldCount && rowCount < MAX_ROW_COUNT; index++) {
        candidateRows[rowCount] = index;
        selected[rowCount] = candidates[index];
        rowCount += Math.min(1, Integer.bitCount(candidateMasks[index] & columns));
      }
      if (rowCount > 0) {
        centroids.multiplier.multiplyRows(centroids, this, remainderBuffer, 0, rowCount);
        for (int row = 0; row < rowCount; row++) {
          candidates[candidateCount + row] = selected[row];
          selected[row] += centroids.count;
        }
        centroids.multiplier.multiplyRows(centroids, this, buffer, 0, rowCount);
        VectorScores.refineScores(this, panel, remainder, centroids, candidateRows, rowCount);
        candidateCount += rowCount;
      }
    }
  }

  /** Selects each distinct label. Their scores give the first thresholds. */
  private int selectLabels(int[] canonical, PanelBounds bounds) {
    int count = 0;
    for (int label : labels) {
      int centroid = canonical[label];
      selected[count] = centroid;
      previousLabels[count] = centroid;
      count += (bounds.levels[centroid] - PanelBounds.EXCLUDED) >>> 31;
      bounds.levels[centroid] = PanelBounds.EXCLUDED;
    }
    return count;
  }

  /** Returns the address of an aligned copy of the words of {@code centroids}. */
  long loadCentroids(EncodedCentroids centroids) {
    if (!loadedCentroids.refersTo(centroids)) {
      MemorySegment words = MemorySegment.ofArray(centroids.words);
      // A kernel reads up to a row step past the last centroid.
      long byteCount =
          words.byteSize() + (long) Multiplier.ROW_STEP * centroids.rowLength * Integer.BYTES;
      if (centroidMemory.byteSize() < byteCount) {
        centroidMemory = Arena.ofAuto().allocate(byteCount, 64);
      }
      centroidMemory.copyFrom(words);
      loadedCentroids = new WeakReference<>(centroids);
    }
    return centroidMemory.address();
  }
}
