package io.stagger.cli.data;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.job.InitialCentroids;
import io.stagger.cli.job.InputFormatOptions;
import io.stagger.cli.job.JobFile;
import io.stagger.cli.job.SideInputOptions;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.output.ResultParts;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.PointMatrix;
import io.stagger.reference.kmeans.KMeansVerifier;
import io.stagger.reference.kmeans.LloydReference;
import io.stagger.reference.kmeans.ReferenceMetric;
import io.stagger.reference.kmeans.SampledLloyd;
import io.stagger.reference.pagerank.ExpectedRanks;
import io.stagger.reference.pagerank.PageRankReference;
import io.stagger.reference.result.ResultTables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stagger verify}. */
@Command(
    name = "verify",
    description = "Compare a result with a plain synchronous reference.",
    footer = {"%nExample:", "  stagger verify pagerank --input edges.tsv --result today"},
    subcommands = {VerifyCommands.Ranks.class, VerifyCommands.Clusters.class})
public final class VerifyCommands {
  abstract static class VerifyCommand extends BaseCommand {
    @Option(
        names = {"--result", "--output"},
        required = true,
        paramLabel = "DIR",
        description = "The job's output directory.")
    Path result = Path.of("");

    @Mixin InputFormatOptions formatOptions = new InputFormatOptions();
    @Mixin SideInputOptions sideOptions = new SideInputOptions();

    /** Returns {@code option}, or else the parameter in job.json, or else {@code defaultValue}. */
    final double getParameter(@Nullable Number option, String name, double defaultValue) {
      return option != null
          ? option.doubleValue()
          : findParameter(name).map(Double::valueOf).orElse(defaultValue);
    }

    final Optional<String> findParameter(String name) {
      return JobFile.findJob(result.toString()).map(job -> job.parameters().get(name));
    }

    final int printVerdict(boolean match, Object report, String details) {
      sideOptions.checkAllUsed();
      printResult(report, (match ? "PASSED: " : "FAILED: ") + details);
      return match ? ExitCodes.SUCCESS : ExitCodes.FAILED;
    }

    /** Lists this machine's files, which must be as many as {@code options} state. */
    static List<InputFile> listInput(String location, Map<String, String> options) {
      FileCount fileCount = FileCount.parse(options);
      List<InputFile> files =
          FileAccess.createUnrestricted().listCompleteInput(location, fileCount);
      List<InputFile> dataFiles = new ArrayList<>(files);
      StagedOutput.removeJobFile(dataFiles);
      if (fileCount.isExact() && fileCount.getValue() != dataFiles.size()) {
        throw StaggerException.invalidInput(
            "%s has %d files on this machine, but its file-count is %d"
                .formatted(location, dataFiles.size(), fileCount.getValue()));
      }
      return files;
    }

    final List<InputFile> listSideInput(String name, @Nullable String location) {
      return location == null
          ? List.of()
          : listInput(location, sideOptions.createInput(name, location).options());
    }

    static List<InputFile> listFiles(Path directory) {
      return listInput(directory.toString(), Map.of());
    }
  }

  @Command(
      name = "pagerank",
      description = "Check the L1 error, and that the reported bound is not below it.",
      footer = {
        "%nExamples:",
        "  stagger verify pagerank --input edges.tsv --result today",
        "  stagger verify pagerank --expected barrier-run --result today"
      })
  static final class Ranks extends VerifyCommand {
    @Option(names = "--input", paramLabel = "PATH", description = "The job's input.")
    @Nullable String input;

    @Option(
        names = "--expected",
        paramLabel = "DIR",
        description = "Compare with another job's output, instead of --input.")
    @Nullable Path expected;

    @Option(names = "--vertices", paramLabel = "FILE", description = "The job's vertex list.")
    @Nullable String vertexList;

    @Option(names = "--teleport", paramLabel = "FILE", description = "The job's teleport weights.")
    @Nullable String teleport;

    @Option(names = "--undirected", description = "The job read each edge in both directions.")
    boolean undirected;

    @Option(names = "--tolerance", paramLabel = "L1", description = "Default: the job's.")
    @Nullable Double tolerance;

    @Option(names = "--damping", paramLabel = "D", description = "Default: the job's.")
    @Nullable Double damping;

    @Override
    public Integer call() {
      if ((input == null) == (expected == null)) {
        throw StaggerException.invalidInput("pass exactly one of --input and --expected");
      }

      StagedOutput.restoreLocalOutput(result.toString());
      if (expected != null) {
        StagedOutput.restoreLocalOutput(expected.toString());
      }
      List<InputFile> rankFiles = listFiles(result.resolve("ranks"));
      ExpectedRanks ranks =
          expected != null ? readExpectedRanks(expected, rankFiles) : computeRanks();
      double maxDistance = getParameter(tolerance, "tolerance", 1e-6);
      ExpectedRanks.Report report =
          ranks.verifyResult(rankFiles, maxDistance, findErrorBound(result).orElse(maxDistance));
      return printVerdict(
          report.match(),
          report,
          "L1 distance %.3e, reported bound %.3e, tolerance %.3e; %d vertices, %d missing, %d extra"
              .formatted(
                  report.l1Distance(),
                  report.reportedErrorBound(),
                  report.tolerance(),
                  report.vertexCount(),
                  report.missingVertexCount(),
                  report.extraRowCount()));
    }

    private static ExpectedRanks readExpectedRanks(Path output, List<InputFile> rankFiles) {
      List<InputFile> expectedFiles = listFiles(output.resolve("ranks"));
      return ExpectedRanks.readRanks(
          expectedFiles,
          ResultTables.detectIdType(
              Stream.concat(expectedFiles.stream(), rankFiles.stream()).toList()),
          findErrorBound(output).orElse(0));
    }

