/** Plain Lloyd's algorithm and the check of a k-means result. Uses no engine compute code. */
package io.stagger.reference.kmeans;
