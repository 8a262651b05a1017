package io.stagger.cli.job;

import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import java.util.Map;
import picocli.CommandLine.Mixin;

/** A command whose input may be a graph. */
abstract class GraphCommand extends AlgorithmCommand {
  @Mixin GraphOptions graphOptions = new GraphOptions();

  final JobRequest createGraphRequest(String algorithm, Map<String, String> inputOptions) {
    if (graphOptions.isSet()) {
      requireInput(graphOptions.undirected ? "undirected" : "vertices");
    }
    return graphOptions.applyOptions(
        JobRequest.forAlgorithm(algorithm, InputKind.GRAPH), inputOptions, sideOptions);
  }
}