    private ExpectedRanks computeRanks() {
      Map<String, String> inputOptions = new HashMap<>(formatOptions.toMap());
      inputOptions.put("undirected", Boolean.toString(undirected));
      List<InputFile> teleportFiles = new ArrayList<>(listSideInput("teleport", teleport));
      boolean isTeleportJobOutput = StagedOutput.removeJobFile(teleportFiles);
      return new PageRankReference(
              listInput(Objects.requireNonNull(input), inputOptions),
              ReadOptions.parse(inputOptions),
              listSideInput("vertices", vertexList),
              teleportFiles,
              getParameter(damping, "damping", 0.85),
              name ->
                  name.equals("teleport")
                      ? parseSideOptions(name, teleportFiles, isTeleportJobOutput)
                      : parseSideOptions(name, listSideInput("vertices", vertexList), false))
          .computeRanks();
    }

    private ReadOptions parseSideOptions(String name, List<InputFile> files, boolean isJobOutput) {
      boolean isResultTable =
          isJobOutput
              || ResultParts.needsResultOptions(
                  FileAccess.createUnrestricted(),
                  files,
                  sideOptions.getOptions(name),
                  formatOptions.toMap());
      Map<String, String> options =
          new HashMap<>(isResultTable ? ReadOptions.RESULT_TABLE_OPTIONS : Map.of());
      options.putAll(sideOptions.getOptions(name));
      return ReadOptions.parseSideInput(name, options, formatOptions.toMap());
    }

    private static OptionalDouble findErrorBound(Path output) {
      return JobFile.findJob(output.toString())
          .map(job -> job.findMetric("errorBound"))
          .orElse(OptionalDouble.empty());
    }
  }

  @Command(
      name = "kmeans",
      description = "Check every label and centroid, bit for bit.",
      footer = {"%nExample:", "  stagger verify kmeans --input points.npy --result today"})
  static final class Clusters extends VerifyCommand {
    @Option(
        names = "--input",
        required = true,
        paramLabel = "PATH",
        description = "The job's input.")
    String input = "";

    @Option(
        names = "--init",
        paramLabel = "PATH",
        description = "The job's initial centroids. Default: those that the result records.")
    @Nullable String init;

    @Option(names = "--max-rounds", paramLabel = "N", description = "Default: the job's.")
    @Nullable Integer maxRounds;

    @Option(
        names = "--metric",
        paramLabel = "euclidean|cosine",
        description = "Default: the job's.")
    @Nullable ReferenceMetric metric;

    private float[][] readCentroids(String location) {
      PointMatrix centroids =
          InitialCentroids.readCentroids(location, input, formatOptions.toMap(), sideOptions);
      return KMeansVerifier.splitRows(
          centroids.values(), centroids.rowCount(), centroids.dimensionCount());
    }

    private LloydReference.Clustering computeClustering(float[][] points, float[][] initialRows) {
      float[][] initial = getMetric().prepareRows(initialRows);
      int roundLimit = (int) getParameter(maxRounds, "max-rounds", 30);
      long samplePerCluster = findParameter("sample-per-cluster").map(Long::valueOf).orElse(0L);
      long seed = findParameter("seed").map(Long::valueOf).orElse(0L);
      return samplePerCluster == 0
          ? LloydReference.computeClustering(points, initial, roundLimit, getMetric())
          : SampledLloyd.computeClustering(
              points, initial, roundLimit, getMetric(), samplePerCluster, seed);
    }

    private ReferenceMetric getMetric() {
      if (metric != null) {
        return metric;
      }
      return findParameter("metric").orElse("").equals("cosine")
          ? ReferenceMetric.COSINE
          : ReferenceMetric.EUCLIDEAN;
    }

    @Override
    public Integer call() throws IOException {
      StagedOutput.restoreLocalOutput(result.toString());
      List<String> ids = new ArrayList<>();
      ReadOptions options =
          ReadOptions.parse(formatOptions.toMap())
              .withCosineMetric(getMetric() == ReferenceMetric.COSINE);
      float[][] points =
          getMetric()
              .prepareRows(
                  KMeansVerifier.readPoints(listInput(input, formatOptions.toMap()), options, ids));
      AtomicReference<LloydReference.Clustering> expected = new AtomicReference<>();
      KMeansVerifier.Report report =
          KMeansVerifier.verifyResult(
              points,
              ids,
              init == null ? null : readCentroids(init),
              initial -> expected.updateAndGet(_ -> computeClustering(points, initial)),
              result);
      long wrongDistanceCount =
          findParameter("distances").orElse("").equals("true")
              ? KMeansVerifier.countWrongDistances(
                  points, ids, Objects.requireNonNull(expected.get()), result)
              : 0;
      OptionalDouble inertia =
          JobFile.findJob(result.toString())
              .map(job -> job.findMetric("inertia"))
              .orElse(OptionalDouble.empty());
      boolean matchesInertia = inertia.stream().allMatch(report::matchesInertia);
      return printVerdict(
          report.isMatch() && matchesInertia && wrongDistanceCount == 0,
          report,
          "%d of %d labels, %d of %d centroids and %d cluster sizes differ after %d rounds%s%s%s"
              .formatted(
                  report.wrongLabelCount(),
                  report.pointCount(),
                  report.wrongCentroidCount(),
                  report.clusterCount(),
                  report.wrongSizeCount(),
                  report.roundCount(),
                  wrongDistanceCount == 0
                      ? ""
                      : "; %d distances differ".formatted(wrongDistanceCount),
                  matchesInertia ? "" : "; the inertia in job.json must be " + report.inertia(),
                  report.foreignSeedCount() == 0
                      ? ""
                      : "; the initial centroids are not input points, so pass the job's --init"));
    }
  }
}
