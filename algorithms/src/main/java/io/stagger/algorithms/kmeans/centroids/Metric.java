package io.stagger.algorithms.kmeans.centroids;

/** How points are compared. */
public enum Metric {
  EUCLIDEAN,
  /** The Euclidean distance between points and centroids that are scaled to unit length. */
  COSINE
}
