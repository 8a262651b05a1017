package io.stagger.worker.graphimport.rows;

import java.util.Arrays;

/**
 * Rows in columns. A column that the rows do not have is empty.
 *
 * @param values edge weights or vertex values
 */
public record RowChunk(int[] sources, int[] targets, double[] values) {
  /** Returns the reverse of each edge that is not a self-loop. */
  public RowChunk reverseEdges() {
    int[] newSources = new int[sources.length];
    int[] newTargets = new int[sources.length];
    double[] newValues = new double[values.length];
    int count = 0;
    for (int i = 0; i < sources.length; i++) {
      newSources[count] = targets[i];
      newTargets[count] = sources[i];
      if (values.length > 0) {
        newValues[count] = values[i];
      }
      count += sources[i] == targets[i] ? 0 : 1;
    }
    return new RowChunk(
        Arrays.copyOf(newSources, count),
        Arrays.copyOf(newTargets, count),
        Arrays.copyOf(newValues, Math.min(count, values.length)));
  }
}
