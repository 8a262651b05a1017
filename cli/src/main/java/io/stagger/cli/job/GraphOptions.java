package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The import options of a graph. */
final class GraphOptions {
  @Option(
      names = "--vertices",
      paramLabel = "FILE",
      description = "Ids that are vertices even if no edge names them, one a line.")
  @Nullable String vertexList;

  @Option(
      names = "--undirected",
      description = "Each edge also runs from its target to its source.")
  boolean undirected;

  boolean isSet() {
    return vertexList != null || undirected;
  }

  void rejectForPoints() {
    if (isSet()) {
      throw StaggerException.invalidInput("--vertices and --undirected apply only to a graph");
    }
  }

  JobRequest applyOptions(
      JobRequest request, Map<String, String> inputOptions, SideInputOptions sideOptions) {
    if (undirected) {
      inputOptions.put("undirected", "true");
    }
    return vertexList == null
        ? request
        : request.setVertexList(sideOptions.createInput("vertices", vertexList));
  }
}
