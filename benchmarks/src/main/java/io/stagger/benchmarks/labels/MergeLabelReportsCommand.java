package io.stagger.benchmarks.labels;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.JsonFiles;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.client.model.JobStatus;
import io.stagger.reference.kmeans.LabelReport;
import io.stagger.reference.kmeans.LabelVerdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark merge-label-reports}. */
@Command(
    name = "merge-label-reports",
    description = "Verify a k-means result from the check-labels reports of all machines.")
public final class MergeLabelReportsCommand extends BaseCommand {
  @Mixin LabelCheckOptions options = new LabelCheckOptions();

  @Option(
      names = "--job",
      required = true,
      paramLabel = "FILE",
      description = "The output's job.json, or what 'stagger kmeans --json' printed.")
  Path jobFile = Path.of("");

  @Option(
      names = "--next",
      paramLabel = "DIR",
      description =
          "The output of a job that ends one update after --result. Without it, no mean is checked.")
  @Nullable Path nextDirectory;

  @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The reports.")
  List<Path> reportFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    double inertia =
        JsonFiles.readJson(jobFile, JobStatus.class)
            .findMetric("inertia")
            .orElseThrow(() ->
                StaggerException.invalidInput("--job %s has no metric inertia".formatted(jobFile)));
    LabelVerdict verdict =
        LabelVerdict.mergeReports(
            options.createChecker(),
            reportFiles.stream().map(file -> JsonFiles.readJson(file, LabelReport.class)).toList(),
            inertia,
            nextDirectory == null ? null : nextDirectory.resolve("centroids.npy"));
    if (!verdict.failures().isEmpty()) {
      printResult(verdict, "FAILED: " + String.join("; ", verdict.failures()));
      return ExitCodes.FAILED;
    }
    return printResult(
        verdict,
        "PASSED: %d rows, their cluster sizes and inertia, %d sampled labels and %d sampled means"
            .formatted(
                verdict.rowCount(), verdict.sampledLabelCount(), verdict.sampledMeanCount()));
  }
}
