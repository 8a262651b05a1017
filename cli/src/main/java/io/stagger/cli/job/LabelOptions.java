package io.stagger.cli.job;

import io.stagger.client.JobRequest;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code kmeans} and {@code assign} share. */
final class LabelOptions {
  enum Metric {
    EUCLIDEAN,
    COSINE
  }

  @Option(
      names = "--metric",
      paramLabel = "euclidean|cosine",
      description = "Cosine scales points and centroids to unit length. Default: euclidean.")
  @Nullable Metric metric;

  @Option(
      names = "--distances",
      description = "Also write each row's squared distance to its centroid.")
  boolean hasDistances;

  void putParameters(JobRequest request) {
    if (metric != null) {
      request.putParameter("metric", metric.name().toLowerCase(Locale.ROOT));
    }
    if (hasDistances) {
      request.putParameter("distances", true);
    }
  }
}
