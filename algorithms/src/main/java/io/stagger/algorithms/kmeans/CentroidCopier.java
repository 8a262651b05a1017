package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Copies the centroids that the next update changes. One thread must allocate that copy, so an idle
 * one does so before the update arrives. Thread-safe.
 */
final class CentroidCopier {
  private WeakReference<@Nullable Centroids> source = new WeakReference<>(null);
  private float @Nullable [] copy;

  /** Does nothing if {@code centroids} were the argument of the previous call of either method. */
  synchronized void prepareCopy(Centroids centroids) {
    if (!source.refersTo(centroids)) {
      source = new WeakReference<>(centroids);
      copy = centroids.getValues().clone();
    }
  }

  /** Returns a copy of the values of {@code centroids}, which the caller owns. */
  synchronized float[] takeCopy(Centroids centroids) {
    float[] prepared = source.refersTo(centroids) ? copy : null;
    source = new WeakReference<>(centroids);
    copy = null;
    return prepared == null ? centroids.getValues().clone() : prepared;
  }
}
