package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;

/** The state of a job between two rounds. */
sealed interface KMeansModel {
  /**
   * Fewer than k centroids are chosen. With none, the round fetches the first. Each later round
   * sums the squared distances and samples candidates; see {@link SeedSelector}.
   *
   * @param inertia the sum of the squared distances to the chosen centroids, or 0 if unknown
   * @param progress has the seeds that are chosen after {@code centroids}, at their weights
   */
  record Seeding(Centroids centroids, double inertia, SeedProgress progress)
      implements KMeansModel {}

  /**
   * A round of Lloyd's algorithm.
   *
   * @param updateCount the number of centroid updates so far
   * @param isLastRound whether the centroids are final, so that the round only labels the points
   * @param centroidShift the root mean square distance that the last update moved the centroids
   */
  record Lloyd(
      Centroids centroids,
      Centroids initialCentroids,
      int updateCount,
      boolean isLastRound,
      double centroidShift)
      implements KMeansModel {
    /**
     * Names the centroids in bounds. The update count does that in a job, which has one model a
     * round. The hashes serve experiments that derive several.
     */
    long computeId() {
      return ((long) updateCount << Integer.SIZE)
          | Integer.toUnsignedLong(Double.hashCode(centroidShift) ^ centroids.getHash());
    }
  }

  record Finished(Lloyd lastRound, long[] clusterSizes, double inertia) implements KMeansModel {}
}
