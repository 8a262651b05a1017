/**
 * Centroids and points under a metric, and the reference rule for their distances. Uses only the
 * API.
 */
package io.stagger.algorithms.kmeans.centroids;
