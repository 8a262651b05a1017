package io.stagger.benchmarks.lift;

import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.CountConverter;
import io.stagger.client.model.Json;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.graph.LiftedGraph;
import io.stagger.reference.pagerank.RankReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmark check-ranks}. */
@Command(
    name = "check-ranks",
    description = "Compare this machine's PageRank parts with the exact ranks of a lifted graph.")
public final class CheckRanksCommand extends BaseCommand {
  @Option(
      names = "--edges",
      required = true,
      paramLabel = "COUNT",
      converter = CountConverter.class,
      description = "As for 'stagger generate graph'.")
  long edgeCount;

  @Option(
      names = "--lift",
      required = true,
      paramLabel = "M",
      description = "As for 'stagger generate graph'.")
  int copyCount;

  @Option(names = "--shape", paramLabel = "SHAPE", description = "Default: web.")
  GraphShape shape = GraphShape.WEB;

  @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
  long seed = 1;

  @Option(
      names = "--result",
      required = true,
      paramLabel = "DIR",
      description = "The job's output directory. A machine may have no part.")
  Path resultDirectory = Path.of("");

  @Option(
      names = "--report",
      required = true,
      paramLabel = "FILE",
      description = "Receives the input of merge-rank-reports.")
  Path reportFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    // After a failure, the report on an earlier result must not be merged.
    Files.deleteIfExists(reportFile);
    Path table = resultDirectory.resolve("ranks");
    List<InputFile> files =
        Files.exists(table)
            ? FileAccess.createUnrestricted().listFiles(table.toString())
            : List.of();
    var graph = new LiftedGraph(shape, edgeCount, copyCount, seed);
    RankReport report = LiftCheckers.createChecker(graph).checkParts(files);
    Files.writeString(reportFile, Json.format(report));
    return printResult(
        report, "Wrote %s, on %d parts in %s".formatted(reportFile, files.size(), table));
  }
}
