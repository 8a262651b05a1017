package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;

/** The state of a job between two rounds. */
sealed interface KMeansModel {
  /**
   * Fewer than k centroids are chosen; see {@link SeedRounds}.
   *
   * @param progress has the seeds that are chosen after {@code centroids}, at their weights
   */
  record Seeding(Centroids centroids, SeedProgress progress) implements KMeansModel {
    /** Returns whether the round samples candidates. If not, it fetches the accepted rows. */
    boolean isSampling() {
      return progress.decision().acceptedRows().isEmpty();
    }

    /** Returns the sum of the squared distances to {@code centroids}, or 0 if that is unknown. */
    double getInertia() {
      return progress.decision().inertia();
    }
  }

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
