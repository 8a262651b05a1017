/**
 * Cuts an order of the vertices into partitions, moves each edge to its partition and builds it.
 */
package io.stagger.worker.graphimport.layout;
