package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.CentroidDrift;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;

/**
 * Lower bounds on the distances between the rows of one partition and the centroids other than
 * their own. By the triangle inequality, a bound stays valid if it is loosened by the drift of its
 * centroids. A new instance prunes nothing.
 */
public sealed interface PartitionBounds permits RowBounds, PanelBounds {
  /**
   * Sets {@code labels} to the nearest centroids of {@code index}, for which the bounds must be
   * valid. Returns the share of the bounds that did not prune.
   */
  double updateLabels(CentroidIndex index, int[] labels, SearchScratch scratch);

  /** Returns to the state of a new instance, without allocating. */
  void clearBounds();

  /** Keeps the bounds valid for centroids that moved by {@code drift}. */
  void loosenBounds(CentroidDrift drift, int[] labels);

  int getEncodedLength();

  void writeTo(WordBuffer buffer);

  void readFrom(WordBuffer buffer);
}
