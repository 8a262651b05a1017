package io.stagger.algorithms.graph;

import io.stagger.api.ArgumentNames;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.LargeGraphAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import java.util.Optional;

/** Distances from the parameter {@code source}. An unreachable vertex gets infinity. */
public final class ShortestPaths implements LargeGraphAlgorithm {
  @Override
  public String getName() {
    return "sssp";
  }

  @Override
  public Optional<ArgumentNames> findArgumentNames() {
    return Optional.of(ArgumentNames.ofParameters("source"));
  }

  @Override
  public LargeGraphJob createJob(JobParameters parameters, LargeGraphSummary graph) {
    if (!graph.weighted()) {
      throw StaggerException.invalidInput(
          "sssp needs edge weights: import the graph with the option weighted, or use bfs to count edges");
    }
    return new DistanceJob(parameters, /* weighted= */ true);
  }
}
