package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.fixedpoint.proto.Epoch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers are lost in turn, and more often than the longest interval between two backups. */
class RepeatedLossTest {
  private static final int WORKER_COUNT = 7;
  private static final int ROUNDS_PER_LOSS = 6;

  private final FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT);

  private void startJob() {
    fixture.harness.useGrid(WORKER_COUNT);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    fixture.startAttempt();
  }

  private void runRounds(int roundCount) {
    int endRound = fixture.countRounds() + roundCount;
    fixture.harness.runUntil(
        () -> fixture.countRounds() >= endRound || fixture.harness.isFinished());
  }

  /** A replacement that comes just before the next loss has no backups, so checkpoints serve. */
  @ParameterizedTest
  @ValueSource(ints = {0, ROUNDS_PER_LOSS})
  void convergesWhileEachWorkerIsReplacedAfter(int vacantRounds) {
    startJob();
    runRounds(ROUNDS_PER_LOSS);

    for (int lossCount = 0; !fixture.harness.isFinished(); lossCount++) {
      assertThat(lossCount).isLessThan(10);
      fixture.harness.killWorker(lossCount % WORKER_COUNT);
      runRounds(vacantRounds);
      fixture.harness.bindWorker(lossCount % WORKER_COUNT);
      runRounds(Math.max(1, ROUNDS_PER_LOSS - vacantRounds));
    }

    fixture.awaitCertifiedRanks();
    assertThat(fixture.listRecoveries())
        .extracting(Epoch::getSnapshot)
        .contains(Epoch.Snapshot.CHECKPOINT);
  }

  @Test
  void firstRecoveryKeepsTheEstimateAndStoresNoCheckpoint() {
    startJob();
    runRounds(ROUNDS_PER_LOSS);

    fixture.harness.killWorker(4);

    fixture.awaitCertifiedRanks();
    Epoch recovery = fixture.listRecoveries().getFirst();
    assertThat(recovery.getSnapshot()).isEqualTo(Epoch.Snapshot.NONE);
    assertThat(recovery.getProgress().getEstimate())
        .isPositive()
        .isLessThan(recovery.getProgress().getFirstEstimate());
  }
}
