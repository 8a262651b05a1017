package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.kernel.BlockScorer;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.kernel.ScorerSelector;
import io.stagger.api.points.PointPartition;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds the nearest centroids of one panel at a time. The scorer's columns are the panel's points,
 * and its rows are the selected centroids. Holds scratch space for one thread.
 */
final class PanelSearch {
  static final int PANEL_SIZE = ScoreBatch.COLUMN_COUNT;

  /** Rows are sorted within a tile. Larger tiles would separate related neighbouring rows. */
  static final int TILE_SIZE = 8 * PANEL_SIZE;

  private static final int[] ALL_ROWS = IntStream.range(0, TILE_SIZE).toArray();

  /** For each column, an upper bound on the scaled distance to its nearest centroid so far. */
  final float[] upperBounds = new float[PANEL_SIZE];

  private final ScorerSelector selector;
  private final PointTile tile;
  private final ScoreBatch batch;
  private final int[] rowByColumn = new int[PANEL_SIZE];
  private BlockScorer scorer;
  private long[][] blocks = new long[0][];
  private long[] scratchRow = new long[0];
  private long[][] encodedCentroids = new long[0][];

  /** The gap of each selected centroid. */
  private int[] gapBits = new int[0];

  private int firstRow;
  private int columnCount;
  private float typicalUpperBound;

  @SuppressWarnings("NullAway.Init") // Set by loadTile.
  private CentroidIndex index;

  PanelSearch(ScorerSelector selector, PointTile tile, ScoreBatch batch) {
    this.selector = selector;
    this.tile = tile;
    this.batch = batch;
    scorer = selector.getFloatScorer();
  }

  /** Loads the tile whose row 0 is row {@code firstRow} of {@code partition}. */
  void loadTile(PointPartition partition, int firstRow, CentroidIndex index, int[] labels) {
    this.index = index;
    this.firstRow = firstRow;
    setScorer(selector.chooseScorer(index.centroids.getCount()));
    encodedCentroids = index.getRows(scorer);
    batch.reserveRows(PanelLevels.padCentroidCount(index.centroids.getCount()));
    if (gapBits.length < batch.selectedRows.length) {
      gapBits = new int[batch.selectedRows.length];
    }
    int rowCount = Math.min(TILE_SIZE, labels.length - firstRow);
    tile.beginTile(partition, firstRow, index);
    tile.copyRows(ALL_ROWS, rowCount);
    for (int row = 0; row < rowCount; row += tile.chunk.length) {
      tile.measureChunk(ALL_ROWS, row, rowCount, labels);
    }
    typicalUpperBound = tile.nearest.computeRootMeanSquareBound(rowCount);
  }

  private void setScorer(BlockScorer newScorer) {
    if (blocks.length == 0 || !scorer.equals(newScorer)) {
      scorer = newScorer;
      blocks = scorer.createBlocks(PANEL_SIZE);
      scratchRow = new long[scorer.getRowLength()];
    }
  }

  /** Returns the root mean square of the upper bounds that the tile was loaded with. */
  float getTypicalUpperBound() {
    return typicalUpperBound;
  }

  /**
   * Lists the tile's rows in {@code order}, by how much nearer their centroid is than the origin,
   * which stands for all other centroids. One row with a small difference limits a whole panel.
   */
  void sortRows(int[] order) {
    long[] keys = new long[order.length];
    for (int row = 0; row < keys.length; row++) {
      tile.centerChunk(ALL_ROWS, row, row + 1);
      int bits = Float.floatToRawIntBits(tile.chunk[0].squaredNorm - tile.nearest.getScore(row));
      int sortableBits = bits < 0 ? bits ^ Integer.MAX_VALUE : bits;
      keys[row] = ((long) sortableBits << Integer.SIZE) | row;
    }
    Arrays.sort(keys);
    Arrays.setAll(order, position -> (int) keys[position]);
  }

