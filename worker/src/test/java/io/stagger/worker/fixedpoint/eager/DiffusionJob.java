package io.stagger.worker.fixedpoint.eager;

import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphPartition;
import java.util.Arrays;
import java.util.Map;

/** Solves {@code x = b + 0.5 P x}, where b is {@code sourceValue} at vertex 1 and 0 elsewhere. */
class DiffusionJob implements FixedPointAlgorithm, FixedPointJob {
  private static final int SOURCE_VERTEX = 1;

  double tolerance = 1e-6;
  double errorMargin;
  double initialValue;
  double sourceValue = 1;
  boolean isContraction;
  boolean isLinear;

  /** Runs synchronous rounds until the error is far below every tolerance of the tests. */
  double[] computeSolution(TestGraph graph) {
    int[] outDegrees = new int[graph.vertexCount()];
    Arrays.stream(graph.sources()).forEach(source -> outDegrees[source]++);
    double[] values = new double[outDegrees.length];
    for (int round = 0; round < 100; round++) {
      double[] nextValues = new double[values.length];
      nextValues[SOURCE_VERTEX] = sourceValue;
      for (int edge = 0; edge < graph.sources().length; edge++) {
        int source = graph.sources()[edge];
        nextValues[graph.targets()[edge]] += 0.5 * values[source] / outDegrees[source];
      }
      values = nextValues;
    }
    return values;
  }

  /** Runs in each function of the job whose duration the API does not limit. */
  void recordCall(String functionName) {}

  @Override
  public String getName() {
    return "diffusion";
  }

  @Override
  public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
    recordCall("createJob");
    return this;
  }

  @Override
  public String getResultName() {
    return "values";
  }

  @Override
  public VertexProgram createProgram(GraphPartition partition, Map<String, double[]> values) {
    recordCall("createProgram");
    int[] outDegrees = partition.outDegrees();
    int sourceIndex = SOURCE_VERTEX - partition.firstVertex();
    return new VertexProgram() {
      @Override
      public double getInitialValue(int vertex) {
        return initialValue;
      }

      @Override
      public double map(int vertex, double value) {
        if (vertex == 0) {
          recordCall("map");
        }
        return 0.5 * value / Math.max(1, outDegrees[vertex]);
      }

      @Override
      public double update(int vertex, double value, double combined) {
        return (vertex == sourceIndex ? sourceValue : 0) + combined;
      }
    };
  }

  @Override
  public boolean isValidValue(double value) {
    return value >= 0;
  }

  @Override
  public double getIdentity() {
    return 0;
  }

  @Override
  public double combine(double left, double right) {
    return left + right;
  }

  @Override
  public double measureChange(double value, double nextValue) {
    return Math.abs(nextValue - value);
  }

  @Override
  public double[] reduceLocal(double[] left, double[] right) {
    recordCall("reduceLocal");
    return left;
  }

  @Override
  public Certificate reduceGlobal(RoundTotals totals) {
    recordCall("reduceGlobal");
    return new Certificate(2 * totals.residual() + errorMargin, 1);
  }

  @Override
  public double getTolerance() {
    return tolerance;
  }

  @Override
  public boolean isContraction() {
    return isContraction;
  }

  @Override
  public boolean isLinear() {
    return isLinear;
  }
}
