/** The SIMD loops of k-means, their error bounds, and the binding of oneDNN. Uses only the JDK. */
package io.stagger.algorithms.kmeans.kernel;
