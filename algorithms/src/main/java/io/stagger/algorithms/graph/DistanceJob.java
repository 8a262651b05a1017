package io.stagger.algorithms.graph;

import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphUnit;
import java.util.Map;

/** Relaxes edges until every vertex has its distance from the parameter {@code source}. */
class DistanceJob implements LargeGraphJob {
  private final String sourceId;
  private final boolean weighted;

  /** Every edge has length 1 unless {@code weighted} is true. */
  DistanceJob(JobParameters parameters, boolean weighted) {
    this.weighted = weighted;
    sourceId =
        parameters
            .findString("source")
            .orElseThrow(() -> StaggerException.invalidInput("parameter source is required"));
  }

  @Override
  public String getResultName() {
    return "distances";
  }

  @Override
  public VertexProgram createProgram(GraphUnit unit, Map<String, double[]> vertexValues) {
    if (weighted) {
      EdgeWeights.checkNonNegative(unit);
    }
    return new Program(unit.readIds().findIndex(sourceId), weighted ? 0 : 1);
  }

  @Override
  public double getIdentity() {
    return Double.POSITIVE_INFINITY;
  }

  @Override
  public double combine(double left, double right) {
    return Math.min(left, right);
  }

  @Override
  public boolean isMonotone() {
    return true;
  }

  @Override
  public boolean usesWeights() {
    return weighted;
  }

  @Override
  public double applyWeight(double contribution, double weight) {
    return contribution + weight;
  }

  @Override
  public Certificate reduceGlobal(RoundTotals totals) {
    if (totals.aggregates()[0] == 0) {
      throw StaggerException.invalidInput(
          "parameter source is '%s', which is not a vertex of the graph".formatted(sourceId));
    }
    return LargeGraphJob.super.reduceGlobal(totals);
  }

  /** {@code sourceVertex} is -1 if the source is in another unit. */
  private record Program(int sourceVertex, double hopLength) implements VertexProgram {
    @Override
    public double getInitialValue(int vertex) {
      return vertex == sourceVertex ? 0 : Double.POSITIVE_INFINITY;
    }

    @Override
    public double map(int vertex, double value) {
      return value + hopLength;
    }

    @Override
    public double update(int vertex, double value, double combined) {
      return Math.min(value, combined);
    }

    @Override
    public double[] aggregate(double[] values) {
      return new double[] {sourceVertex < 0 ? 0 : 1};
    }
  }
}
