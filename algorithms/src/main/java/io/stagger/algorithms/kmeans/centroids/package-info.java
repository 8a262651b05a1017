/**
 * Each round's centroids, their groups, their drift and their encoding for the scorers. Uses {@code
 * kernel}.
 */
package io.stagger.algorithms.kmeans.centroids;
