package io.stagger.api.fixedpoint;

import io.stagger.api.fixedpoint.GraphSummary.ValueStatistics;
import java.util.Map;

/**
 * What every worker knows about the whole input of a {@link LargeGraphAlgorithm}.
 *
 * @param edgeCount the number of stored directed edges
 * @param undirected whether each input edge other than a self-loop is stored in both directions
 * @param vertexValues the statistics of each file of {@code id value} rows, by name
 */
public record LargeGraphSummary(
    long vertexCount,
    long edgeCount,
    boolean textIds,
    boolean weighted,
    boolean undirected,
    Map<String, ValueStatistics> vertexValues) {
  public LargeGraphSummary {
    vertexValues = Map.copyOf(vertexValues);
  }

  public LargeGraphSummary withVertexValues(Map<String, ValueStatistics> statistics) {
    return new LargeGraphSummary(vertexCount, edgeCount, textIds, weighted, undirected, statistics);
  }
}
