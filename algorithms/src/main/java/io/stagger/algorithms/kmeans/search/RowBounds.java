package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.CentroidDrift;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.api.points.PointPartition;
import java.util.Arrays;

/**
 * A bound for each row and each group of similar centroids (Yinyang k-means). Rows whose bounds all
 * hold are not even read.
 */
public final class RowBounds implements PartitionBounds {
  /** Levels are requantized when the mean drift has used up this share of their range. */
  private static final float MAX_DRIFT_SHARE = 0.15f;

  /** Above this share of flagged rows, flagging costs more than loading the other rows. */
  private static final double MAX_FLAGGED_SHARE = 0.8;

  /** If the previous search left more groups for each row, nearly every row would be flagged. */
  private static final long MAX_FLAGGING_GROUPS_PER_ROW = 6;

  /** Lets an upper bound fall a little and still prune the groups just above it. */
  private static final int LEVELS_BELOW_BOUND = 8;

  private final PointPartition partition;
  private final int tileCapacity;
  private final TileBounds[] tiles;

  /** For each row, an upper bound on the scaled distance to its centroid. */
  private final float[] upperBounds;

  /** For each group, the total drift since the levels were last requantized. */
  private final float[] drifts;

  /** The range of the levels above a row's upper bound, as a multiple of that bound. */
  private final float relativeRange;

  private int searchCount;
  private long previousPairCount;

  public RowBounds(PointPartition partition, int groupCount) {
    this.partition = partition;
    tileCapacity = PointTile.getRowCapacity(partition.dimensionCount());
    tiles = new TileBounds[Math.ceilDiv(partition.rowCount(), tileCapacity)];
    Arrays.setAll(tiles, tile -> new TileBounds(getRowCount(tile), groupCount));
    upperBounds = new float[partition.rowCount()];
    drifts = new float[groupCount];
    // Distances to different centroids vary less as the dimension count grows.
    relativeRange = (float) Math.max(1, 8 / Math.sqrt(partition.dimensionCount()));
  }

  @Override
  public double updateLabels(CentroidIndex index, int[] labels, SearchScratch scratch) {
    RowSearch search = scratch.rowSearch();
    float range = relativeRange * computeMean(upperBounds, 0, upperBounds.length);
    boolean requantizes =
        searchCount < 2 || computeMean(drifts, 0, drifts.length) > MAX_DRIFT_SHARE * range;
    float[] previousDrifts = drifts.clone();
    float[] thresholds = new float[tileCapacity];
    int[] flags = new int[tileCapacity];
    int[] rows = new int[tileCapacity];
    if (requantizes) {
      Arrays.fill(drifts, 0);
    }
    boolean skipsRows =
        !requantizes && previousPairCount < MAX_FLAGGING_GROUPS_PER_ROW * labels.length;
    long pairCount = 0;
    for (int tile = 0; tile < tiles.length; tile++) {
      search.beginTile(partition, tile * tileCapacity, index);
      if (skipsRows) {
        flagUnconfirmedRows(tile, thresholds, flags);
      } else {
        Arrays.fill(flags, -1);
      }
      skipsRows =
          loadFlaggedRows(tile, flags, rows, labels, search)
              < MAX_FLAGGED_SHARE * getRowCount(tile);
      if (requantizes) {
        requantizeTile(index.kernel, tile, previousDrifts);
      }
      pairCount += searchFlaggedRows(tile, flags, thresholds, labels, search);
    }
    searchCount++;
    previousPairCount = pairCount;
    return (double) pairCount / labels.length / drifts.length;
  }

  @Override
  public void clearBounds() {
    Arrays.fill(drifts, Float.POSITIVE_INFINITY);
    searchCount = 0;
  }

  @Override
  public void loosenBounds(CentroidDrift drift, int[] labels) {
    for (int group = 0; group < drifts.length; group++) {
      drifts[group] = addRoundingUp(drifts[group], drift.byGroup()[group]);
    }
    for (int row = 0; row < labels.length; row++) {
      upperBounds[row] = addRoundingUp(upperBounds[row], drift.byCentroid()[labels[row]]);
    }
  }

