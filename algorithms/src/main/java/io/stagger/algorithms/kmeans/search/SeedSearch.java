package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A growing list of seeds, and the distance of a point to the nearest one.
 *
 * <p>That distance decides which seeds a job gets, so its definition is fixed. It is the least
 * <em>portable distance</em> to the seeds after the last full batch of 256, and to the seed that
 * the float64 rule selects in each full batch. Threads may search different chunks at once, but not
 * while one adds a seed.
 */
public final class SeedSearch {
  public static final int CHUNK_SIZE = GroupScreen.MAX_GROUP_ROW_COUNT;

  public static final int BATCH_SIZE = 256;

  /** A smaller scaled distance may have lost its terms to underflow, beside one huge coordinate. */
  private static final float MIN_PRECISE_DISTANCE = 0x1p-100f;

  private final SearchContext context;
  private final DistanceEstimator estimator;
  private final int dimensionCount;
  private final Centroids seeds;
  private final EncodedCentroids encoding;
  private int seedCount;

  /** Takes as many seeds as {@code context} has centroids. No other search may use it. */
  public SeedSearch(SearchContext context) {
    this.context = context;
    estimator = context.estimator;
    dimensionCount = estimator.dimensionCount();
    int capacity = context.shape.centroidCount();
    seeds = new Centroids(new float[capacity * dimensionCount], dimensionCount);
    encoding =
        new EncodedCentroids(
            new boolean[capacity], dimensionCount, context.fastestMultiplier, false);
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

  /** Adds seeds that another search has accepted. */
  public void addSeeds(Centroids added) {
    if (added.getCount() > 0) {
      Chunk chunk =
          new Chunk(PointRows.of(added.getValues(), dimensionCount, Metric.EUCLIDEAN, "the seeds"));
      IntStream.range(0, added.getCount()).forEach(chunk::addSeed);
    }
  }

  /** Encodes up to {@link #CHUNK_SIZE} {@code points}, and compares them with the full batches. */
  public Chunk createChunk(PointRows points) {
    Chunk chunk = new Chunk(points);
    chunk.searchBatches();
    return chunk;
  }

  /** Points that are compared with full batches together. Not thread-safe. */
  public final class Chunk {
    private final PointRows points;
    private final float[] point = new float[dimensionCount];
    private Panel[] panels = new Panel[0];

    /** Each point's scaled squared distance to the first {@link #searchedCount} seeds. */
    private final float[] distances;

    private int searchedCount;

    private Chunk(PointRows points) {
      this.points = points;
      distances = new float[points.getRowCount()];
      Arrays.fill(distances, Float.POSITIVE_INFINITY);
    }

    public void addSeed(int row) {
      points.copyRow(row, seeds.getValues(), seedCount++ * dimensionCount);
      if (seedCount % BATCH_SIZE == 0) {
        SearchScratch scratch = context.acquireScratch(points);
        encoding.encodeRange(
            seeds.getValues(), seedCount - BATCH_SIZE, seedCount, scratch.encoder());
        context.releaseScratch(scratch);
      }
    }

    /** Returns the squared distance of {@code row} to the nearest seed, or infinity. */
    public double computeMinDistance(int row) {
      searchBatches();
      points.copyRow(row, point, 0);
      float minimum = distances[row];
      for (int seed = searchedCount; seed < seedCount; seed++) {
        if (mayBeWithin(seed, minimum)) {
          minimum = Math.min(minimum, computePortableDistance(seed));
        }
      }
      double scale = estimator.scale();
      double distance = Math.max(minimum, MIN_PRECISE_DISTANCE) / scale / scale;
      return minimum < MIN_PRECISE_DISTANCE ? computeFloat64MinDistance(distance) : distance;
    }

    private void searchBatches() {
      int endSeed = seedCount - seedCount % BATCH_SIZE;
      if (searchedCount == endSeed) {
        return;
      }
      SearchScratch scratch = context.acquireScratch(points);
      if (panels.length == 0) {
        encodePanels(scratch);
      }
      scratch.screen().loadGroup(panels, context.fastestMultiplier);
      scratch.screen().screenRange(encoding, searchedCount, endSeed);
      for (int panel = 0; panel < panels.length; panel++) {
        ScoreBatch batch = scratch.screen().getBatch(panel);
        batch.findAmbiguousColumns(panels[panel], encoding);
        for (int row = panel * WIDTH;
            row < Math.min(distances.length, (panel + 1) * WIDTH);
            row++) {
          lowerDistance(batch, row);
        }
      }
      context.releaseScratch(scratch);
      searchedCount = endSeed;
    }

    private void encodePanels(SearchScratch scratch) {
      panels = new Panel[Math.ceilDiv(distances.length, WIDTH)];
      int[] order = new int[panels.length * WIDTH];
      Arrays.setAll(order, index -> Math.min(index, distances.length - 1));
      for (int panel = 0; panel < panels.length; panel++) {
        panels[panel] = new Panel(context.fastestMultiplier, false);
        scratch.encodePanel(points, order, panel * WIDTH, context.fastestMultiplier, panels[panel]);
      }
    }

    /**
     * A seed that is no candidate, or not within the distance so far, has a greater portable
     * distance than the result. Candidates are in ascending order.
     */
    private void lowerDistance(ScoreBatch batch, int row) {
      points.copyRow(row, point, 0);
      int nearest = -1;
      for (int index = 0; index < batch.candidateCount; index++) {
        int seed = batch.candidates[index];
        if ((batch.candidateMasks[index] >>> (row % WIDTH) & 1) == 0
            || !mayBeWithin(seed, distances[row])) {
          continue;
        }
        if (nearest >= 0 && nearest / BATCH_SIZE != seed / BATCH_SIZE) {
          distances[row] = Math.min(distances[row], computePortableDistance(nearest));
          nearest = -1;
        }
        nearest = nearest < 0 || isNearer(seed, nearest) ? seed : nearest;
      }
      if (nearest >= 0) {
        distances[row] = Math.min(distances[row], computePortableDistance(nearest));
      }
    }

    private boolean isNearer(int seed, int otherSeed) {
      return mayBeWithin(seed, estimator.computeUpperBound(estimateDistance(otherSeed)))
          && seeds.computeSquaredDistance(seed, point)
              < seeds.computeSquaredDistance(otherSeed, point);
    }

    /** The estimate and the portable distance each have an error of one margin. */
    private boolean mayBeWithin(int seed, float limit) {
      return estimator.computeLowerBound(estimator.computeLowerBound(estimateDistance(seed)))
          < limit;
    }

    private float estimateDistance(int seed) {
      return estimator.estimateDistance(point, 0, seeds.getValues(), seed);
    }

    /** Returns the least of {@code limit} and the squared distances to the seeds. */
    private double computeFloat64MinDistance(double limit) {
      float[] values = seeds.getValues();
      double minimum = limit;
      for (int seed = 0; seed < seedCount; seed++) {
        double sum = 0;
        for (int dimension = 0; dimension < dimensionCount && sum < minimum; dimension++) {
          double difference = (double) point[dimension] - values[seed * dimensionCount + dimension];
          sum += difference * difference;
        }
        minimum = Math.min(minimum, sum);
      }
      return minimum;
    }

    /** Uses plain float32 arithmetic in a fixed order, which is the same on every CPU. */
    private float computePortableDistance(int seed) {
      float sum = 0;
      for (int dimension = 0; dimension < dimensionCount; dimension += 4) {
        sum +=
            (computeSquare(seed, dimension) + computeSquare(seed, dimension + 1))
                + (computeSquare(seed, dimension + 2) + computeSquare(seed, dimension + 3));
      }
      return sum;
    }

    private float computeSquare(int seed, int dimension) {
      if (dimension >= dimensionCount) {
        return 0;
      }
      float scale = estimator.scale();
      float difference =
          point[dimension] * scale - seeds.getValues()[seed * dimensionCount + dimension] * scale;
      return difference * difference;
    }
  }
}
