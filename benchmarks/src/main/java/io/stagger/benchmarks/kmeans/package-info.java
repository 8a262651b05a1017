/** In-process k-means experiments: the kernel's roofline, and Lloyd rounds local to a group. */
package io.stagger.benchmarks.kmeans;
