package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A worker that answers, but late, costs little more than its loss. Times are simulated. */
class DegradedWorkerTest {
  private static final int WORKER = 3;

  @Test
  @ExpectedToFail(
      value = "slowness is measured only as task time",
      withExceptions = AssertionError.class)
  void aSlowLinkCostsLittleMoreThanTheLossOfItsWorker() {
    assertCostsLittleMoreThanLoss(fixture ->
        fixture
            .harness
            .getNetwork()
            .setSendNanosPerByte(fixture.harness.getWorker(WORKER).getHost(), 200_000));
  }

  @Test
  @ExpectedToFail(
      value = "a worker gets its units back after each pause",
      withExceptions = AssertionError.class)
  void repeatedPausesCostLittleMoreThanTheLossOfTheirWorker() {
    assertCostsLittleMoreThanLoss(DegradedWorkerTest::pauseRepeatedly);
  }

  private static void pauseRepeatedly(FixedPointFixture fixture) {
    var process = fixture.harness.getProcess(WORKER);
    process.pause();
    fixture.harness.getSimulator().schedule(Duration.ofMillis(1800), process::resume);
    fixture.harness.getSimulator().schedule(Duration.ofSeconds(2), () -> pauseRepeatedly(fixture));
  }

  private static void assertCostsLittleMoreThanLoss(Consumer<FixedPointFixture> fault) {
    long lossNanos = measureJob(fixture -> fixture.harness.killWorker(WORKER));

    assertThat(measureJob(fault)).isLessThanOrEqualTo(lossNanos * 3 / 2);
  }

  private static long measureJob(Consumer<FixedPointFixture> fault) {
    var fixture = new FixedPointFixture(1, 9);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() >= 2);
    long startNanos = fixture.harness.getSimulator().nanoTime();
    fault.accept(fixture);
    fixture.awaitCertifiedRanks();
    return fixture.harness.getSimulator().nanoTime() - startNanos;
  }
}