  @Override
  public int getEncodedLength() {
    return 3
        + upperBounds.length
        + drifts.length
        + Arrays.stream(tiles).mapToInt(TileBounds::getEncodedLength).sum();
  }

  @Override
  public void writeTo(WordBuffer buffer) {
    buffer.putInt(searchCount);
    buffer.putLong(previousPairCount);
    buffer.putFloats(upperBounds);
    buffer.putFloats(drifts);
    for (TileBounds tile : tiles) {
      tile.writeTo(buffer);
    }
  }

  @Override
  public void readFrom(WordBuffer buffer) {
    searchCount = buffer.getInt();
    previousPairCount = buffer.getLong();
    buffer.getFloats(upperBounds);
    buffer.getFloats(drifts);
    for (TileBounds tile : tiles) {
      tile.readFrom(buffer);
    }
  }

  /** Clears the flag of each row whose bounds confirm its label without a read of the point. */
  private void flagUnconfirmedRows(int tile, float[] thresholds, int[] flags) {
    for (int row = 0; row < getRowCount(tile); row++) {
      thresholds[row] = tiles[tile].computeThreshold(row, upperBounds[tile * tileCapacity + row]);
    }
    Arrays.fill(flags, 0);
    tiles[tile].flagRows(drifts, thresholds, flags);
  }

  /** Returns the number of rows loaded. */
  private int loadFlaggedRows(int tile, int[] flags, int[] rows, int[] labels, RowSearch search) {
    int loadedCount = 0;
    for (int row = 0; row < getRowCount(tile); row++) {
      if (flags[row] < 0) {
        rows[loadedCount++] = row;
      }
    }
    search.loadRows(rows, loadedCount, labels);
    for (int index = 0; index < loadedCount; index++) {
      upperBounds[tile * tileCapacity + rows[index]] = search.nearest.getUpperBound(rows[index]);
    }
    return loadedCount;
  }

  private int searchFlaggedRows(
      int tile, int[] flags, float[] thresholds, int[] labels, RowSearch search) {
    int firstRow = tile * tileCapacity;
    Arrays.fill(thresholds, Float.NEGATIVE_INFINITY);
    for (int row = 0; row < getRowCount(tile); row++) {
      if (flags[row] < 0) {
        thresholds[row] = tiles[tile].computeThreshold(row, upperBounds[firstRow + row]);
      }
    }
    int pairCount = search.searchGroups(tiles[tile], drifts, thresholds);
    for (int row = 0; row < getRowCount(tile); row++) {
      if (flags[row] < 0) {
        labels[firstRow + row] = search.nearest.getCentroid(row);
        upperBounds[firstRow + row] = search.nearest.getUpperBound(row);
      }
    }
    return pairCount;
  }

  /**
   * Fits each row's levels to the distances just above its upper bound. Before the first search,
   * that bound belongs to an arbitrary centroid, so the levels start at distance 0 instead.
   */
  private void requantizeTile(DistanceKernel kernel, int tile, float[] previousDrifts) {
    int firstRow = tile * tileCapacity;
    float meanBound = computeMean(upperBounds, firstRow, firstRow + getRowCount(tile));
    float range = searchCount == 0 ? relativeRange + 0.5f : relativeRange;
    float[] bases = new float[tileCapacity];
    float[] steps = new float[tileCapacity];
    for (int row = 0; row < getRowCount(tile); row++) {
      float upperBound = upperBounds[firstRow + row];
      steps[row] = Math.max(upperBound, meanBound) * range / DistanceKernel.MAX_LEVEL;
      bases[row] = searchCount == 0 ? 0 : Math.max(0, upperBound - LEVELS_BELOW_BOUND * steps[row]);
    }
    tiles[tile].requantizeLevels(kernel, previousDrifts, bases, steps);
  }

  private int getRowCount(int tile) {
    return Math.min(tileCapacity, partition.rowCount() - tile * tileCapacity);
  }

  private static float computeMean(float[] values, int fromIndex, int toIndex) {
    double sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      sum += values[index];
    }
    return (float) (sum / (toIndex - fromIndex));
  }

  private static float addRoundingUp(float bound, float drift) {
    return (bound + drift) * (1 + 0x1p-22f);
  }
}
