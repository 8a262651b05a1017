package io.stagger.benchmarks.machines;

import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.points.PointShape;
import java.util.Locale;

/** A job of the night, with the generator's shape of its input. */
record PlannedJob(String algorithm, String shape) {
  /** Parses {@code pagerank[:SHAPE]} or {@code kmeans[:SHAPE]}. An omitted shape is empty. */
  static PlannedJob parseJob(String text) {
    String[] parts = text.split(":", 2);
    if (!parts[0].equals("pagerank") && !parts[0].equals("kmeans")) {
      throw new IllegalArgumentException("expected pagerank or kmeans");
    }
    return new PlannedJob(parts[0], parts.length == 2 ? parts[1] : "");
  }

  PlannedJob applyDefaultShape(String graphShape, String pointShape) {
    return shape.isEmpty()
        ? new PlannedJob(algorithm, readsGraph() ? graphShape : pointShape)
        : this;
  }

  GraphShape getGraphShape() {
    return GraphShape.valueOf(shape.toUpperCase(Locale.ROOT));
  }

  PointShape getPointShape() {
    return PointShape.valueOf(shape.toUpperCase(Locale.ROOT));
  }

  boolean readsGraph() {
    return algorithm.equals("pagerank");
  }

  String getLabel() {
    return algorithm + "-" + shape;
  }
}
