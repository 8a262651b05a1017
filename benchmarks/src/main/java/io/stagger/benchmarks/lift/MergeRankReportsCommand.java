package io.stagger.benchmarks.lift;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.JsonFiles;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.client.model.JobStatus;
import io.stagger.reference.pagerank.RankReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark merge-rank-reports}. */
@Command(
    name = "merge-rank-reports",
    description = "Verify a PageRank result from the check-ranks reports of all machines.")
public final class MergeRankReportsCommand extends BaseCommand {
  @Option(
      names = "--job",
      required = true,
      paramLabel = "FILE",
      description = "The output's job.json, or what 'stagger pagerank --json' printed.")
  Path jobFile = Path.of("");

  @Option(names = "--tolerance", paramLabel = "L1", description = "Default: 1e-6.")
  double tolerance = 1e-6;

  @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The reports.")
  List<Path> reportFiles = new ArrayList<>();

  @Override
  public Integer call() {
    JobStatus job = JsonFiles.readJson(jobFile, JobStatus.class);
    double errorBound = getMetric(job, "errorBound");
    long edgeCount = (long) getMetric(job, "edgeCount");
    RankReport.Verdict verdict =
        RankReport.mergeReports(
                reportFiles.stream()
                    .map(file -> JsonFiles.readJson(file, RankReport.class))
                    .toList())
            .verifyJob(edgeCount, tolerance, errorBound);
    if (!verdict.failures().isEmpty()) {
      printResult(verdict, "FAILED: " + String.join("; ", verdict.failures()));
      return ExitCodes.FAILED;
    }
    return printResult(
        verdict,
        "PASSED: L1 distance %.3e, reported bound %.3e, tolerance %.3e; %d vertices, %d edges"
            .formatted(verdict.l1Distance(), errorBound, tolerance, verdict.rowCount(), edgeCount));
  }

  private double getMetric(JobStatus job, String name) {
    return job.findMetric(name)
        .orElseThrow(() ->
            StaggerException.invalidInput("--job %s has no metric %s".formatted(jobFile, name)));
  }
}
