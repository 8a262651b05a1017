package io.stagger.testing.promises;

import io.stagger.client.JobInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The inputs of all workloads. Each is generated on first use, unless its files exist. Thread-safe.
 */
final class InputCatalog {
  private final Path root;
  private final long seed;
  private final int centroidCount;
  private final Map<Workload, WorkloadInput> inputs = new ConcurrentHashMap<>();

  private volatile int largeRowCount;

  InputCatalog(Path root, long seed, int centroidCount) {
    this.root = root;
    this.seed = seed;
    this.centroidCount = centroidCount;
  }

  WorkloadInput getInput(Workload workload) {
    return inputs.computeIfAbsent(workload, this::createInput);
  }

  /** Sets the size of the large workloads, before their first use. */
  void setLargeRowCount(int rowCount) {
    largeRowCount = rowCount;
  }

  JobInput getJobInput(Workload workload) {
    return new JobInput(getDirectory(workload).toString(), workload.getInputOptions());
  }

  Path getDirectory(Workload workload) {
    return root.resolve(workload.name());
  }

  String getDatasetName(Workload workload) {
    return "promises-%d-%s".formatted(seed, workload);
  }

  private WorkloadInput createInput(Workload workload) {
    Path path = getDirectory(workload);
    try {
      if (workload.isLarge() && !Files.exists(path)) {
        LargeInputs.writeFiles(path, workload, largeRowCount, seed);
      }
      return switch (workload) {
        case LARGE_KMEANS -> new KMeansInput(path, workload, seed, LargeInputs.CENTROID_COUNT);
        case LARGE_UNIFORM,
            LARGE_SPARSE,
            LARGE_WEB,
            LARGE_HASHED,
            PAGERANK_WEB,
            PAGERANK_HASHED,
            PAGERANK_TELEPORT,
            PAGERANK_USER_JAR,
            PAGERANK_URLS ->
            new PageRankInput(path, workload, seed);
        case KMEANS_INIT,
            KMEANS_COSINE,
            KMEANS_IDS,
            KMEANS_SEEDED,
            KMEANS_USER_JAR,
            KMEANS_PARQUET,
            KMEANS_SMALL_SPLITS,
            KMEANS_PANEL_BOUNDS ->
            new KMeansInput(path, workload, seed, centroidCount);
        case COMPONENTS, SHORTEST_PATHS, BREADTH_FIRST_SEARCH ->
            new TraversalInput(path, workload, seed);
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
