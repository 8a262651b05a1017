package io.stagger.testing.promises;

import io.stagger.client.model.InputKind;

/** An input and the algorithm that runs on it. */
public enum Workload {
  PAGERANK_WEB(InputKind.GRAPH),
  PAGERANK_HASHED(InputKind.GRAPH),
  /** Unstructured points, on which any stale or repeated sum changes the answer. */
  KMEANS_INIT(InputKind.POINTS),
  /** Clustered points, on which pruning pays, with seeded initialization. */
  KMEANS_SEEDED(InputKind.POINTS);

  final InputKind inputKind;

  Workload(InputKind inputKind) {
    this.inputKind = inputKind;
  }
}
