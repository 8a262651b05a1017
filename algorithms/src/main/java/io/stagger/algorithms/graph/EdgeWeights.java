package io.stagger.algorithms.graph;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.GraphPartition;

/** The condition on edge weights that PageRank and shortest paths share. */
final class EdgeWeights {
  private EdgeWeights() {}

  static void checkNonNegative(GraphPartition partition) {
    double[] weights = partition.weights();
    for (int edge = 0; weights != null && edge < weights.length; edge++) {
      if (!(weights[edge] >= 0 && Double.isFinite(weights[edge]))) {
        throw StaggerException.invalidInput(
            "edge weights must be finite and non-negative, but an edge from vertex %s has weight %s"
                .formatted(partition.ids().formatId(partition.sources()[edge]), weights[edge]));
      }
    }
  }
}
