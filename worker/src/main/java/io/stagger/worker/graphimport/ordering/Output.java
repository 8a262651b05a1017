package io.stagger.worker.graphimport.ordering;

/** The outputs of the ordering's phases. */
enum Output {
  /** Pages with a run for each source, by ascending id. */
  EDGES(0, false),
  /** The ids of the nodes that have out-links. */
  SOURCE_IDS(1, false),
  /** The ids of the further nodes, which only have in-links. */
  TARGET_IDS(2, false),
  /** The memory that each source needs with its edges. */
  MEMORY_BYTES(3, false),
  OUT_LINKS(4, false),
  IN_LINKS(5, false),
  /** The label of each node. */
  LABELS(6, false),
  /** The number of short edges, and of tested edges. */
  EDGE_COUNTS(7, false),
  /** The sort key of each vertex. */
  KEYS(8, false),
  /** A label for each link. The first exchange also has the targets' ids. */
  TO_TARGETS(9, true),
  TO_SOURCES(10, true),
  /** The keyed pages of each key range. */
  MOVED_EDGES(11, true);

  final int number;

  /** Whether a range reads its partition from all tasks, and not only its own task's output. */
  final boolean isExchanged;

  Output(int number, boolean isExchanged) {
    this.number = number;
    this.isExchanged = isExchanged;
  }
}
