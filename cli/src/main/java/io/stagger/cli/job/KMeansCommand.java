package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobRequest;
import io.stagger.client.OutputCatalog;
import io.stagger.client.model.InputKind;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.InputProtection;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.PointMatrix;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stagger kmeans}. */
@Command(
    name = "kmeans",
    description = "Cluster points with exact Lloyd's algorithm.",
    footer = {
      "%nExamples:",
      "  stagger kmeans --local --input points.npy --k 2000 --output today",
      "  stagger kmeans --cluster prod --dataset vectors --k 2000 --warm-start yesterday --output today"
    })
public final class KMeansCommand extends AlgorithmCommand {
  enum Metric {
    EUCLIDEAN,
    COSINE
  }

  @Option(names = "--k", required = true, paramLabel = "K", description = "The number of clusters.")
  int clusterCount;

  @Option(
      names = "--max-rounds",
      paramLabel = "N",
      description = "The most centroid updates. Default: 30.")
  int maxRounds = 30;

  @Option(
      names = "--init",
      paramLabel = "PATH",
      description = "Initial centroids: a file of K rows, or an earlier output directory.")
  @Nullable String initOption;

  @Option(
      names = "--warm-start",
      paramLabel = "PATH",
      description = "Like --init, but an empty directory gives a cold start.")
  void setWarmStart(@Nullable String location) {
    warmStart = location;
  }

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Seeds the choice of initial centroids.")
  @Nullable Long seed;

  @Option(
      names = "--metric",
      paramLabel = "euclidean|cosine",
      description = "Cosine scales points and centroids to unit length. Default: euclidean.")
  @Nullable Metric metric;

  @Option(
      names = "--no-pruning",
      description =
          "Compute every distance in every round. Slower, with the same answer; use it as a check.")
  boolean noPruning;

  @Override
  OutputCatalog getWarmStartCatalog() {
    return catalogSource.get();
  }

  @Override
  JobRequest describeAlgorithm(Map<String, String> inputOptions) throws IOException {
    JobRequest request =
        JobRequest.forAlgorithm("kmeans", InputKind.POINTS)
            .putParameter("k", clusterCount)
            .putParameter("max-rounds", maxRounds);
    if (noPruning) {
      request.putParameter("pruning", false);
    }
    if (metric != null) {
      request.putParameter("metric", metric.name().toLowerCase(Locale.ROOT));
    }
    if (seed != null) {
      request.putParameter("seed", seed);
    }
    if (initOption != null && warmStart != null) {
      throw StaggerException.invalidInput("--init and --warm-start exclude each other");
    }
    String init = initOption == null ? warmStart : initOption;
    if (init != null) {
      checkInitSurvives(init);
      PointMatrix centroids =
          InitialCentroids.readFiles(
              CentroidFiles.listCurrentFiles(init, getWarmStartCatalog()),
              input,
              inputOptions,
              sideOptions);
      if (centroids.rowCount() != clusterCount) {
        throw StaggerException.invalidInput(
            "%s has %d rows, but --k is %d".formatted(init, centroids.rowCount(), clusterCount));
      }
      ByteBuffer bytes =
          ByteBuffer.allocate(Math.multiplyExact(Float.BYTES, centroids.values().length));
      bytes.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(centroids.values());
      request.putAttachment("init", bytes.array());
    }
    return request;
  }

  /** The centroids of the replaced output itself are a warm start, and no input to keep. */
  private void checkInitSurvives(String init) throws IOException {
    if (outputOptions.location == null) {
      return;
    }
    String output = outputOptions.getOutput().location();
    for (String name : List.of("centroids.npy", "initial-centroids.npy", "initial-centroids")) {
      if (FileAccess.containsLocation(JobFile.resolveName(output, name), init)) {
        return;
      }
    }
    boolean isOutput = JobFile.findJob(init).isPresent();
    InputProtection.checkInputSurvives(
        isOutput ? JobFile.resolveName(init, StagedOutput.JOB_FILE) : init, false, output);
  }
}
