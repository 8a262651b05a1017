package io.stagger.cli.job;

import io.stagger.client.JobRequest;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The graph algorithms that complete when no edge can relax. */
public final class TraversalCommands {
  private TraversalCommands() {}

  /** {@code stagger wcc}. */
  @Command(
      name = "wcc",
      description = "Find weakly connected components.",
      footer = {"%nExample:", "  stagger wcc --local --input edges.tsv --output result"})
  public static final class Components extends GraphCommand {
    @Override
    JobRequest describeAlgorithm(Map<String, String> inputOptions) {
      inputOptions.put("undirected", "true");
      return createGraphRequest("wcc", inputOptions);
    }
  }

  /** {@code stagger sssp}. */
  @Command(
      name = "sssp",
      description = "Find shortest paths from one vertex over weighted edges.",
      footer = {
        "%nExample:",
        "  stagger sssp --local --input weighted-edges.tsv --source 1 --output result"
      })
  public static final class ShortestPaths extends SourceCommand {
    @Override
    JobRequest describeAlgorithm(Map<String, String> inputOptions) {
      inputOptions.put("weighted", "true");
      return createGraphRequest("sssp", inputOptions).putParameter("source", source);
    }
  }

  /** {@code stagger bfs}. */
  @Command(
      name = "bfs",
      description = "Count the hops from one vertex to every other.",
      footer = {"%nExample:", "  stagger bfs --local --input edges.tsv --source 1 --output result"})
  public static final class BreadthFirstSearch extends SourceCommand {
    @Override
    JobRequest describeAlgorithm(Map<String, String> inputOptions) {
      return createGraphRequest("bfs", inputOptions).putParameter("source", source);
    }
  }

  abstract static class SourceCommand extends GraphCommand {
    @Option(
        names = "--source",
        required = true,
        paramLabel = "ID",
        description = "The start vertex.")
    String source = "";
  }
}
