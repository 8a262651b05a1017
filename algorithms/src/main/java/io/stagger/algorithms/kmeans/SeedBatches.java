package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.search.SeedSearch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Full batches of seeds that one interval has accepted; see {@link SeedProgress}. Thread-safe. */
final class SeedBatches {
  private final Centroids seeds;
  private @Nullable SeedSearch search;

  SeedBatches(Centroids seeds) {
    this.seeds = seeds;
  }

  Centroids getSeeds() {
    return seeds;
  }

  /** Lowers each of {@code distances} to the squared distance of that point to these seeds. */
  void lowerDistances(PointRows points, double[] distances, JobContext context) {
    SeedSearch.Chunk chunk = getSearch(context).createChunk(points);
    Arrays.setAll(distances, row -> Math.min(distances[row], chunk.computeMinDistance(row)));
  }

  private synchronized SeedSearch getSearch(JobContext context) {
    if (search == null) {
      search = new SeedSearch(context.createSearchContext(seeds.getCount()));
      search.addSeeds(seeds);
    }
    return search;
  }
}
