/** The inner loops of k-means over plain arrays, with and without SIMD. Uses {@code encoding}. */
package io.stagger.algorithms.kmeans.kernel;
