package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.kernel.BlockScorer;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.kernel.ScorerSelector;
import io.stagger.api.points.PointPartition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nearest centroids of one tile's rows. Scores exclude most columns, and {@link
 * NearestCentroids} compares the others. The scorer's columns are the centroids. Holds scratch
 * space for one thread.
 */
public final class RowSearch {
  final NearestCentroids nearest;

  private final ScorerSelector selector;
  private final PointTile tile;
  private final ScoreBatch batch;

  /** Each row's minimum score over a group's columns other than its nearest. */
  private final int[] groupScoreBits;

  /** One array per row, which saves the scorer an address computation for each load. */
  private final long[][] encodedRows;

  private BlockScorer scorer;
  private long[][] blocks = new long[0][];

  @SuppressWarnings("NullAway.Init") // Set by beginTile.
  private CentroidIndex index;

  RowSearch(ScorerSelector selector, PointTile tile, ScoreBatch batch) {
    this.selector = selector;
    this.tile = tile;
    this.batch = batch;
    batch.reserveRows(tile.rowCapacity);
    nearest = tile.nearest;
    groupScoreBits = new int[tile.rowCapacity];
    scorer = selector.getFloatScorer();
    encodedRows = new long[tile.rowCapacity][scorer.getRowLength()];
  }

  /** Starts the tile whose row 0 is row {@code firstRow} of {@code partition}. */
  void beginTile(PointPartition partition, int firstRow, CentroidIndex index) {
    this.index = index;
    tile.beginTile(partition, firstRow, index);
    BlockScorer newScorer = selector.chooseScorer(index.centroids.getCount());
    if (!scorer.equals(newScorer)) {
      scorer = newScorer;
      Arrays.setAll(encodedRows, _ -> new long[newScorer.getRowLength()]);
    }
    blocks = index.getBlocks(scorer);
  }

  /**
   * Reads the first {@code count} of the ascending {@code rows}, and makes each one's label its
   * nearest centroid so far.
   */
  void loadRows(int[] rows, int count, int[] labels) {
    tile.copyRows(rows, count);
    for (int first = 0; first < count; first += tile.chunk.length) {
      tile.measureChunk(rows, first, count, labels);
      int length = tile.centerChunk(rows, first, count);
      for (int slot = 0; slot < length; slot++) {
        scorer.encodeRow(tile.chunk[slot], encodedRows[rows[first + slot]]);
      }
    }
  }

  /** Labels all rows of {@code partition} by comparing them with every centroid. */
  public void labelRows(PointPartition partition, CentroidIndex index, int[] labels) {
    for (int firstRow = 0; firstRow < labels.length; firstRow += tile.rowCapacity) {
      beginTile(partition, firstRow, index);
      labelTile(labels, firstRow, Math.min(tile.rowCapacity, labels.length - firstRow));
    }
  }

