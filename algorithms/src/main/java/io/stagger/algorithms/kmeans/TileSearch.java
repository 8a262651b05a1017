package io.stagger.algorithms.kmeans;

import io.stagger.api.points.PointPartition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nearest centroids of one tile's rows. Scores exclude most columns, and {@link
 * NearestCentroids} compares the others. Holds scratch space for one thread.
 */
final class TileSearch {
  /** Each step of loading covers this many rows, so that their latencies overlap. */
  private static final int MAX_CHUNK_ROW_COUNT = 16;

  /** Limits the scratch space of a chunk at high dimension counts. */
  private static final int MAX_CHUNK_VALUE_COUNT = 8192;

  final NearestCentroids nearest;

  private final ScorerSelector selector;
  private final ScoreBatch batch;

  /** Each row's minimum score over a group's columns other than its nearest. */
  private final int[] groupScoreBits;

  private final CenteredPoint[] points;
  private final int[] chunkLabels = new int[MAX_CHUNK_ROW_COUNT];
  private final Prefetcher prefetcher = new Prefetcher();
  private final PointTile tile;
  private long[][] blocks = new long[0][];

  @SuppressWarnings("NullAway.Init") // Set by beginTile.
  private PointPartition partition;

  @SuppressWarnings("NullAway.Init") // Set by beginTile.
  private CentroidIndex index;

  private int firstRow;

  TileSearch(ScorerSelector selector, int dimensionCount) {
    int capacity = PointTile.getRowCapacity(dimensionCount);
    this.selector = selector;
    nearest = new NearestCentroids(capacity, dimensionCount);
    batch = new ScoreBatch(capacity);
    groupScoreBits = new int[capacity];
    tile = new PointTile(selector.getFloatScorer(), dimensionCount);
    points =
        new CenteredPoint
            [Math.clamp(MAX_CHUNK_VALUE_COUNT / dimensionCount, 1, MAX_CHUNK_ROW_COUNT)];
    Arrays.setAll(points, _ -> new CenteredPoint(dimensionCount));
  }

  /** Starts the tile whose row 0 is row {@code firstRow} of {@code partition}. */
  void beginTile(PointPartition partition, int firstRow, CentroidIndex index) {
    this.partition = partition;
    this.firstRow = firstRow;
    this.index = index;
    BlockScorer scorer = selector.chooseScorer(index.centroids.getCount());
    tile.setScorer(scorer);
    blocks = index.getBlocks(scorer);
  }

  /**
   * Reads the first {@code count} of the ascending {@code rows}, and makes each one's label its
   * nearest centroid so far.
   */
  void loadRows(int[] rows, int count, int[] labels) {
    tile.copyRows(partition, firstRow, rows, count);
    for (int first = 0; first < count; first += points.length) {
      loadChunk(rows, first, Math.min(points.length, count - first), labels);
    }
  }

  private void loadChunk(int[] rows, int first, int length, int[] labels) {
    for (int slot = 0; slot < length; slot++) {
      int label = Math.min(labels[firstRow + rows[first + slot]], index.centroids.getCount() - 1);
      chunkLabels[slot] = index.centroids.getCanonical(label);
    }
    prefetcher.prefetchCentroids(index.centroids, chunkLabels, length);
    for (int slot = 0; slot < length; slot++) {
      points[slot].centerValues(tile.values, tile.getOffset(rows[first + slot]), index);
    }
    for (int slot = 0; slot < length; slot++) {
      int row = rows[first + slot];
      nearest.setCentroid(row, chunkLabels[slot], computeSquaredDistance(row, chunkLabels[slot]));
    }
    for (int slot = 0; slot < length; slot++) {
      tile.encodeRow(rows[first + slot], points[slot]);
    }
  }

  private float computeSquaredDistance(int row, int centroid) {
    return index.computeSquaredDistance(centroid, tile.values, tile.getOffset(row));
  }

  /** Labels the tile's first {@code rowCount} rows by comparing them with every centroid. */
  void labelRows(int[] labels, int rowCount) {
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
      batch.fromIndex = fromIndex;
      batch.rowCount = Math.min(ScoreBatch.ROW_CAPACITY, rowCount - fromIndex);
      for (int column = firstColumn; column < endColumn; column += ScoreBatch.COLUMN_CAPACITY) {
        batch.panelCount =
            Math.min(
                ScoreBatch.PANEL_CAPACITY,
                Math.ceilDiv(endColumn - column, ScoreBatch.COLUMN_COUNT));
        tile.computeScores(blocks, column, batch);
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
    float distance = computeSquaredDistance(row, centroid);
    if (!nearest.isNearer(row, centroid, distance, tile.values, index.centroids)) {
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
