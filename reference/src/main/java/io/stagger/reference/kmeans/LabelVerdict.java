package io.stagger.reference.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of the {@link LabelReport}s of all machines.
 *
 * @param sampledMeanCount 0 if the means were not checked
 * @param failures empty if every check passed
 */
public record LabelVerdict(
    long rowCount,
    int sampledLabelCount,
    int sampledMeanCount,
    double inertia,
    List<String> failures) {
  /** The engine sums the distances exactly, and the reference with compensation. */
  private static final double INERTIA_TOLERANCE = 1e-12;

  /**
   * Merges {@code reports}. A part that several machines hold counts once.
   *
   * @param checker has the input, the plan and the centroids that the reports must have used
   * @param nextCentroidFile the centroids one update after the checked ones, since only those are
   *     the means under the checked labels; null skips the means
   */
  public static LabelVerdict mergeReports(
      LabelChecker checker,
      List<LabelReport> reports,
      double reportedInertia,
      @Nullable Path nextCentroidFile)
      throws IOException {
    LabelReport.Settings settings = checker.computeSettings();
    for (int index = 0; index < reports.size(); index++) {
      if (!settings.equals(reports.get(index).settings())) {
        throw invalidInput(
            "the report at index %d is for another input, sample or result: expected %s, but found %s"
                .formatted(index, settings, reports.get(index).settings()));
      }
    }
    List<String> failures = new ArrayList<>();
    List<LabelReport.Part> parts = listDistinctParts(reports, failures);
    checkCoverage(parts, settings.plan().rowCount(), failures);
    checkLabels(parts, failures);
    checkSizes(parts, reports, failures);
    double inertia = parts.stream().mapToDouble(LabelReport.Part::inertia).sum();
    if (!Double.isFinite(inertia)
        || !(Math.abs(reportedInertia - inertia) <= INERTIA_TOLERANCE * inertia)) {
      failures.add(
          "the job's inertia is %s, but that of the labels is %s"
              .formatted(reportedInertia, inertia));
    }
    if (nextCentroidFile != null) {
      int[] wrongClusters = checker.findWrongMeans(parts, nextCentroidFile);
      if (wrongClusters.length > 0) {
        failures.add(
            "%d sampled centroids of %s are not the mean of their rows, first that of cluster %d"
                .formatted(wrongClusters.length, nextCentroidFile, wrongClusters[0]));
      }
    }
    return new LabelVerdict(
        parts.stream().mapToLong(part -> part.endRow() - part.firstRow()).sum(),
        parts.stream().mapToInt(LabelReport.Part::sampledLabelCount).sum(),
        nextCentroidFile == null ? 0 : checker.getSampledClusterCount(),
        inertia,
        List.copyOf(failures));
  }

  /** Returns the parts in row order. */
  private static List<LabelReport.Part> listDistinctParts(
      List<LabelReport> reports, List<String> failures) {
    TreeMap<Long, LabelReport.Part> partsByFirstRow = new TreeMap<>();
    for (LabelReport report : reports) {
      for (LabelReport.Part part : report.parts()) {
        LabelReport.Part copy = partsByFirstRow.putIfAbsent(part.firstRow(), part);
        if (copy != null && !copy.equals(part)) {
          failures.add("the copies of the part from row %d differ".formatted(part.firstRow()));
        }
      }
    }
    return List.copyOf(partsByFirstRow.values());
  }

  private static void checkCoverage(
      List<LabelReport.Part> parts, long rowCount, List<String> failures) {
    long nextRow = 0;
    for (LabelReport.Part part : parts) {
      if (part.firstRow() != nextRow) {
        failures.add(
            "expected a part from row %d, but the next is from row %d"
                .formatted(nextRow, part.firstRow()));
      }
      nextRow = part.endRow();
    }
    if (nextRow != rowCount) {
      failures.add(
          "the labels end at row %d, but the input has %d rows".formatted(nextRow, rowCount));
    }
  }

  private static void checkLabels(List<LabelReport.Part> parts, List<String> failures) {
    long invalidCount = parts.stream().mapToLong(LabelReport.Part::invalidLabelCount).sum();
    if (invalidCount > 0) {
      failures.add("%d labels are no cluster index".formatted(invalidCount));
    }
    int wrongCount = parts.stream().mapToInt(LabelReport.Part::wrongLabelCount).sum();
    if (wrongCount > 0) {
      failures.add(
          "%d sampled labels are not the nearest centroid, such as those of rows %s"
              .formatted(
                  wrongCount,
                  parts.stream().flatMap(part -> part.wrongRows().stream()).limit(10).toList()));
    }
  }

  private static void checkSizes(
      List<LabelReport.Part> parts, List<LabelReport> reports, List<String> failures) {
    long expectedChecksum = parts.stream().mapToLong(LabelReport.Part::sizeChecksum).sum();
    List<Long> checksums =
        reports.stream().flatMap(report -> report.sizeChecksums().stream()).toList();
    if (checksums.isEmpty()) {
      failures.add("no machine has the cluster sizes");
    } else if (checksums.stream().anyMatch(checksum -> checksum != expectedChecksum)) {
      failures.add("the cluster sizes are not the counts of the labels");
    }
  }
}
