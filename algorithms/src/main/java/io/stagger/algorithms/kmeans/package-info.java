/**
 * Exact k-means as a job: k-means++ seeding, Lloyd's rounds, their models and their sums. Uses its
 * subpackages and the API.
 */
package io.stagger.algorithms.kmeans;
