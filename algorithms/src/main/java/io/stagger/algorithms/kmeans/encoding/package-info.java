/** Stores numbers in 32-bit and 64-bit words, for models, caches and blocks. Uses only the JDK. */
package io.stagger.algorithms.kmeans.encoding;
