package io.stagger.api.fixedpoint;

/**
 * The per-vertex functions of a job on one partition. {@code vertex} is a local index. One thread
 * at a time calls a program. The runtime stores the values and moves them between workers.
 */
public interface VertexProgram {
  double getInitialValue(int vertex);

  /** Returns the contribution that {@code vertex} sends along each of its out-edges. */
  double map(int vertex, double value);

  /** Returns the next value of {@code vertex}, given the combination over all of its in-edges. */
  double update(int vertex, double value, double combined);

  /** Returns this partition's share of a few global quantities. Must not modify {@code values}. */
  default double[] aggregate(double[] values) {
    return new double[0];
  }

  /**
   * Supplies the reduced aggregates of all partitions to the updates that follow. They are as stale
   * as the contributions, and so exact for a snapshot.
   */
  default void setAggregates(double[] aggregates) {}
}
