package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;

/**
 * One thread's segment of the id table that it shares with its siblings.
 *
 * @param ids distinct and ascending
 * @param start the table index of the first of {@code ids}
 */
public record IdSegment(VertexIds ids, int start, int tableSize) {}
