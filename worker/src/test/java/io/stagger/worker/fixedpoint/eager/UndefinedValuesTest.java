package io.stagger.worker.fixedpoint.eager;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphPartition;
import java.util.Map;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

class UndefinedValuesTest {
  /** Propagates the greatest value of the vertex values {@code seed} along the edges. */
  private record MaximumJob(OptionalDouble defaultValue, double resultScale)
      implements FixedPointAlgorithm, FixedPointJob {
    @Override
    public String getName() {
      return "maximum";
    }

    @Override
    public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
      return this;
    }

    @Override
    public String getResultName() {
      return "maximums";
    }

    @Override
    public VertexProgram createProgram(GraphPartition partition, Map<String, double[]> values) {
      return new Program(values.get("seed"));
    }

    @Override
    public OptionalDouble findDefaultVertexValue(String name) {
      return defaultValue;
    }

    @Override
    public double getIdentity() {
      return Double.NEGATIVE_INFINITY;
    }

    @Override
    public double combine(double left, double right) {
      return Math.max(left, right);
    }

    @Override
    public Certificate reduceGlobal(RoundTotals totals) {
      return new Certificate(totals.residual(), resultScale);
    }
  }

  private record Program(double[] seeds) implements VertexProgram {
    @Override
    public double getInitialValue(int vertex) {
      return seeds[vertex];
    }

    @Override
    public double map(int vertex, double value) {
      return value;
    }

    @Override
    public double update(int vertex, double value, double combined) {
      return Math.max(value, combined);
    }
  }

  private static FixedPointFixture startJob(OptionalDouble defaultValue, double resultScale) {
    TestGraph path = new TestGraph(4, new int[] {0, 1, 2}, new int[] {1, 2, 3}, null, false);
    FixedPointFixture fixture = new FixedPointFixture(1, 2, 1, path, 2);
    fixture.harness.setAlgorithm(new MaximumJob(defaultValue, resultScale));
    fixture.addVertexValues("seed", new double[] {1, Double.NaN, 2, 7});
    fixture.startAttempt();
    return fixture;
  }

  private static void assertFailsWithoutCommit(FixedPointFixture fixture, String message) {
    assertThat(fixture.harness.awaitFailure().getMessage()).contains(message);
    assertThat(fixture.harness.listCommits()).isEmpty();
  }

  @Test
  void omittedVertexGetsDeclaredDefault() {
    FixedPointFixture fixture = startJob(OptionalDouble.of(3), 1);
    assertThat(fixture.readDoubles(fixture.harness.awaitFinalCommit())).containsExactly(1, 3, 3, 7);
  }

  @Test
  void omittedVertexWithoutDefaultFailsJob() {
    assertFailsWithoutCommit(
        startJob(OptionalDouble.empty(), 1), "'seed' have no row for vertex " + TestGraph.getId(1));
  }

  @Test
  void neverCertifiesNanValue() {
    assertFailsWithoutCommit(startJob(OptionalDouble.of(Double.NaN), 1), "invalid value NaN");
  }

  @Test
  void neverCertifiesNanScale() {
    assertFailsWithoutCommit(startJob(OptionalDouble.of(3), Double.NaN), "resultScale NaN");
  }
}
