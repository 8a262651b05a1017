package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.PanelEncoder;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** What all searches on one worker derive from a set of centroids. Thread-safe. */
final class CentroidIndex {
  private static final int NORM_SAMPLE_SIZE = 31;

  final Centroids centroids;

  private final int[] canonical;

  /**
   * The scaled length of each centroid's path through all indexes so far, rounded up. The
   * difference between any two indexes bounds its movement, so bounds need no history of centroids.
   */
  final double[] pathLengths;

  final float medianSquaredNorm;
  private final IdentityHashMap<Multiplier, EncodedCentroids> encodings = new IdentityHashMap<>();

  CentroidIndex(
      Centroids centroids,
      @Nullable CentroidIndex previous,
      float[] origin,
      DistanceEstimator estimator) {
    this.centroids = centroids;
    canonical = centroids.findCanonicalRows();
    float[] values = centroids.getValues();
    pathLengths = new double[centroids.getCount()];
    if (previous != null && previous.pathLengths.length == pathLengths.length) {
      for (int row = 0; row < pathLengths.length; row++) {
        float estimate =
            estimator.estimateDistance(values, row, previous.centroids.getValues(), row);
        pathLengths[row] =
            Math.nextUp(
                previous.pathLengths[row] + Math.sqrt(estimator.computeUpperBound(estimate)));
      }
    }
    float[] squaredNorms = new float[NORM_SAMPLE_SIZE];
    for (int index = 0; index < NORM_SAMPLE_SIZE; index++) {
      squaredNorms[index] =
          estimator.estimateDistance(
              values, index * pathLengths.length / NORM_SAMPLE_SIZE, origin, 0);
    }
    Arrays.sort(squaredNorms);
    medianSquaredNorm = squaredNorms[NORM_SAMPLE_SIZE / 2];
  }

  synchronized EncodedCentroids getEncoding(Multiplier multiplier, PanelEncoder encoder) {
    return encodings.computeIfAbsent(
        multiplier,
        _ -> new EncodedCentroids(centroids.getValues(), canonical, multiplier, encoder));
  }
}
