package io.stagger.benchmarks.machines;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compare two results whose parts lie on the machines' own disks, without moving them. */
public final class DigestCommands {
  private DigestCommands() {}

  /** {@code benchmark digest}. */
  @Command(
      name = "digest",
      description = "Print a JSON digest of the result parts on this machine.")
  public static final class Digest extends BaseCommand {
    @Parameters(paramLabel = "DIR", description = "A job's output directory.")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
      ResultDigest digest = ResultDigest.readDirectory(directory);
      return printResult(digest, Json.format(digest));
    }
  }

  /** {@code benchmark compare}. */
  @Command(
      name = "compare",
      description =
          "Compare two results by their digests: arrays exactly, ranks by an estimate of the L1 distance.")
  public static final class Compare extends BaseCommand {
    record Report(
        boolean match,
        long vertexCount,
        boolean sameVertices,
        double estimatedL1Distance,
        boolean sameArrays,
        List<ResultDigest.ArrayPart> arrays) {}

    @Option(
        names = "--expected",
        required = true,
        arity = "1..*",
        description = "Every machine's digest of one result.")
    List<Path> expectedFiles = new ArrayList<>();

    @Option(
        names = "--actual",
        required = true,
        arity = "1..*",
        description = "Those of the other result.")
    List<Path> actualFiles = new ArrayList<>();

    @Option(
        names = "--tolerance",
        description = "The limit for the estimate, whose standard error is 14%%. Default: 1e-6.")
    double tolerance = 1e-6;

    @Override
    public Integer call() throws IOException {
      ResultDigest expected = mergeDigests(expectedFiles);
      ResultDigest actual = mergeDigests(actualFiles);
      RankSketch ranks = actual.sumRanks();
      boolean sameVertices = ranks.idChecksum() == expected.sumRanks().idChecksum();
      boolean sameArrays = actual.sumArrays().equals(expected.sumArrays());
      double distance = ranks.estimateL1Distance(expected.sumRanks());
      var report =
          new Report(
              sameVertices && sameArrays && distance <= tolerance,
              ranks.rowCount(),
              sameVertices,
              distance,
              sameArrays,
              List.copyOf(actual.sumArrays().values()));
      printResult(report, Json.formatIndented(report));
      return report.match() ? ExitCodes.SUCCESS : ExitCodes.FAILED;
    }

    private static ResultDigest mergeDigests(List<Path> files) throws IOException {
      ResultDigest merged = new ResultDigest(new TreeMap<>(), new TreeMap<>());
      for (Path file : files) {
        ResultDigest digest = Json.parseStrictly(Files.readAllBytes(file), ResultDigest.class);
        merged.rankParts().putAll(digest.rankParts());
        merged.arrayParts().putAll(digest.arrayParts());
      }
      if (merged.rankParts().isEmpty() && merged.arrayParts().isEmpty()) {
        throw StaggerException.invalidInput("the digests %s cover no result file".formatted(files));
      }
      return merged;
    }
  }
}
