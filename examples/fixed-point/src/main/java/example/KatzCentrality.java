package example;

import io.stagger.api.ArgumentNames;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphPartition;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/** A vertex's score is 1 plus alpha times the scores of the vertices that link to it. */
public final class KatzCentrality implements FixedPointAlgorithm {
  public String getName() {
    return "katz";
  }

  public Optional<ArgumentNames> findArgumentNames() {
    return Optional.of(ArgumentNames.ofParameters("alpha", "tolerance"));
  }

  public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
    return new Job(parameters.getDouble("alpha", 1e-4), parameters.getDouble("tolerance", 1e-3));
  }

  private record Job(double alpha, double tolerance) implements FixedPointJob {
    public String getResultName() {
      return "scores";
    }

    public VertexProgram createProgram(GraphPartition partition, Map<String, double[]> values) {
      return new Program(alpha, Arrays.stream(partition.outDegrees()).max().orElseThrow());
    }

    public double getIdentity() {
      return 0;
    }

    public double combine(double left, double right) {
      return left + right;
    }

    public double measureChange(double value, double nextValue) {
      return Math.abs(nextValue - value);
    }

    public double[] reduceLocal(double[] left, double[] right) {
      return new double[] {Math.max(left[0], right[0])};
    }

    /** An update multiplies the L1 error by at most alpha times the maximum out-degree. */
    public Certificate reduceGlobal(RoundTotals totals) {
      double maxOutDegree = totals.aggregates()[0];
      if (!(alpha >= 0 && alpha * maxOutDegree < 1)) {
        throw StaggerException.invalidInput(
            "alpha must be from 0 to below %s, but is %s".formatted(1 / maxOutDegree, alpha));
      }
      return new Certificate(totals.residual() / (1 - alpha * maxOutDegree), 1);
    }

    public double getTolerance() {
      return tolerance;
    }

    public boolean isLinear() {
      return true;
    }
  }

  private record Program(double alpha, int maxOutDegree) implements VertexProgram {
    public double getInitialValue(int vertex) {
      return 1;
    }

    public double map(int vertex, double value) {
      return alpha * value;
    }

    public double update(int vertex, double value, double combined) {
      return 1 + combined;
    }

    public double[] aggregate(double[] values) {
      return new double[] {maxOutDegree};
    }
  }
}
