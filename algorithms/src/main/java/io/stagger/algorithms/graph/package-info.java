/** PageRank, connected components and shortest paths. Uses only the public API. */
package io.stagger.algorithms.graph;
