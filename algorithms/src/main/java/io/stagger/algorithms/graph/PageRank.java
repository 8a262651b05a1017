package io.stagger.algorithms.graph;

import io.stagger.api.ArgumentNames;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.GraphSummary.ValueStatistics;
import io.stagger.api.fixedpoint.LargeGraphAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * PageRank with the parameters {@code damping}, {@code tolerance} and {@code rounds}, and the
 * optional vertex values {@code teleport} and {@code warm-start}.
 */
public final class PageRank implements LargeGraphAlgorithm {
  static final String TELEPORT = "teleport";
  static final String WARM_START = "warm-start";

  @Override
  public String getName() {
    return "pagerank";
  }

  @Override
  public Optional<ArgumentNames> findArgumentNames() {
    return Optional.of(
        new ArgumentNames(
            Set.of("damping", "tolerance", "rounds"), Set.of(), Set.of(TELEPORT, WARM_START)));
  }

  @Override
  public LargeGraphJob createJob(JobParameters parameters, LargeGraphSummary graph) {
    double damping = parameters.getDouble("damping", 0.85);
    if (!(damping >= 0 && damping < 1)) {
      throw StaggerException.invalidInput(
          "parameter damping must be at least 0 and less than 1, but is " + damping);
    }
    double tolerance = parameters.getDouble("tolerance", 1e-6);
    if (!(tolerance > 0 && Double.isFinite(tolerance))) {
      throw StaggerException.invalidInput(
          "parameter tolerance must be positive and finite, but is " + tolerance);
    }
    int roundCount = parameters.getInt("rounds", 0);
    if (roundCount < 1 && parameters.findString("rounds").isPresent()) {
      throw StaggerException.invalidInput(
          "parameter rounds must be at least 1, but is " + roundCount);
    }
    Map<String, ValueStatistics> statistics = new TreeMap<>(graph.vertexValues());
    ValueStatistics warmStart = statistics.get(WARM_START);
    // A run to a tolerance has the same result from a cold start.
    if (roundCount == 0 && warmStart != null && warmStart.minimum() == 0 && warmStart.sum() == 0) {
      statistics.remove(WARM_START);
    }
    statistics.forEach(PageRank::checkVertexValues);
    return new PageRankJob(graph.withVertexValues(statistics), damping, tolerance, roundCount);
  }

  private static void checkVertexValues(String name, ValueStatistics statistics) {

    double sum = statistics.sum();
    if (statistics.minimum() < 0 || !(sum >= Double.MIN_NORMAL && Double.isFinite(sum))) {
      throw StaggerException.invalidInput(
          ("%s values of the graph's vertices must be non-negative with a positive, finite sum,"
                  + " but have minimum %s and sum %s")
              .formatted(name, statistics.minimum(), sum));
    }
  }
}
