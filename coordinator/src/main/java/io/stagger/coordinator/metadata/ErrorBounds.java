package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import java.util.regex.Pattern;

/**
 * Keeps the {@code errorBound} of a job true for a recomputed result. PageRank aims for the bound
 * that it has reported. Where no run can promise that, the reported bound rises to the new one.
 */
public final class ErrorBounds {
  private static final String METRIC = "errorBound";
  private static final String TOLERANCE = "tolerance";
  private static final Pattern JSON_FIELD =
      Pattern.compile("(\"" + METRIC + "\"\\s*:\\s*)(-?\\d+(?:\\.\\d+)?(?:[eE][-+]?\\d+)?)");

  private ErrorBounds() {}

  /** Makes the bound of {@code original} the tolerance in {@code spec}, if that is a parameter. */
  static void lowerTolerance(JobSpec.Builder spec, JobRecord original) {
    double errorBound = getBound(original.getSummary());
    if (spec.getAlgorithm().equals("pagerank")
        && !spec.containsParameters("rounds")
        && errorBound > 0) {
      spec.putParameters(TOLERANCE, Double.toString(errorBound));
    }
  }

  /**
   * Returns whether {@code job} is a recomputation that has failed for its lowered tolerance. The
   * next one has the submitted tolerance, which the first run has certified.
   */
  public static boolean hasRejectedLowerTolerance(JobTable jobs, JobRecord job) {
    JobRecord original = jobs.findJob(job.getRecomputedJobId());
    return original != null
        && job.getFailure().getMessage().contains(TOLERANCE)
        && !job.getSpec().getParametersMap().equals(original.getSpec().getParametersMap());
  }

  /** Makes the status of {@code job} cover {@code result}. */
  static void raiseStatusBound(JobRecord.Builder job, Manifest result) {
    if (getBound(result.getSummary()) > getBound(job.getSummary())) {
      job.getSummaryBuilder().putMetrics(METRIC, getBound(result.getSummary()));
    }
  }

  /** Makes the copies of a status in {@code export}, which may be older, cover its source. */
  static void raiseExportBound(JobRecord.Builder export) {
    double bound = getBound(export.getSource().getSummary());
    JobSpec.Builder spec = export.getSpecBuilder();
    spec.setSourceJobJson(raiseJsonBound(spec.getSourceJobJson(), bound));
    String jobJson = spec.getExport().getOptionsMap().get(ExportOptions.JOB_JSON);
    if (jobJson != null) {
      spec.getExportBuilder().putOptions(ExportOptions.JOB_JSON, raiseJsonBound(jobJson, bound));
    }
  }

  private static String raiseJsonBound(String jobJson, double bound) {
    return JSON_FIELD
        .matcher(jobJson)
        .replaceAll(field ->
            Double.isFinite(bound) && Double.parseDouble(field.group(2)) < bound
                ? field.group(1) + bound
                : field.group());
  }

  private static double getBound(JobSummary summary) {
    return summary.getMetricsOrDefault(METRIC, 0);
  }
}
