package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.api.exact.ParallelLoop;
import java.util.Arrays;

/**
 * A growing list of seeds, and the {@link SeedDistance} of points to its full batches. Threads may
 * search different chunks at once, but not while one adds or encodes seeds.
 */
public final class SeedSearch {
  public static final int CHUNK_SIZE = GroupScreen.MAX_GROUP_ROW_COUNT;

  public static final int BATCH_SIZE = 256;

  /** The seeds of one screening. A distance needs all candidates of a batch at once. */
  private static final int SCREENED_SEED_COUNT = 4 * BATCH_SIZE;

  final SearchContext context;
  final Centroids seeds;
  private final int dimensionCount;
  private final EncodedCentroids encoding;
  private int seedCount;

  /** The seeds that a chunk is compared with: a multiple of the batch size. */
  private int encodedCount;

  /** {@code context} must have at least {@code capacity} centroids. No other search may use it. */
  public SeedSearch(SearchContext context, int capacity) {
    this(context, new float[capacity * context.estimator.dimensionCount()]);
  }

  private SeedSearch(SearchContext context, float[] values) {
    this.context = context;
    dimensionCount = context.estimator.dimensionCount();
    seeds = new Centroids(values, dimensionCount);
    encoding = createEncoding(seeds.getCount());
  }

  /** Returns a full search of {@code batches}, which it does not copy. */
  public static SeedSearch wrapBatches(SearchContext context, Centroids batches) {
    SeedSearch search = new SeedSearch(context, batches.getValues());
    search.seedCount = batches.getCount();
    search.encodeBatches(ParallelLoop.SEQUENTIAL);
    return search;
  }

  public boolean isFull() {
    return seedCount == seeds.getCount();
  }

  /** Returns a copy of the seeds from {@code fromSeed} to {@code toSeed}. */
  public Centroids copySeeds(int fromSeed, int toSeed) {
    return new Centroids(
        Arrays.copyOfRange(seeds.getValues(), fromSeed * dimensionCount, toSeed * dimensionCount),
        dimensionCount);
  }

  public int getSeedCount() {
    return seedCount;
  }

  /** Adds {@code count} rows of {@code values}, from {@code firstRow} on. */
  public void addSeeds(float[] values, int firstRow, int count) {
    System.arraycopy(
        values,
        firstRow * dimensionCount,
        seeds.getValues(),
        seedCount * dimensionCount,
        count * dimensionCount);
    seedCount += count;
  }

  /**
   * Lowers each of {@code limits} to the squared distance of that point to the first seeds.
   *
   * @param points at most {@link #CHUNK_SIZE}
   * @param maxSeedCount a multiple of the batch size. Seeds that are not encoded do not count.
   */
  public void lowerDistances(PointRows points, double[] limits, int maxSeedCount) {
    int endSeed = Math.min(encodedCount, maxSeedCount);
    SeedDistance distance = new SeedDistance(context.estimator, seeds);
    float[] scaled = new float[limits.length];
    for (int row = 0; row < limits.length; row++) {
      scaled[row] = distance.scaleLimit(limits[row]);
    }
    SearchScratch scratch = context.acquireScratch(points);
    searchBatches(points, encodePanels(points, scratch), scaled, endSeed, scratch.screen());
    context.releaseScratch(scratch);
    for (int row = 0; row < limits.length; row++) {
      points.copyRow(row, distance.point, 0);
      limits[row] = Math.min(limits[row], distance.unscaleDistance(scaled[row], endSeed));
    }
  }

  /** Encodes the batches that have become full. Returns the number of encoded seeds. */
  int encodeBatches(ParallelLoop loop) {
    int endSeed = seedCount - seedCount % BATCH_SIZE;
    encodeRows(seeds.getValues(), encodedCount, endSeed, encoding, loop);
    encodedCount = endSeed;
    return encodedCount;
  }

  EncodedCentroids createEncoding(int rowCount) {
    return new EncodedCentroids(
        new boolean[rowCount], dimensionCount, context.fastestMultiplier, false);
  }

  void encodeRows(
      float[] values, int fromRow, int toRow, EncodedCentroids target, ParallelLoop loop) {
    loop.forEachIndex(
        Math.ceilDiv(toRow - fromRow, BATCH_SIZE),
        batch -> {
          SearchScratch scratch =
              context.acquireScratch(
                  new Centroids(values, dimensionCount)
                      .viewRows(0, Math.min(toRow, BATCH_SIZE), Metric.EUCLIDEAN, "the seeds"));
          int firstRow = fromRow + batch * BATCH_SIZE;
          target.encodeRange(
              values, firstRow, Math.min(toRow, firstRow + BATCH_SIZE), scratch.encoder());
          context.releaseScratch(scratch);
        });
  }

  Panel[] encodePanels(PointRows points, SearchScratch scratch) {
    Panel[] panels = new Panel[Math.ceilDiv(points.getRowCount(), WIDTH)];
    int[] order = new int[panels.length * WIDTH];
    Arrays.setAll(order, index -> Math.min(index, points.getRowCount() - 1));
    for (int panel = 0; panel < panels.length; panel++) {
      panels[panel] = new Panel(context.fastestMultiplier, false);
      scratch.encodePanel(points, order, panel * WIDTH, context.fastestMultiplier, panels[panel]);
    }
    return panels;
  }

  /**
   * Lowers the scaled {@code distances} of {@code points} to those to the seeds before {@code
   * endSeed}.
   */
  void searchBatches(
      PointRows points, Panel[] panels, float[] distances, int endSeed, GroupScreen screen) {
    if (endSeed == 0) {
      return;
    }
    screen.loadGroup(panels, context.fastestMultiplier);
    screen.limitThresholds(encoding, distances);
    SeedDistance distance = new SeedDistance(context.estimator, seeds);
    for (int fromSeed = 0; fromSeed < endSeed; fromSeed += SCREENED_SEED_COUNT) {
      int toSeed = Math.min(endSeed, fromSeed + SCREENED_SEED_COUNT);
      screen.screenRange(encoding, fromSeed, toSeed);
      for (int panel = 0; panel < panels.length; panel++) {
        ScoreBatch batch = screen.getBatch(panel);
        if (toSeed == endSeed || !batch.hasCapacity(SCREENED_SEED_COUNT)) {
          batch.findAmbiguousColumns(panels[panel], encoding);
          applyCandidates(batch, points, panel * WIDTH, distances, distance, endSeed);
        }
      }
    }
  }

  /** Lowers the {@code distances} of the panel at {@code firstRow}, and drops its candidates. */
  private static void applyCandidates(
      ScoreBatch batch,
      PointRows points,
      int firstRow,
      float[] distances,
      SeedDistance distance,
      int endSeed) {
    int[] candidates = new int[batch.candidateCount];
    for (int row = firstRow; row < Math.min(distances.length, firstRow + WIDTH); row++) {
      int count = batch.listCandidates(row % WIDTH, candidates);
      if (count > 0) {
        points.copyRow(row, distance.point, 0);
        distances[row] = distance.lowerDistance(distances[row], candidates, count, endSeed);
      }
    }
    batch.candidateCount = 0;
  }
}
