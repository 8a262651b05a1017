package io.stagger.benchmarks.page;

import io.stagger.client.model.JobStatus;
import io.stagger.generator.points.PointSampler;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LabelChecker;
import io.stagger.reference.kmeans.LabelReport;
import io.stagger.reference.kmeans.LabelVerdict;
import io.stagger.reference.kmeans.ReferenceMetric;
import io.stagger.reference.kmeans.SamplePlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks a k-means result on generated points.
 *
 * @param seed that of the points
 * @param sampleSeed selects the sampled labels and means
 */
public record LabelCheck(
    PointShape shape, long pointCount, int dimensionCount, long seed, long sampleSeed) {
  public static final String CENTROID_FILE = "centroids.npy";

  private static final int LABEL_SAMPLE_COUNT = 10_000;
  private static final int MEAN_SAMPLE_COUNT = 256;

  public Optional<LabelReport> checkParts(Path output) throws IOException {
    Path centroidFile = output.resolve(CENTROID_FILE);
    return Files.exists(centroidFile)
        ? Optional.of(createChecker(centroidFile).checkParts(output))
        : Optional.empty();
  }

  public boolean hasAllRows(List<LabelReport> reports) {
    long rowCount =
        reports.stream()
            .flatMap(report -> report.parts().stream())
            .distinct()
            .mapToLong(part -> part.endRow() - part.firstRow())
            .sum();
    return rowCount >= pointCount
        && reports.stream().anyMatch(report -> !report.sizeChecksums().isEmpty());
  }

  /**
   * Returns no failure if {@code reports} are on the whole and correct result of {@code job}.
   *
   * @param nextCentroidFile the centroids one update later, or null to check no mean
   */
  public List<String> listFailures(
      List<LabelReport> reports, JobStatus job, Path centroidFile, @Nullable Path nextCentroidFile)
      throws IOException {
    return reports.isEmpty()
        ? List.of("there is no result file")
        : LabelVerdict.mergeReports(
                createChecker(centroidFile),
                reports,
                job.findMetric("inertia").orElse(Double.NaN),
                nextCentroidFile)
            .failures();
  }

  private LabelChecker createChecker(Path centroidFile) throws IOException {
    return new LabelChecker(
        new PointSampler(shape, dimensionCount, seed)::sampleRow,
        new SamplePlan(
            pointCount,
            ReferenceMetric.EUCLIDEAN,
            LABEL_SAMPLE_COUNT,
            MEAN_SAMPLE_COUNT,
            sampleSeed),
        centroidFile);
  }
}
