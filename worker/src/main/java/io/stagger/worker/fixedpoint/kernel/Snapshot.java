package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.fixedpoint.VertexProgram;
import java.util.List;

/** The frozen values of a partition in one global round. */
public final class Snapshot {
  private final Kernel kernel;
  private final VertexProgram program;
  private final int firstVertex;
  private final double[] values;
  private final double[] combined;

  /** {@code combined} has the contributions of this worker's partitions to each vertex. */
  Snapshot(Kernel kernel, VertexState vertices, int firstVertex, double[] combined) {
    this.kernel = kernel;
    this.firstVertex = firstVertex;
    this.combined = combined;
    program = vertices.program;
    values = vertices.values.clone();
  }

  /** Returns the exact residual, given the other workers' frozen outputs. Call at most once. */
  public double computeResidual(List<Contributions> frozenInputs, double[] frozenAggregates) {
    program.setAggregates(frozenAggregates);
    new RangeCombiner(kernel, frozenInputs, firstVertex, firstVertex + values.length)
        .combineByVertex(combined);
    return kernel.updateValues(program, values, combined);
  }
}
