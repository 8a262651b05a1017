package io.stagger.algorithms.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.api.JobParameters;
import io.stagger.api.points.PointDataset;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The validated parameters of a job. */
record KMeansSettings(
    int clusterCount,
    int maxRounds,
    long seed,
    boolean pruning,
    Metric metric,
    @Nullable Centroids initialCentroids) {
  private static final int MAX_CLUSTER_COUNT = 1 << 17;

  /** Limits k times the dimension count, since every worker holds the centroids and their sums. */
  private static final int MAX_CENTROID_VALUE_COUNT = 1 << 24;

  private static final int DEFAULT_MAX_ROUNDS = 30;

  static KMeansSettings parse(JobParameters parameters, PointDataset dataset) {
    int clusterCount = parseClusterCount(parameters, dataset);
    int maxRounds = parameters.getInt("max-rounds", DEFAULT_MAX_ROUNDS);
    if (maxRounds < 0) {
      throw invalidInput("max-rounds must not be negative, but is " + maxRounds);
    }
    return new KMeansSettings(
        clusterCount,
        maxRounds,
        parameters.getLong("seed", 0),
        parameters.getBoolean("pruning", true),
        parseMetric(parameters.findString("metric").orElse("euclidean")),
        parameters
            .findAttachment("init")
            .map(content -> parseCentroids(content, clusterCount, dataset.dimensionCount()))
            .orElse(null));
  }

  private static Metric parseMetric(String name) {
    return switch (name) {
      case "euclidean" -> Metric.EUCLIDEAN;
      case "cosine" -> Metric.COSINE;
      default -> throw invalidInput("metric must be euclidean or cosine, but is " + name);
    };
  }

  private static int parseClusterCount(JobParameters parameters, PointDataset dataset) {
    if (parameters.findString("k").isEmpty()) {
      throw invalidInput("parameter k is required");
    }
    int clusterCount = parameters.getInt("k", 0);
    if (clusterCount > dataset.pointCount()) {
      throw invalidInput(
          "k is %d, but the input has only %d points"
              .formatted(clusterCount, dataset.pointCount()));
    }
    int limit = Math.min(MAX_CLUSTER_COUNT, MAX_CENTROID_VALUE_COUNT / dataset.dimensionCount());
    if (clusterCount < 1 || clusterCount > limit) {
      throw invalidInput(
          "k must be from 1 to %d for points of %d dimensions, but is %d"
              .formatted(limit, dataset.dimensionCount(), clusterCount));
    }
    return clusterCount;
  }

  private static Centroids parseCentroids(ByteBuffer content, int count, int dimensionCount) {
    float[] values = new float[count * dimensionCount];
    if (content.remaining() != values.length * Float.BYTES) {
      throw invalidInput(
          ("init must hold k = %d centroids of %d dimensions (%d bytes of float32), but has %d bytes;"
                  + " if its file has further columns, select the coordinates with --file-option init.columns=LIST")
              .formatted(count, dimensionCount, values.length * Float.BYTES, content.remaining()));
    }
    content.asFloatBuffer().get(values);
    for (int index = 0; index < values.length; index++) {
      if (!Float.isFinite(values[index])) {
        throw invalidInput(
            "init has the non-finite value %s at row %d, column %d"
                .formatted(values[index], index / dimensionCount, index % dimensionCount));
      }
    }
    return new Centroids(values, dimensionCount);
  }
}
