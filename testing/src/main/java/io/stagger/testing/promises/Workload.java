package io.stagger.testing.promises;

import io.stagger.client.model.InputKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** An input and the algorithm that runs on it. */
public enum Workload {
  PAGERANK_WEB(InputKind.GRAPH),
  PAGERANK_HASHED(InputKind.GRAPH),
  /** Unstructured points, on which any stale or repeated sum changes the answer. */
  KMEANS_INIT(InputKind.POINTS),
  /** Clustered points, on which pruning pays, with seeded initialization. */
  KMEANS_SEEDED(InputKind.POINTS),
  /** The only workload with a join stage. */
  PAGERANK_TELEPORT(InputKind.GRAPH),
  COMPONENTS(InputKind.GRAPH),
  SHORTEST_PATHS(InputKind.GRAPH),
  BREADTH_FIRST_SEARCH(InputKind.GRAPH),
  /** Reads and writes Parquet, and has the default checkpoint interval. */
  PAGERANK_USER_JAR(InputKind.GRAPH),
  KMEANS_USER_JAR(InputKind.POINTS),
  /** String ids in gzip files. */
  PAGERANK_URLS(InputKind.GRAPH),
  /** Row groups, whose readers send most points to other owners. */
  KMEANS_PARQUET(InputKind.POINTS),
  /** Has so many splits that a slow reader hands over its unread points. */
  KMEANS_SMALL_SPLITS(InputKind.POINTS),
  /** Has enough dimensions and clusters for int8 screening and sorted panels. */
  KMEANS_PANEL_BOUNDS(InputKind.POINTS),
  KMEANS_COSINE(InputKind.POINTS),
  /** Text rows with string ids, which the labels must keep. */
  KMEANS_IDS(InputKind.POINTS),
  /** Uniformly random targets, with 8 edges a vertex. */
  LARGE_UNIFORM(InputKind.GRAPH),
  /** The same with 4 edges a vertex, so that vertex state dominates. */
  LARGE_SPARSE(InputKind.GRAPH),
  LARGE_WEB(InputKind.GRAPH),
  LARGE_HASHED(InputKind.GRAPH),
  LARGE_KMEANS(InputKind.POINTS);

  /** The workloads whose size does not depend on the cluster's memory. */
  static final List<Workload> SMALL =
      Arrays.stream(values()).filter(workload -> !workload.isLarge()).toList();

  public static final List<Workload> NIGHTLY =
      List.of(PAGERANK_WEB, PAGERANK_HASHED, KMEANS_INIT, KMEANS_SEEDED);

  static final List<Workload> USER_JARS = List.of(PAGERANK_USER_JAR, KMEANS_USER_JAR);

  static final List<Workload> IMPORT_VARIANTS =
      List.of(PAGERANK_URLS, KMEANS_PARQUET, KMEANS_SMALL_SPLITS, KMEANS_COSINE, KMEANS_IDS);

  static final List<Workload> ON_S3 =
      List.of(PAGERANK_WEB, PAGERANK_URLS, PAGERANK_USER_JAR, KMEANS_USER_JAR, KMEANS_PARQUET);

  final InputKind inputKind;

  Workload(InputKind inputKind) {
    this.inputKind = inputKind;
  }

  boolean isLarge() {
    return name().startsWith("LARGE_");
  }

  String getOutputFormat() {
    return this == PAGERANK_USER_JAR ? "parquet" : "tsv";
  }

  Map<String, String> getInputOptions() {
    return switch (this) {
      case COMPONENTS -> Map.of("undirected", "true");
      case SHORTEST_PATHS -> Map.of("weighted", "true");
      case KMEANS_IDS -> Map.of("id-column", "1", "header", "false");
      default -> Map.of();
    };
  }
}
