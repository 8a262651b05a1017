package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.ArgumentNames;
import io.stagger.api.result.ResultValues;
import io.stagger.transport.proto.Manifest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Correct jobs that lack the precautions of the built-in ones. */
class CustomJobContractTest {
  private static final int VERTEX_COUNT = 2000;
  private static final int MAX_STEP_COUNT = 400;
  private static final double REFERENCE_ERROR = 1e-14;

  /** Every vertex has two out-edges, so the source does not reach a fifth of the vertices. */
  private static FixedPointFixture createFixture(long seed, int workerCount, DiffusionJob job) {
    TestGraph graph =
        new TestGraph(
            VERTEX_COUNT,
            IntStream.range(0, 2 * VERTEX_COUNT).map(edge -> edge / 2).toArray(),
            new SplittableRandom(seed).ints(2 * VERTEX_COUNT, 0, VERTEX_COUNT).toArray(),
            null,
            false);
    FixedPointFixture fixture = new FixedPointFixture(seed, workerCount, 1, graph, 4 * workerCount);
    fixture.harness.setAlgorithm(job);
    return fixture;
  }

  private static void assertCompletesWithinTolerance(FixedPointFixture fixture, DiffusionJob job) {
    fixture.harness.runUntil(
        () -> fixture.harness.isFinished() || fixture.countRounds() > MAX_STEP_COUNT);
    assertThat(fixture.harness.isFinished()).as("finished in %d steps", MAX_STEP_COUNT).isTrue();
    Manifest result = fixture.harness.awaitFinalCommit();
    double errorBound = FixedPointFixture.getErrorBound(result);
    double[] values = fixture.readDoubles(result);
    assertThat(errorBound).isLessThanOrEqualTo(job.tolerance);
    assertThat(FixedPointFixture.computeDistance(values, job.computeSolution(fixture.graph)))
        .isLessThanOrEqualTo(errorBound + REFERENCE_ERROR);
    assertThat(values).matches(all -> Arrays.stream(all).allMatch(job::isValidValue));
  }

  @ParameterizedTest
  @ValueSource(doubles = {9.99e-7, 1e-6})
  void completesWhenErrorBoundSettlesJustWithinTolerance(double errorMargin) {
    DiffusionJob job = new DiffusionJob();
    job.errorMargin = errorMargin;
    FixedPointFixture fixture = createFixture(1, 4, job);
    fixture.startAttempt();
    assertCompletesWithinTolerance(fixture, job);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "2, 0, true", "3, 1e-18, false", "4, 1e-18, true"})
  void linearJobCompletesWithToleranceBelowRoundingError(
      long seed, double tolerance, boolean isContraction) {
    DiffusionJob job = new DiffusionJob();
    job.tolerance = tolerance;
    job.isLinear = true;
    job.isContraction = isContraction;
    FixedPointFixture fixture = createFixture(seed, 4, job);
    fixture.startAttempt();
    assertCompletesWithinTolerance(fixture, job);
  }

  @ParameterizedTest
  @CsvSource({"4, false, 15000", "4, true, 15000", "9, true, 0"})
  void quantizationProducesNoInvalidValue(int workerCount, boolean isLinear, String interval) {
    DiffusionJob job = new DiffusionJob();
    job.initialValue = 1;
    job.isContraction = true;
    job.isLinear = isLinear;
    FixedPointFixture fixture = createFixture(5, workerCount, job);
    fixture.spec.putTuning("checkpoint-interval-millis", interval);
    fixture.startAttempt();
    assertCompletesWithinTolerance(fixture, job);
  }

  @Test
  void invalidSolutionOfContractionFailsJob() {
    DiffusionJob job = new DiffusionJob();
    job.sourceValue = -1;
    job.isContraction = true;
    job.isLinear = true;
    FixedPointFixture fixture = createFixture(6, 4, job);
    fixture.startAttempt();
    assertThat(fixture.harness.awaitFailure().getMessage()).contains("invalid value -");
    assertThat(fixture.harness.isFinished()).isFalse();
  }

  @Test
  void callsNoUnboundedFunctionOnEventLoop() {
    Set<String> calledFunctions = new TreeSet<>();
    Set<String> eventLoopFunctions = new TreeSet<>();
    DiffusionJob job =
        new DiffusionJob() {
          @Override
          public Optional<ArgumentNames> findArgumentNames() {
            recordCall("findArgumentNames");
            return Optional.empty();
          }

          @Override
          void recordCall(String functionName) {
            calledFunctions.add(functionName);
            if (StackWalker.getInstance()
                .walk(frames ->
                    frames.noneMatch(frame -> frame.getClassName().endsWith(".AttemptTask")))) {
              eventLoopFunctions.add(functionName);
            }
          }
        };
    FixedPointFixture fixture = createFixture(7, 4, job);
    fixture.spec.putTuning("checkpoint-interval-millis", "0");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.harness.listCommits().isEmpty());
    fixture.harness.killWorker(2);
    assertCompletesWithinTolerance(fixture, job);
    assertThat(calledFunctions).hasSize(6);
    assertThat(eventLoopFunctions).isEmpty();
  }

  /** The leader deletes the blocks of a checkpoint after two later ones. */
  @Test
  void takeoverDoesNotReadSupersededCheckpoint() {
    AtomicInteger decodeCount = new AtomicInteger();
    DiffusionJob job =
        new DiffusionJob() {
          @Override
          public double[] decodeResult(ResultValues result) {
            decodeCount.incrementAndGet();
            return super.decodeResult(result);
          }
        };
    job.tolerance = 0;
    FixedPointFixture fixture = createFixture(9, 4, job);
    fixture.spec.putTuning("checkpoint-interval-millis", "0");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.harness.listCommits().isEmpty());
    fixture.assignment.setCheckpoint(fixture.harness.listCommits().getFirst().manifest());
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.harness.listCommits().size() == 2);
    assertThat(fixture.harness.isFinished()).isFalse();
    assertThat(decodeCount.getAndSet(0)).isPositive();
    fixture.harness.killWorker(2);
    assertCompletesWithinTolerance(fixture, job);
    assertThat(decodeCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void recoversFromLossWhileSomeWorkersCreateTheirJob(int lostWorker) {
    DiffusionJob job = new DiffusionJob();
    FixedPointFixture fixture = createFixture(8, 4, job);
    SplittableRandom random = new SplittableRandom(8);
    fixture.harness.setTaskDuration(name ->
        name.equals("create job")
            ? Duration.ofSeconds(5)
            : Duration.ofNanos(random.nextLong(900_000, 1_100_000)));
    fixture.setSlowdown(1, 10);
    fixture.startAttempt();
    fixture
        .harness
        .getSimulator()
        .schedule(Duration.ofSeconds(20), () -> fixture.harness.killWorker(lostWorker));
    assertCompletesWithinTolerance(fixture, job);
    assertThat(fixture.countTasks(1)).isPositive();
    assertThat(fixture.countUnits(1)).isPositive();
    assertThat(fixture.epochs.values())
        .noneMatch(epoch -> epoch.getExcludedSlotsList().contains(1));
  }
}
