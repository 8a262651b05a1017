/**
 * The exact nearest-centroid search, and the two kinds of bounds that prune it. Uses {@code
 * centroids}, {@code kernel} and {@code encoding}.
 */
package io.stagger.algorithms.kmeans.search;
