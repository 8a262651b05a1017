package io.stagger.algorithms.graph;

import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;

/** Distances from the parameter {@code source}. An unreachable vertex gets infinity. */
public final class ShortestPaths implements FixedPointAlgorithm {
  @Override
  public String getName() {
    return "sssp";
  }

  @Override
  public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
    return new DistanceJob(parameters, graph.metadata().weighted());
  }
}
