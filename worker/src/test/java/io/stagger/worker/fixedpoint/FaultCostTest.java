package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.fixedpoint.proto.Epoch;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A loss should repeat only the lost worker's work. See journal/graph-loss-cost.md. */
class FaultCostTest {
  private static final int WORKER_COUNT = 9;
  private static final int LOST_SLOT = 4;

  private final FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT);

  FaultCostTest() {
    fixture.nanosPerWork = 10_000;
  }

  private void runToRound(int round) {
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() >= round);
  }

  private long countSnapshots() {
    return fixture.epochs.values().stream()
        .filter(epoch -> epoch.getSnapshot() != Epoch.Snapshot.NONE)
        .count();
  }

  @Test
  @ExpectedToFail(
      value = "only an eager epoch has departures",
      withExceptions = AssertionError.class)
  void aNoticeCostsABarrierJobNoExchangeOfTotals() {
    fixture.spec.setSyncMode(SyncMode.SYNC_MODE_BARRIER);
    runToRound(2);

    fixture.harness.markLeaving(LOST_SLOT);
    fixture.harness.awaitFinalCommit();

    assertThat(fixture.listRecoveries()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a recovery repeats the whole snapshot",
      withExceptions = AssertionError.class)
  void aLossDoesNotRepeatTheFinalSnapshot() {
    fixture.startAttempt();
    fixture.harness.runUntil(() -> countSnapshots() > 0);

    fixture.harness.killWorker(LOST_SLOT);
    fixture.harness.awaitFinalCommit();

    assertThat(countSnapshots()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "no task runs before an exchange of totals has ended",
      withExceptions = AssertionError.class)
  void survivorsRunTasksWhileEachLossInterruptsATakeover() {
    fixture.harness.setTaskDuration(name -> Duration.ofMillis(name.equals("open") ? 2000 : 1));
    runToRound(2);

    for (int slot = 1; slot < WORKER_COUNT; slot += 3) {
      fixture.harness.killWorker(slot);
      fixture.harness.getSimulator().runFor(Duration.ofSeconds(1));
    }

    assertThat(fixture.countRounds()).isGreaterThan(4);
  }
}
