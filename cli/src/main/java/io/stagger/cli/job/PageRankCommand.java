package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobRequest;
import io.stagger.client.model.Sync;
import io.stagger.formats.ReadOptions;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stagger pagerank}. */
@Command(
    name = "pagerank",
    description = "Compute PageRank with a certified L1 error bound.",
    footer = {
      "%nExamples:",
      "  stagger pagerank --local --input edges.tsv --output today",
      "  stagger pagerank --cluster prod --input 's3://crawl/links/*.parquet' --columns src,dst \\",
      "      --warm-start yesterday --output today"
    })
public final class PageRankCommand extends GraphCommand {
  @Option(
      names = "--tolerance",
      paramLabel = "L1",
      description = "The largest L1 distance to the fixed point. Default: 1e-6.")
  double tolerance = 1e-6;

  @Option(
      names = "--damping",
      paramLabel = "D",
      description = "The probability of following a link. Default: 0.85.")
  double damping = 0.85;

  @Option(
      names = "--teleport",
      paramLabel = "FILE",
      description = "Personalize with 'id weight' rows. Default: uniform.")
  @Nullable String teleport;

  @Option(
      names = "--warm-start",
      paramLabel = "PATH",
      description = "Start from an earlier output directory, or from 'id rank' rows.")
  void setWarmStart(@Nullable String location) {
    warmStart = location;
  }

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Run exactly N power iterations in barrier mode, whatever the tolerance.")
  @Nullable Integer roundCount;

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "Also write top.tsv, with the N highest ranks.")
  void setTopCount(@Nullable Integer count) {
    outputOptions.topCount = count;
  }

  /** A result to a tolerance does not depend on its warm start. */
  @Override
  boolean dependsOnWarmStart() {
    return roundCount != null;
  }

  @Override
  JobRequest describeAlgorithm(Map<String, String> inputOptions) {
    JobRequest request =
        createGraphRequest("pagerank", inputOptions)
            .putParameter("tolerance", tolerance)
            .putParameter("damping", damping);
    if (teleport != null) {
      request.putVertexValues("teleport", sideOptions.createInput("teleport", teleport));
    }
    if (warmStart != null) {
      boolean isOutput = JobFile.findJob(warmStart).isPresent();
      request.putVertexValues(
          "warm-start",
          isOutput
              ? sideOptions.createInput(
                  "warm-start",
                  JobFile.resolveName(warmStart, "ranks"),
                  ReadOptions.RESULT_TABLE_OPTIONS)
              : sideOptions.createInput("warm-start", warmStart));
    }
    if (roundCount != null) {
      if (sync == Sync.PARTIAL) {
        throw StaggerException.invalidInput("--rounds needs --sync barrier");
      }
      request.putParameter("rounds", roundCount).setSync(Sync.BARRIER);
    }
    return request;
  }
}
