package io.stagger.worker.graphimport.clustering;

/**
 * A random sample of the in- and out-neighbors of a thread's owned vertices.
 *
 * @param degrees the number of all edges of each owned vertex, in both directions
 */
record NeighborSample(int[] degrees, Adjacency adjacency) {}
