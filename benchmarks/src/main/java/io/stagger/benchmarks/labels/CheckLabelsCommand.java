package io.stagger.benchmarks.labels;

import io.stagger.cli.console.BaseCommand;
import io.stagger.client.model.Json;
import io.stagger.reference.kmeans.LabelReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmark check-labels}. */
@Command(
    name = "check-labels",
    description = "Check this machine's parts of a k-means result on generated points.")
public final class CheckLabelsCommand extends BaseCommand {
  @Mixin LabelCheckOptions options = new LabelCheckOptions();

  @Option(
      names = "--report",
      required = true,
      paramLabel = "FILE",
      description = "Receives the input of merge-label-reports.")
  Path reportFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    // After a failure, the report on an earlier result must not be merged.
    Files.deleteIfExists(reportFile);
    LabelReport report = options.createChecker().checkParts(options.resultDirectory);
    Files.writeString(reportFile, Json.format(report));
    return printResult(
        report,
        "Wrote %s, on %d parts in %s"
            .formatted(reportFile, report.parts().size(), options.resultDirectory));
  }
}
