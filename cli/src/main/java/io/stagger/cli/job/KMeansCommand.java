package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobRequest;
import io.stagger.client.OutputCatalog;
import io.stagger.client.model.InputKind;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.point.PointMatrix;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      names = "--sample-per-cluster",
      paramLabel = "N",
      description = "Run the rounds on N x K rows, and then label every row. Default: all rows.")
  @Nullable Integer samplePerCluster;

  @Mixin LabelOptions labelOptions = new LabelOptions();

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
    labelOptions.putParameters(request);
    if (samplePerCluster != null) {
      request.putParameter("sample-per-cluster", samplePerCluster);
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
      CentroidFiles.Centroids current =
          InitialCentroids.readCurrent(
              "init", init, getWarmStartCatalog(), input, inputOptions, sideOptions);
      List<InputFile> files = current.files();
      PointMatrix centroids = current.matrix();
      if (centroids.rowCount() != clusterCount) {
        throw StaggerException.invalidInput(
            "%s has %d rows, but --k is %d".formatted(init, centroids.rowCount(), clusterCount));
      }
      request.putAttachment("init", InitialCentroids.encodeAttachment(centroids));
      InitialCentroids.putColumnFingerprint(
          request,
          init,
          files,
          input,
          inputOptions,
          sideOptions.getOptions("init"),
          getWarmStartCatalog());
      CentroidFiles.findInitSource(init, files, getWarmStartCatalog())
          .ifPresent(source -> request.putAttachmentSource("init", source));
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
    InitialCentroids.checkSurvivesOutput(init, output);
  }
}
