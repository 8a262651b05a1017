package io.stagger.algorithms.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.api.JobParameters;
import io.stagger.api.points.PointDataset;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The validated parameters of a job.
 *
 * @param samplePerCluster the rounds use this many rows for each cluster, or all rows if it is 0
 * @param isAssignment whether the job is {@link Assign}, which has no centroids in its result
 */
record KMeansSettings(
    int clusterCount,
    int dimensionCount,
    int maxRounds,
    long seed,
    boolean pruning,
    Metric metric,
    @Nullable Centroids initialCentroids,
    int samplePerCluster,
    boolean hasDistances,
    boolean isAssignment) {
  private static final int MAX_CLUSTER_COUNT = 1 << 22;

  /** Limits k times the dimension count, since the centroids are one array of under 2 GiB. */
  private static final int MAX_CENTROID_VALUE_COUNT = 500_000_000;

  private static final int DEFAULT_MAX_ROUNDS = 30;

  static KMeansSettings parse(JobParameters parameters, PointDataset dataset) {
    int clusterCount = parseClusterCount(parameters, dataset, dataset.pointCount());
    int maxRounds = parameters.getInt("max-rounds", DEFAULT_MAX_ROUNDS);
    if (maxRounds < 0) {
      throw invalidInput("max-rounds must not be negative, but is " + maxRounds);
    }
    int samplePerCluster = parameters.getInt("sample-per-cluster", 0);
    if (samplePerCluster < 1 && parameters.findString("sample-per-cluster").isPresent()) {
      throw invalidInput("sample-per-cluster must be positive, but is " + samplePerCluster);
    }
    return new KMeansSettings(
        clusterCount,
        dataset.dimensionCount(),
        maxRounds,
        parameters.getLong("seed", 0),
        parameters.getBoolean("pruning", true),
        parseMetric(parameters),
        parameters
            .findAttachment("init")
            .map(content -> parseCentroids("init", content, clusterCount, dataset.dimensionCount()))
            .orElse(null),
        samplePerCluster,
        parameters.getBoolean("distances", false),
        false);
  }

  static KMeansSettings parseAssignment(JobParameters parameters, PointDataset dataset) {
    int clusterCount = parseClusterCount(parameters, dataset, Long.MAX_VALUE);
    ByteBuffer content =
        parameters
            .findAttachment("centroids")
            .orElseThrow(() -> invalidInput("attachment centroids is required"));
    return new KMeansSettings(
        clusterCount,
        dataset.dimensionCount(),
        0,
        0,
        false,
        parseMetric(parameters),
        parseCentroids("centroids", content, clusterCount, dataset.dimensionCount()),
        0,
        parameters.getBoolean("distances", false),
        true);
  }

  /** Returns the centroids of the first round. */
  Centroids applyMetric(Centroids seeds) {
    return seeds.applyMetric(metric, isAssignment ? "centroids" : "init");
  }

  private static Metric parseMetric(JobParameters parameters) {
    String name = parameters.findString("metric").orElse("euclidean");
    return switch (name) {
      case "euclidean" -> Metric.EUCLIDEAN;
      case "cosine" -> Metric.COSINE;
      default -> throw invalidInput("metric must be euclidean or cosine, but is " + name);
    };
  }

  private static int parseClusterCount(
      JobParameters parameters, PointDataset dataset, long maxCount) {
    if (parameters.findString("k").isEmpty()) {
      throw invalidInput("parameter k is required");
    }
    int clusterCount = parameters.getInt("k", 0);
    if (clusterCount > maxCount) {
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

  private static Centroids parseCentroids(
      String name, ByteBuffer content, int count, int dimensionCount) {
    float[] values = new float[count * dimensionCount];
    if (content.remaining() != values.length * Float.BYTES) {
      throw invalidInput(
          ("%s must hold k = %d centroids of %d dimensions (%d bytes of float32), but has %d bytes;"
                  + " if its file has further columns, select the coordinates with --file-option %s.columns=LIST")
              .formatted(
                  name,
                  count,
                  dimensionCount,
                  values.length * Float.BYTES,
                  content.remaining(),
                  name));
    }
    content.asFloatBuffer().get(values);
    for (int index = 0; index < values.length; index++) {
      if (!Float.isFinite(values[index])) {
        throw invalidInput(
            "%s has the non-finite value %s at row %d, column %d"
                .formatted(name, values[index], index / dimensionCount, index % dimensionCount));
      }
    }
    return new Centroids(values, dimensionCount);
  }
}
