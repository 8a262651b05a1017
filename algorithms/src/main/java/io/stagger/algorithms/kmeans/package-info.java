/**
 * Exact k-means: k-means++ seeding, then Lloyd's algorithm with a float32 filter and bounds on
 * groups of centroids. Uses only the API.
 */
package io.stagger.algorithms.kmeans;
