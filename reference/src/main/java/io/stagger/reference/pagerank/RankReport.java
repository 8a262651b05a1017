package io.stagger.reference.pagerank;

import io.stagger.api.StaggerException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What {@link RankPartChecker} found in some parts of a result.
 *
 * @param referenceErrorBound bounds the L1 error of the ranks with which the parts were compared
 */
public record RankReport(Expectation expectation, double referenceErrorBound, List<Part> parts) {
  /** The problem whose solution the parts were compared with. */
  public record Expectation(String graph, double damping, long vertexCount, long edgeCount) {}

  /**
   * The summary of one file.
   *
   * @param name the file's name without its directory
   * @param foreignRowCount rows whose id is not in the graph
   * @param checksum the {@link VertexChecksum} of the other rows
   */
  public record Part(
      String name, long rowCount, long foreignRowCount, long checksum, double l1Distance) {}

  /** The outcome for a whole result, which is right if {@code failures} is empty. */
  public record Verdict(List<String> failures, long rowCount, double l1Distance) {}

  public RankReport {
    Objects.requireNonNull(expectation, "a report needs the field expectation");
    parts = List.copyOf(parts);
  }

  /** Combines the reports of several machines. Equal copies of a part count once. */
  public static RankReport mergeReports(List<RankReport> reports) {
    List<Expectation> expectations =
        reports.stream().map(RankReport::expectation).distinct().toList();
    if (expectations.size() != 1) {
      throw StaggerException.invalidInput(
          "the reports must be on exactly one graph, but are on " + expectations);
    }
    return new RankReport(
        expectations.getFirst(),
        reports.stream().mapToDouble(RankReport::referenceErrorBound).max().orElseThrow(),
        reports.stream().flatMap(report -> report.parts.stream()).distinct().toList());
  }

  /** Verifies that the parts are the whole result of a job with these metrics. */
  public Verdict verifyJob(long jobEdgeCount, double tolerance, double reportedErrorBound) {
    List<String> failures = new ArrayList<>();
    Set<String> names = new HashSet<>();
    Set<String> conflictingNames = new TreeSet<>();
    for (Part part : parts) {
      if (!names.add(part.name)) {
        conflictingNames.add(part.name);
      }
    }
    if (!conflictingNames.isEmpty()) {
      failures.add("the copies of the parts %s differ".formatted(conflictingNames));
    }
    if (jobEdgeCount != expectation.edgeCount) {
      failures.add(
          "the job read %d edges, but the graph has %d"
              .formatted(jobEdgeCount, expectation.edgeCount));
    }
    long rowCount = parts.stream().mapToLong(Part::rowCount).sum();
    long foreignRowCount = parts.stream().mapToLong(Part::foreignRowCount).sum();
    long checksum = parts.stream().mapToLong(Part::checksum).reduce(0, VertexChecksum::addResidues);
    if (rowCount != expectation.vertexCount) {
      failures.add(
          "the result has %d rows, but the graph has %d vertices"
              .formatted(rowCount, expectation.vertexCount));
    }
    if (foreignRowCount > 0) {
      failures.add("%d rows have an id that is not in the graph".formatted(foreignRowCount));
    }
    if (checksum != VertexChecksum.sumRange(expectation.vertexCount)) {
      failures.add("the checksum of the ids shows a missing or duplicate id");
    }
    double distance = parts.stream().mapToDouble(Part::l1Distance).sum();
    // The negated comparisons also reject NaN.
    if (!(distance - referenceErrorBound <= tolerance)) {
      failures.add(
          "the L1 distance %.3e exceeds the tolerance %.3e".formatted(distance, tolerance));
    }
    if (!(distance - referenceErrorBound <= reportedErrorBound)) {
      failures.add(
          "the L1 distance %.3e exceeds the reported bound %.3e"
              .formatted(distance, reportedErrorBound));
    }
    return new Verdict(List.copyOf(failures), rowCount, distance);
  }
}
