package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.search.SeedSearch.CHUNK_SIZE;

import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.api.exact.ParallelLoop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;

/**
 * Points that may become the next seeds of a {@link SeedSearch}. All threads first compare each
 * with the full batches, and then find its <em>neighbors</em>: the other seeds and points of the
 * window that may be nearer. One thread then needs only the neighbors that have become seeds.
 */
public final class SeedWindow {
  /** The products within a window grow with the square of its size. */
  public static final int MAX_POINT_COUNT = 8 * CHUNK_SIZE;

  /**
   * The centroids that the context of the search needs for a window. All of them may be candidates,
   * so they must fit {@link ScoreBatch#MAX_CANDIDATE_COUNT}.
   */
  public static final int MAX_ROW_COUNT = MAX_POINT_COUNT + SeedSearch.BATCH_SIZE;

  private static final int NO_SEED = -1;

  private final SeedSearch search;
  private final SeedDistance distance;
  private final int dimensionCount;

  private final int tailStart;

  /** The seeds after the last full batch, which are the first rows. The points follow. */
  private final int tailCount;

  private final float[] values;
  private final int[] seedsByRow;
  private final EncodedCentroids encoding;

  // For each point: its scaled distance to the full batches or its limit, and its neighbors' rows.
  private final float[] distances;
  private final BitSet[] neighbors;

  private final int[] candidates;

  /**
   * Compares the points with the seeds of {@code search} and with each other.
   *
   * @param limits for each point, the largest squared distance that must be exact
   * @param chunkDecoder returns the points of one chunk, on any thread
   */
  public SeedWindow(
      SeedSearch search, double[] limits, IntFunction<PointRows> chunkDecoder, ParallelLoop loop) {
    this.search = search;
    distance = new SeedDistance(search.context.estimator, search.seeds);
    dimensionCount = search.seeds.getDimensionCount();
    tailStart = search.encodeBatches(loop);
    tailCount = search.getSeedCount() - tailStart;
    int rowCount = tailCount + limits.length;
    values =
        Arrays.copyOf(
            search.copySeeds(tailStart, search.getSeedCount()).getValues(),
            rowCount * dimensionCount);
    seedsByRow = new int[rowCount];
    Arrays.setAll(seedsByRow, row -> row < tailCount ? tailStart + row : NO_SEED);
    candidates = new int[rowCount];
    distances = new float[limits.length];
    for (int point = 0; point < limits.length; point++) {
      distances[point] = distance.scaleLimit(limits[point]);
    }
    neighbors = new BitSet[limits.length];
    PointRows[] chunks = new PointRows[Math.ceilDiv(limits.length, CHUNK_SIZE)];
    loop.forEachIndex(
        chunks.length, chunk -> chunks[chunk] = copyChunk(chunk, chunkDecoder.apply(chunk)));
    encoding = search.createEncoding(rowCount);
    search.encodeRows(values, 0, rowCount, encoding, loop);
    loop.forEachIndex(chunks.length, chunk -> searchChunk(chunk * CHUNK_SIZE, chunks[chunk]));
  }

  /** Returns the size of the next window of {@code search}, at which neighbors are few. */
  public static int choosePointCount(SeedSearch search) {
    return Math.clamp(search.getSeedCount() / CHUNK_SIZE, 1, MAX_POINT_COUNT / CHUNK_SIZE)
        * CHUNK_SIZE;
  }

  public void addSeed(int point) {
    seedsByRow[tailCount + point] = search.getSeedCount();
    search.addSeeds(values, tailCount + point, 1);
  }

  /** Returns the squared distance of {@code point} to the nearest seed, or more than its limit. */
  public double computeMinDistance(int point) {
    int count = 0;
    BitSet rows = neighbors[point];
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      if (seedsByRow[row] != NO_SEED) {
        candidates[count++] = seedsByRow[row];
      }
    }
    Arrays.sort(candidates, 0, count);
    System.arraycopy(
        values, (tailCount + point) * dimensionCount, distance.point, 0, dimensionCount);
    int seedCount = search.getSeedCount();
    return distance.unscaleDistance(
        distance.lowerDistance(distances[point], candidates, count, seedCount), seedCount);
  }

  private PointRows copyChunk(int chunk, PointRows points) {
    for (int point = 0; point < points.getRowCount(); point++) {
      points.copyRow(point, values, (tailCount + chunk * CHUNK_SIZE + point) * dimensionCount);
    }
    return points;
  }

  private void searchChunk(int firstPoint, PointRows points) {
    float[] limits = Arrays.copyOfRange(distances, firstPoint, firstPoint + points.getRowCount());
    SearchScratch scratch = search.context.acquireScratch(points);
    GroupScreen screen = scratch.screen();
    Panel[] panels = search.encodePanels(points, scratch);
    search.searchBatches(points, panels, limits, tailStart, screen);
    System.arraycopy(limits, 0, distances, firstPoint, limits.length);
    screen.loadGroup(panels, search.context.fastestMultiplier);
    screen.screenWithinLimits(encoding, limits);
    int[] rows = new int[seedsByRow.length];
    for (int panel = 0; panel < panels.length; panel++) {
      ScoreBatch batch = screen.getBatch(panel);
      batch.findAmbiguousColumns(panels[panel], encoding);
      for (int point = panel * WIDTH;
          point < Math.min(limits.length, (panel + 1) * WIDTH);
          point++) {
        BitSet pointNeighbors = new BitSet();
        for (int index = batch.listCandidates(point % WIDTH, rows) - 1; index >= 0; index--) {
          pointNeighbors.set(rows[index]);
        }
        neighbors[firstPoint + point] = pointNeighbors;
      }
    }
    search.context.releaseScratch(scratch);
  }
}
