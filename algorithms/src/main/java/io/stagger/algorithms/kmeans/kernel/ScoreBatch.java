package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The candidates of one panel of a {@link GroupScreen}. Not thread-safe.
 *
 * <p>The <em>score</em> of a point x and a centroid c is |c|^2 - 2 x.c, their squared distance less
 * |x|^2. A point's <em>threshold</em> is an upper bound on its least score. A <em>candidate</em> is
 * a centroid whose score may be below the threshold of some point of the panel.
 */
public final class ScoreBatch {
  /** Bounds the arrays of candidates, however few centroids the products can exclude. */
  public static final int MAX_CANDIDATE_COUNT = 2560;

  /** Fewer float32 rows and their candidates are quicker to read than the remainder of a panel. */
  private static final int MIN_REFINED_COLUMN_COUNT = 4;

  public int[] candidates = new int[0];

  /** For each candidate, a bit for each column whose nearest centroid it may be. */
  public int[] candidateMasks = new int[0];

  /** The likely label of each column before the screening, and one of its candidates after. */
  public final int[] labels = new int[WIDTH];

  public int candidateCount;

  /** Lower bounds on the scores of each candidate. */
  float[] candidateScores = new float[0];

  final float[] thresholds = new float[WIDTH];
  final RowBatch rows;
  final PanelBuffer buffer;
  final PanelBuffer prefixBuffer;

  /** The indexes among the selected centroids of those that their prefixes do not exclude. */
  final int[] survivors = new int[2 * MAX_ROW_COUNT];

  int survivorCount;

  private final PanelBuffer remainderBuffer;
  private final int[] candidateRows = new int[MAX_ROW_COUNT + 1];
  private @Nullable DeferredSurvivors deferred;

  ScoreBatch(RowBatch rows, PanelBuffer remainderBuffer, int dimensionCount) {
    this.rows = rows;
    this.remainderBuffer = remainderBuffer;
    buffer = new PanelBuffer(dimensionCount);
    prefixBuffer = new PanelBuffer(dimensionCount / 2);
  }

  /** Appends the selected centroid {@code fromIndex + i} for each bit i of {@code rowMask}. */
  void addSurvivors(int fromIndex, long rowMask) {
    for (long mask = rowMask; mask != 0; mask &= mask - 1) {
      survivors[survivorCount++] = fromIndex + Long.numberOfTrailingZeros(mask);
    }
  }

  DeferredSurvivors getDeferred() {
    if (deferred == null) {
      deferred = new DeferredSurvivors(rows.spareIndex);
    }
    return deferred;
  }

  /** Returns whether {@code count} more candidates can be added without an overflow. */
  public boolean hasCapacity(int count) {
    return candidateCount + count + MAX_ROW_COUNT <= MAX_CANDIDATE_COUNT;
  }

  /** Makes room for the candidates among one batch of rows. */
  void reserveCandidates() {
    if (candidateCount + MAX_ROW_COUNT > candidates.length) {
      candidates =
          Arrays.copyOf(
              candidates, Math.min(MAX_CANDIDATE_COUNT, 2 * (candidateCount + MAX_ROW_COUNT)));
      candidateMasks = new int[candidates.length];
      candidateScores = Arrays.copyOf(candidateScores, candidates.length * WIDTH);
    }
  }

  /**
   * Sets {@link #candidateMasks} and {@link #labels}. Returns the columns with several candidates.
   */
  public int findAmbiguousColumns(Panel panel, EncodedCentroids centroids) {
    return findAmbiguousColumns(panel, centroids, rows);
  }

  /** Overwrites the selection and the products of {@code scratchRows}. */
  int findAmbiguousColumns(Panel panel, EncodedCentroids centroids, RowBatch scratchRows) {
    int columns = VectorScores.matchCandidates(this, -1);
    if (panel.remainder == null
        || !centroids.hasRemainders
        || Integer.bitCount(columns) < MIN_REFINED_COLUMN_COUNT) {
      return columns;
    }
    refineCandidates(panel, panel.remainder, centroids, columns, scratchRows);
    return VectorScores.matchCandidates(this, columns);
  }

  /** Copies the candidates of {@code column} to {@code target}, in order. Returns their count. */
  public int listCandidates(int column, int[] target) {
    int count = 0;
    for (int index = 0; index < candidateCount; index++) {
      if ((candidateMasks[index] >>> column & 1) != 0) {
        target[count++] = candidates[index];
      }
    }
    return count;
  }

  /** Keeps the candidates of {@code columns}, with intervals that are a hundred times narrower. */
  private void refineCandidates(
      Panel panel, Panel remainder, EncodedCentroids centroids, int columns, RowBatch scratchRows) {
    Multiplier multiplier = centroids.multiplier;
    int[] selected = scratchRows.selected;
    multiplier.loadPanel(remainder, remainderBuffer);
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
        multiplier.loadRows(centroids, scratchRows, 0, rowCount);
        multiplier.multiplyRows(
            centroids,
            scratchRows,
            0,
            rowCount,
            remainderBuffer,
            scratchRows.remainderProductAddress);
        for (int row = 0; row < rowCount; row++) {
          candidates[candidateCount + row] = selected[row];
          selected[row] += centroids.capacity;
        }
        multiplier.loadRows(centroids, scratchRows, 0, rowCount);
        multiplier.multiplyRows(
            centroids, scratchRows, 0, rowCount, buffer, scratchRows.productAddress);
        VectorScores.refineScores(
            this, scratchRows, panel, remainder, centroids, candidateRows, rowCount);
        candidateCount += rowCount;
      }
    }
  }
}
