package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.centroids.Centroids;

/** The state of a job between two rounds. */
sealed interface KMeansModel {
  /**
   * Fewer than k centroids are chosen. With none, the round fetches the first. Then rounds
   * alternate: one sums the squared distances, and the next samples candidates by that sum.
   *
   * @param inertia the sum of the squared distances to the chosen centroids, or 0 if unknown
   */
  record Seeding(CentroidIndex index, double inertia) implements KMeansModel {}

  /**
   * A round of Lloyd's algorithm.
   *
   * @param fingerprint identifies the centroids and groups in the {@link CentroidHistory}
   * @param updateCount the number of centroid updates so far
   * @param isLastRound whether the centroids are final, so that the round only labels the points
   * @param prunes whether mappers keep and use bounds
   * @param centroidShift the root mean square distance that the last update moved the centroids
   */
  record Lloyd(
      CentroidIndex index,
      long fingerprint,
      Centroids initialCentroids,
      int updateCount,
      boolean isLastRound,
      boolean prunes,
      double centroidShift)
      implements KMeansModel {}

  record Finished(Lloyd lastRound, long[] clusterSizes, double inertia) implements KMeansModel {}
}
