package io.stagger.benchmarks.page;

import io.stagger.benchmarks.lift.LiftCheckers;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.location.FileAccess;
import io.stagger.generator.graph.GraphShape;
import io.stagger.reference.pagerank.RankReport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Compares a PageRank result with the exact ranks of {@link PageWorkload#createGraph}. */
public record RankCheck(GraphShape shape, long edgeCount, long seed) {
  private static final double TOLERANCE = 1e-6;

  /** Draws the base graph anew, so that it takes no memory during the timed jobs. */
  public Optional<RankReport> checkParts(Path output) {
    Path table = output.resolve("ranks");
    return Files.exists(table)
        ? Optional.of(
            LiftCheckers.createChecker(PageWorkload.createGraph(shape, edgeCount, seed))
                .checkParts(FileAccess.createUnrestricted().listFiles(table.toString())))
        : Optional.empty();
  }

  public static boolean hasAllRows(List<RankReport> reports) {
    return !reports.isEmpty()
        && RankReport.mergeReports(reports).parts().stream()
                .mapToLong(RankReport.Part::rowCount)
                .sum()
            >= reports.getFirst().expectation().vertexCount();
  }

  /** Returns no failure if {@code reports} are on the whole and correct result of {@code job}. */
  public static List<String> listFailures(List<RankReport> reports, JobStatus job) {
    return reports.isEmpty()
        ? List.of("there is no result file")
        : RankReport.mergeReports(reports)
            .verifyJob(
                (long) job.findMetric("edgeCount").orElse(0),
                TOLERANCE,
                job.findMetric("errorBound").orElse(Double.NaN))
            .failures();
  }
}
