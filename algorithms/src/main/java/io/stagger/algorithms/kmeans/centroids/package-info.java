/**
 * Centroids and points under a metric, and the reference rule for their distances. Uses the API and
 * {@code kernel}.
 */
package io.stagger.algorithms.kmeans.centroids;
