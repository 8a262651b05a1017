/** The exact nearest-centroid search and its caches. Uses {@code centroids} and {@code kernel}. */
package io.stagger.algorithms.kmeans.search;
