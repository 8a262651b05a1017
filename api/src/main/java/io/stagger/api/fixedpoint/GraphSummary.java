package io.stagger.api.fixedpoint;

import io.stagger.api.graph.GraphMetadata;
import java.util.Map;

/**
 * What every worker knows about a job's whole input.
 *
 * @param vertexValues the statistics of each file of {@code id value} rows, by name
 */
public record GraphSummary(GraphMetadata metadata, Map<String, ValueStatistics> vertexValues) {
  /** The sum and the minimum of a file's values, over the ids that are vertices of the graph. */
  public record ValueStatistics(double sum, double minimum) {}

  public GraphSummary {
    vertexValues = Map.copyOf(vertexValues);
  }
}
