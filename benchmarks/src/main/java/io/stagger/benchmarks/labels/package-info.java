/** The shard-by-shard check of k-means on generated points. Uses no engine compute code. */
package io.stagger.benchmarks.labels;
