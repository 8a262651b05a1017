package io.stagger.benchmarks.machines;

/** A job of the night, with the generator's shape of its input. */
record PlannedJob(String algorithm, String shape) {
  /** Parses {@code pagerank[:SHAPE]} or {@code kmeans[:SHAPE]}. */
  static PlannedJob parseJob(String text) {
    String[] parts = text.split(":", 2);
    String defaultShape =
        switch (parts[0]) {
          case "pagerank" -> "hashed";
          case "kmeans" -> "topics";
          default -> throw new IllegalArgumentException("expected pagerank or kmeans");
        };
    return new PlannedJob(parts[0], parts.length == 2 ? parts[1] : defaultShape);
  }

  boolean readsGraph() {
    return algorithm.equals("pagerank");
  }

  String getLabel() {
    return algorithm + "-" + shape;
  }
}
