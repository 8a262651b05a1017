package io.stagger.worker.graphimport.rows;

import io.stagger.api.graph.VertexIds;
import java.util.List;

/**
 * The rows that one lane holds.
 *
 * @param sortedIds the distinct ids of the rows, ascending
 * @param chunksByInput the rows of each input, as indexes into {@code sortedIds}
 */
public record LaneRows(VertexIds sortedIds, List<List<RowChunk>> chunksByInput) {}
