package io.stagger.worker.fixedpoint.kernel;

import java.util.List;

/** The frozen values of a partition in one global round. */
public final class Snapshot {
  private final Kernel kernel;
  private final ActivePartition partition;

  private final double[] values;
  private final double[] combined;

  /** {@code combined} has the contributions of this worker's partitions to each vertex. */
  Snapshot(Kernel kernel, ActivePartition partition, double[] combined) {
    this.kernel = kernel;
    this.partition = partition;

    this.combined = combined;
    values = partition.values.clone();
  }

  /** Returns the exact residual, given the other workers' frozen outputs. Call at most once. */
  public double computeResidual(List<Contributions> frozenInputs, double[] frozenAggregates) {
    partition.program.setAggregates(frozenAggregates);
    partition.createCombiner(frozenInputs).combineByVertex(combined);
    return kernel.updateValues(partition, values, combined);
  }
}
