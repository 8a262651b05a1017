package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;

/** Numbers the distinct ids of one lane in ascending order. Used once, by one thread at a time. */
public interface IdDictionary {
  static IdDictionary create(boolean textIds) {
    return textIds ? new TextDictionary() : new NumericDictionary();
  }

  /**
   * Copies the first {@code count} of {@code ids}.
   *
   * @return an array in which {@link #sortIds} stores the index of each of these ids
   */
  int[] addIds(VertexIds ids, int count);

  default int[] addIds(VertexIds ids) {
    return addIds(ids, ids.getCount());
  }

  /** Returns the distinct ids in ascending order, and fills the arrays of {@link #addIds}. */
  VertexIds sortIds();
}
