package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;

/**
 * Numbers the distinct ids of several dictionaries, the <em>parts</em>, in three steps. Different
 * threads may run one step for different parts, and all parts finish it before any starts the next.
 */
interface Indexer {
  void scanColumns(int part);

  /** Returns one segment of the id table, in ascending order. */
  VertexIds listSegment(int part);

  /**
   * Stores the table index of each id of {@code part} in its column.
   *
   * @param segmentStarts the first table index of each segment, followed by the size of the table
   */
  void storeIndexes(int part, int[] segmentStarts);
}