  /** Encodes the panel of the rows from {@code order[fromIndex]} on. */
  void beginPanel(int[] order, int fromIndex) {
    columnCount = Math.min(PANEL_SIZE, order.length - fromIndex);
    System.arraycopy(order, fromIndex, rowByColumn, 0, columnCount);
    int width = scorer.getBlockWidth();
    for (int column = 0; column < columnCount; ) {
      int chunkLength = tile.centerChunk(rowByColumn, column, columnCount);
      for (int slot = 0; slot < chunkLength; slot++, column++) {
        scorer.encodeColumn(tile.chunk[slot], scratchRow, blocks[column / width], column % width);
        upperBounds[column] = tile.nearest.getUpperBound(rowByColumn[column]);
      }
    }
    // The other columns hold earlier points, whose gaps must not count.
    Arrays.fill(upperBounds, columnCount, PANEL_SIZE, Float.NEGATIVE_INFINITY);
  }

  /**
   * Calls {@link PanelLevels#lowerGaps}, compares the panel with each centroid that it lists, and
   * renews those levels. Returns their count.
   */
  int searchCentroids(PanelLevels levels, float[] drifts, float growth, float step) {
    int count = levels.lowerGaps(index.kernel, drifts, growth, step, batch.selectedRows);
    // The scorer reads a whole block of rows, and the padding has no encoding.
    Arrays.fill(batch.selectedRows, count, count + BlockScorer.BLOCK_ROW_COUNT, 0);
    batch.panelCount = 1;
    for (int fromIndex = 0; fromIndex < count; fromIndex += ScoreBatch.ROW_CAPACITY) {
      batch.setRows(fromIndex, count);
      batch.computeScores(scorer, encodedCentroids, blocks, 0);
      index.kernel.convertToGaps(batch, upperBounds);
      index.kernel.computeMinima(batch);
      for (long bits = index.kernel.findNegativeMinima(batch); bits != 0; bits &= bits - 1) {
        compareCandidates(Long.numberOfTrailingZeros(bits));
      }
      System.arraycopy(batch.minimumBits, 0, gapBits, fromIndex, batch.rowCount);
    }
    levels.storeGaps(index.kernel, gapBits);
    selector.recordScores(count * PANEL_SIZE);
    return count;
  }

  /** Stores the panel's nearest centroids in the partition's {@code labels}. */
  void storeLabels(PanelLevels levels, int[] labels) {
    for (int column = 0; column < columnCount; column++) {
      int row = firstRow + rowByColumn[column];
      int label = tile.nearest.getCentroid(rowByColumn[column]);
      if (labels[row] != label) {
        // The gap of the centroid that this row was loaded with does not cover it.
        levels.clearLevel(index.centroids.getCanonical(labels[row]));
        labels[row] = label;
      }
    }
  }

  /** Compares one centroid with each column whose gap is negative, and corrects its minimum. */
  private void compareCandidates(int position) {
    int centroid = batch.selectedRows[batch.fromIndex + position];
    boolean hasNewColumn = false;
    do {
      int column = index.kernel.removeMinimum(batch, position);
      if (centroid != tile.nearest.getCentroid(rowByColumn[column])) {
        hasNewColumn = true;
        compareCandidate(column, centroid);
      }
    } while (batch.minimumBits[position] < 0);
    if (hasNewColumn) {
      // Even if the centroid is that column's nearest now, a later one may replace it.
      batch.minimumBits[position] = 0;
    }
  }

  private void compareCandidate(int column, int centroid) {
    int row = rowByColumn[column];
    float distance = tile.computeSquaredDistance(row, centroid);
    if (tile.isNearer(row, centroid, distance)) {
      tile.nearest.setCentroid(row, centroid, distance);
      // In a near tie, rounding may raise the bound, but earlier levels refer to the lower one.
      upperBounds[column] = Math.min(upperBounds[column], tile.nearest.getUpperBound(row));
    } else {
      selector.recordRejectedCandidate();
    }
  }
}
