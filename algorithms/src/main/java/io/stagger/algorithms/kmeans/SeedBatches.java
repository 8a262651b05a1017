package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.search.SeedSearch;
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
    getSearch(context).lowerDistances(points, distances, seeds.getCount());
  }

  private synchronized SeedSearch getSearch(JobContext context) {
    if (search == null) {
      search = SeedSearch.wrapBatches(context.createSearchContext(seeds.getCount()), seeds);
    }
    return search;
  }
}
