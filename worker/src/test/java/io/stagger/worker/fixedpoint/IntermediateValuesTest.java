package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphPartition;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A state that only a fault or the runtime's own rounding produces is no error of the job. */
class IntermediateValuesTest {
  private static final int VERTEX_COUNT = 2000;
  private static final int WORKER_COUNT = 3;

  /** The first and last vertices link only to the other end. No edge leads to the first tenth. */
  private static TestGraph createGraph() {
    int[] sources = IntStream.range(4, 5 * VERTEX_COUNT).map(edge -> edge / 5).toArray();
    int[] targets =
        new SplittableRandom(1).ints(sources.length, VERTEX_COUNT / 10, VERTEX_COUNT).toArray();
    targets[0] = VERTEX_COUNT - 1;
    Arrays.fill(targets, targets.length - 5, targets.length, VERTEX_COUNT / 10);
    return new TestGraph(VERTEX_COUNT, sources, targets, null, false);
  }

  /** The first worker is the root, which alone can make the aggregates constant. */
  @ParameterizedTest
  @CsvSource({"2, true", "2, false", "0, true", "0, false"})
  void personalizedRanksKeepTheirScaleDuringAPause(int pausedWorker, String isReassigning) {
    var fixture = new FixedPointFixture(1, WORKER_COUNT, 1, createGraph(), 2 * WORKER_COUNT);
    double[] teleport = new double[VERTEX_COUNT];
    teleport[pausedWorker == 0 ? VERTEX_COUNT - 1 : 0] = 1;
    fixture.addVertexValues("teleport", teleport);
    fixture.spec.putTuning("reassignment", isReassigning);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countTasks(WORKER_COUNT - 1 - pausedWorker) > 0);

    fixture.harness.getProcess(pausedWorker).pause();
    fixture.harness.getSimulator().runFor(Duration.ofSeconds(4));
    fixture.harness.getProcess(pausedWorker).resume();

    var result = fixture.awaitCertifiedRanks(teleport);
    assertThat(result.getResultScale()).isBetween(1e-2, 1e2);
    assertThat(result.getSummary().getRounds()).isLessThan(200);
  }

  /**
   * The least valid value is that of a vertex without in-edges, and compact codes round it down.
   */
  private static final class BoundedJob extends DiffusionJob {
    static final double MIN_VALUE = 0.15;

    @Override
    public VertexProgram createProgram(GraphPartition partition, Map<String, double[]> values) {
      VertexProgram program = super.createProgram(partition, values);
      return new VertexProgram() {
        @Override
        public double getInitialValue(int vertex) {
          return MIN_VALUE;
        }

        @Override
        public double map(int vertex, double value) {
          return program.map(vertex, value);
        }

        @Override
        public double update(int vertex, double value, double combined) {
          return MIN_VALUE + combined;
        }
      };
    }

    @Override
    public boolean isValidValue(double value) {
      return value >= MIN_VALUE;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aMoveKeepsValuesValid(int roundCount) {
    var job = new BoundedJob();
    job.isLinear = true;
    var fixture = new FixedPointFixture(1, WORKER_COUNT, 1, createGraph(), 4 * WORKER_COUNT);
    fixture.harness.setAlgorithm(job);
    fixture.nanosPerWork = 1000;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() >= roundCount);

    fixture.harness.markLeaving(0);

    double[] values = fixture.readDoubles(fixture.harness.awaitFinalCommit());
    assertThat(fixture.handovers).isNotEmpty();
    assertThat(Arrays.stream(values).min()).hasValue(BoundedJob.MIN_VALUE);
  }

  @Test
  void aRecoveryAcceptsInitialValuesWithoutAScale() {
    var job =
        new DiffusionJob() {
          @Override
          public VertexProgram createProgram(
              GraphPartition partition, Map<String, double[]> values) {
            VertexProgram program = super.createProgram(partition, values);
            return new VertexProgram() {
              @Override
              public double getInitialValue(int vertex) {
                return 0;
              }

              @Override
              public double map(int vertex, double value) {
                return program.map(vertex, value);
              }

              @Override
              public double update(int vertex, double value, double combined) {
                return program.update(vertex, value, combined);
              }

              @Override
              public double[] aggregate(double[] values) {
                return new double[] {Arrays.stream(values).sum()};
              }
            };
          }

          @Override
          public double[] reduceLocal(double[] left, double[] right) {
            return new double[] {left[0] + right[0]};
          }

          @Override
          public Certificate reduceGlobal(RoundTotals totals) {
            double sum = totals.aggregates()[0];
            return new Certificate(2 * totals.residual() / sum, 1 / sum);
          }
        };
    job.isLinear = true;
    var fixture = new FixedPointFixture(1, WORKER_COUNT, 1, createGraph(), 2 * WORKER_COUNT);
    fixture.harness.setAlgorithm(job);
    fixture.startAttempt();

    fixture.harness.killWorker(0);

    double[] values = fixture.readDoubles(fixture.harness.awaitFinalCommit());
    assertThat(fixture.listRecoveries()).isNotEmpty();
    assertThat(Arrays.stream(values).sum()).isBetween(1 - 1e-9, 1 + 1e-9);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, VERTEX_COUNT - 1})
  void manyInEdgesFromOneUnitAllowTheDocumentedTolerance(int target) {
    int[] sources = new int[400_000];
    int[] targets = new int[sources.length];
    Arrays.fill(targets, target);
    var graph = new TestGraph(VERTEX_COUNT, sources, targets, null, false);
    var fixture = new FixedPointFixture(1, WORKER_COUNT, 1, graph, WORKER_COUNT);
    fixture.spec.putParameters("tolerance", "4e-12");
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
  }
}
