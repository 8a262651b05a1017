package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.GraphUnit;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;

/** Keeps undefined values out of a job's input and out of its snapshots. */
final class ValueChecks {
  private ValueChecks() {}

  /** Returns {@code vertexValues} with the job's default in place of each NaN. */
  static Map<String, double[]> applyDefaults(
      FixedPointJob job, GraphUnit unit, Map<String, double[]> vertexValues) {
    Map<String, double[]> completed = new TreeMap<>();
    vertexValues.forEach(
        (name, values) -> completed.put(name, applyDefault(job, unit, name, values)));
    return completed;
  }

  private static double[] applyDefault(
      FixedPointJob job, GraphUnit unit, String name, double[] values) {
    OptionalDouble defaultValue = job.findDefaultVertexValue(name);
    double[] completed = values.clone();
    for (int vertex = 0; vertex < values.length; vertex++) {
      if (Double.isNaN(values[vertex])) {
        if (defaultValue.isEmpty()) {
          throw StaggerException.invalidInput(
              ("vertex values '%s' have no row for vertex %s: list every vertex, or return a default"
                      + " from FixedPointJob.findDefaultVertexValue")
                  .formatted(name, unit.readIds().formatId(vertex)));
        }
        completed[vertex] = defaultValue.getAsDouble();
      }
    }
    return completed;
  }

  static void checkValues(FixedPointJob job, GraphUnit unit, double[] values) {
    for (int vertex = 0; vertex < values.length; vertex++) {
      if (!job.isValidValue(values[vertex])) {
        throw StaggerException.invalidInput(
            "the job computed the invalid value %s for vertex %s"
                .formatted(values[vertex], unit.readIds().formatId(vertex)));
      }
    }
  }
}