  private void labelTile(int[] labels, int firstRow, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      batch.selectedRows[row] = row;
    }
    loadRows(batch.selectedRows, rowCount, labels);
    int columnCount = index.centroids.getCount();
    for (int column = 0; column < columnCount; column += ScoreBatch.COLUMN_CAPACITY) {
      searchColumns(
          column,
          Math.min(columnCount, column + ScoreBatch.COLUMN_CAPACITY),
          rowCount,
          null,
          new float[0]);
    }
    for (int row = 0; row < rowCount; row++) {
      labels[firstRow + row] = nearest.getCentroid(row);
    }
  }

  /**
   * Compares each row with the groups whose bound is below its threshold, and renews those bounds.
   * Returns the number of such pairs of a row and a group.
   */
  int searchGroups(TileBounds bounds, float[] drifts, float[] thresholds) {
    int groupSize = index.groups.getGroupSize();
    int pairCount = 0;
    Arrays.fill(groupScoreBits, DistanceKernel.NO_SCORE_BITS);
    for (int group = 0; group < drifts.length; group++) {
      int count =
          bounds.selectRows(index.kernel, group, drifts[group], thresholds, batch.selectedRows);
      if (count > 0) {
        int endColumn = Math.min((group + 1) * groupSize, index.centroids.getCount());
        searchColumns(group * groupSize, endColumn, count, bounds, drifts);
        bounds.storeLevels(index.kernel, group, drifts[group], groupScoreBits);
      }
      pairCount += count;
    }
    return pairCount;
  }

  /** Compares the selected rows with a range of columns, and lowers {@link #groupScoreBits}. */
  private void searchColumns(
      int firstColumn, int endColumn, int rowCount, @Nullable TileBounds bounds, float[] drifts) {
    for (int fromIndex = 0; fromIndex < rowCount; fromIndex += ScoreBatch.ROW_CAPACITY) {
      batch.setRows(fromIndex, rowCount);
      for (int column = firstColumn; column < endColumn; column += ScoreBatch.COLUMN_CAPACITY) {
        batch.panelCount =
            Math.min(
                ScoreBatch.PANEL_CAPACITY,
                Math.ceilDiv(endColumn - column, ScoreBatch.COLUMN_COUNT));
        batch.computeScores(scorer, encodedRows, blocks, column);
        if (batch.panelCount > 1) {
          index.kernel.mergePanels(batch);
        }
        index.kernel.computeMinima(batch);
        searchBatch(column, bounds, drifts);
        selector.recordScores(batch.rowCount * batch.panelCount * ScoreBatch.COLUMN_COUNT);
      }
    }
  }

  private void searchBatch(int firstColumn, @Nullable TileBounds bounds, float[] drifts) {
    int[] rows = batch.selectedRows;
    int[] minimumBits = batch.minimumBits;
    int[] limitBits = nearest.limitBits;
    long candidates = 0;
    for (int position = 0; position < batch.rowCount; position++) {
      int row = rows[batch.fromIndex + position];
      int bits = minimumBits[position];
      if (bits <= limitBits[row]) {
        candidates |= 1L << position;
      } else {
        groupScoreBits[row] = Math.min(groupScoreBits[row], bits);
      }
    }
    for (; candidates != 0; candidates &= candidates - 1) {
      compareCandidates(Long.numberOfTrailingZeros(candidates), firstColumn, bounds, drifts);
    }
  }

  /** Compares one row of the batch with each column that its scores do not exclude. */
  private void compareCandidates(
      int position, int firstColumn, @Nullable TileBounds bounds, float[] drifts) {
    int row = batch.selectedRows[batch.fromIndex + position];
    int minimumBits = groupScoreBits[row];
    do {
      int panelColumn = index.kernel.removeMinimum(batch, position);
      int column = firstColumn + panelColumn;
      int bits =
          batch.panelCount == 1
              ? compareCandidate(row, column, bounds, drifts)
              : comparePanels(
                  row, column, position * ScoreBatch.COLUMN_COUNT + panelColumn, bounds, drifts);
      minimumBits = Math.min(minimumBits, bits);
    } while (batch.minimumBits[position] <= nearest.limitBits[row]);
    groupScoreBits[row] = Math.clamp(minimumBits, 0, batch.minimumBits[position]);
  }

  /**
   * Compares {@code row} with {@code firstColumn} and with the same column of each later panel,
   * starting at the smallest score. Returns the minimum score bits of all but the nearest.
   */
  private int comparePanels(
      int row, int firstColumn, int scoreIndex, @Nullable TileBounds bounds, float[] drifts) {
    int minimumPanel = batch.findMinimumPanel(scoreIndex);
    int minimumBits =
        compareCandidate(
            row, firstColumn + (minimumPanel - 1) * ScoreBatch.COLUMN_COUNT, bounds, drifts);
    batch.scoreBits[minimumPanel * ScoreBatch.PANEL_LENGTH + scoreIndex] = ScoreBatch.INFINITY_BITS;
    for (int panel = 1; panel <= batch.panelCount; panel++) {
      int bits = batch.scoreBits[panel * ScoreBatch.PANEL_LENGTH + scoreIndex];
      if (bits <= nearest.limitBits[row]) {
        bits =
            compareCandidate(
                row, firstColumn + (panel - 1) * ScoreBatch.COLUMN_COUNT, bounds, drifts);
      }
      minimumBits = Math.min(minimumBits, bits);
    }
    return minimumBits;
  }

  /** Returns the score bits of the farther centroid if it is in the group of {@code column}. */
  private int compareCandidate(int row, int column, @Nullable TileBounds bounds, float[] drifts) {
    int centroid = index.groups.getCentroid(column);
    if (centroid == nearest.getCentroid(row)) {
      return ScoreBatch.INFINITY_BITS;
    }
    float distance = tile.computeSquaredDistance(row, centroid);
    if (!tile.isNearer(row, centroid, distance)) {
      selector.recordRejectedCandidate();
      return Float.floatToRawIntBits(nearest.computeScore(distance));
    }
    int previousGroup = index.groups.getGroup(index.groups.getColumn(nearest.getCentroid(row)));
    float previousScore = nearest.getScore(row);
    nearest.setCentroid(row, centroid, distance);
    if (previousGroup == index.groups.getGroup(column)) {
      return Float.floatToRawIntBits(previousScore);
    }
    if (bounds != null) {
      bounds.lowerLevel(previousGroup, drifts[previousGroup], row, previousScore);
    }
    return ScoreBatch.INFINITY_BITS;
  }
}
