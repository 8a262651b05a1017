package io.stagger.worker.graphimport.ordering;

/**
 * A list for each node: the ids of its targets, or the labels of its neighbors in one direction.
 *
 * @param offsets the start of each node in {@code values}, followed by their count. The lists of
 *     later nodes are empty.
 */
record NodeLists(int[] offsets, long[] values) {
  static final NodeLists EMPTY = new NodeLists(new int[1], new long[0]);

  int getStart(int node) {
    return offsets[Math.min(node, offsets.length - 1)];
  }

  int getEnd(int node) {
    return getStart(node + 1);
  }
}
